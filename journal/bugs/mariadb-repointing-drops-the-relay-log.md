# mariadb-repointing-drops-the-relay-log: a MariaDB standby dropped writes that it had confirmed, and still voted

**Fixed.** Found by a model tester. It lost 14 of 20 rows.

**How it showed.** A backup stopped the applier of the one standby that confirmed. The driver answered with `CHANGE MASTER`, which deleted the relay log, and the primary died. `START SLAVE` by hand does the same, of which the manual only warned.

**Cause.** A failure to apply was ignored, and nobody was told.

**Fix.** An applier that was stopped by hand is started again while the other thread runs, which deletes nothing. If both have stopped, the log is replayed by its places. What cannot be applied, as in a damaged file, is offered as unsure, and is dropped only once the cluster has heard. The server counts `START SLAVE`, `CHANGE MASTER` and `RESET`, and any that was not the driver's is reported as a restart.

**Cost.** For a few seconds after such a statement, a failover needs all members.

**Tests.** "a relay log is never dropped unreported" and "a damaged relay log is no torn end" of `TestMariaDB` in `internal/database/mysql`. The second is the story of [pg-damaged-wal](pg-damaged-wal.md).
