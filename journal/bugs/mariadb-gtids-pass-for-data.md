# mariadb-gtids-pass-for-data: a blank, restored or crashed MariaDB was called healthy with other rows than the primary's

**Fixed.** Found by model testers. In each case the replica followed on, and later led.

| how it showed | cause | fix |
|---|---|---|
| A new machine lacked the tables from before the binary log. | An empty position was taken for the log's start. | The first promotion stores a fingerprint of the tables, which a replica with no GTIDs must have. |
| A restored backup applied a whole reign twice. | `hold` followed from the stale `gtid_slave_pos` in the backup. | A server whose table has a token must have that token's mark among its GTIDs. |
| A restarted standby skipped a transaction of a lagging domain. | The replay searched from the furthest domain's file. | It reads every relay log, applies each stretch that is missing, and refuses a gap. |
| A crashed primary had the GTID of an `XA COMMIT`, and not its rows. | Recovery does not finish one. | A transaction that is prepared though its end is logged is a fork. |
| A standby lost power, and with it 200 rows of a MyISAM table. | Such an engine does not commit with the GTID. | A crash is a fork for a server that has such tables. |

**What failed.** `START SLAVE UNTIL` ran past the end of a stretch that ended in the next file. Strict mode stops the applier there instead.

**Cost.** Any crash costs a rebuild if there is a MyISAM or Aria table. In a shard that an earlier release first led, an empty standby needs a backup, since its origin is not known. The fingerprint has only the tables' names and which have rows, so two databases from before Tenure that agree in those, or in a GTID, are still taken for one.

**Tests.** "a replica without the old data does not follow", "a restored primary waits for its place", "a replay skips no domain", "an XA commit that is only logged is a fork" and "a crash is a fork for other engines" of `TestMariaDB` in `internal/database/mysql`. The tester's script for MyISAM waited for the standby to be healthy again. Our copy also accepts that it is said to need a rebuild, and then tries the same move.
