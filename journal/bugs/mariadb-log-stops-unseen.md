# mariadb-log-stops-unseen: a MariaDB primary whose binary log was closed or reset stayed healthy

**Fixed.** Found by model testers.

**How it showed.** A volume was full for two seconds as the log was rotated. MariaDB turned logging off and confirmed every commit alone, and the next failover lost 8,428 rows. After `RESET MASTER`, a planned move with no quorum lost 150.

**Cause.** The check read two variables, and neither shows the log.

**Fix.** Each check sees that the log is open and has the reign's mark. If not, the server stores a *gap*, a position that no standby can reach, and is demoted with that as its last. The shard waits for it. When it leads again, it logs a statement that stops every applier, so the standbys are rebuilt. After `RESET MASTER` under a quorum nothing has been confirmed alone, so the primary is killed and rebuilt instead.

**What failed.** To kill the primary would lose the commits since the last check, and it would come back with the standbys' GTIDs and more rows. Our first version only failed the check. The lease was then released with no last position, and a standby won at once. `ErrAlone` makes the release a planned one.

**Cost.** The shard is unled until MariaDB is restarted, or the loss is accepted. Commits are still lost if the primary dies or is cut off from Tenure within half a second of the log's closing.

**Tests.** "a closed log leaves a gap that nobody crosses" and "a log that is reset ends the reign" of `TestMariaDB` in `internal/database/mysql`. The tester's script needed a primary after the fault. Our copy restarts the waiting server, and requires that it leads with every row and that no standby is sound.
