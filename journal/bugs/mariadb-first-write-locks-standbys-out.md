# mariadb-first-write-locks-standbys-out: a new shard that is written to before any standby connects can hang for good

**Open.** Seen once by a model tester, in the manual's example on three crowded cores. It has not been repeated.

**How it showed.** The first primary was promoted, and a write came through HAProxy. For seven minutes that write waited, `/primary` gave 200, and both standbys logged that following had not ended in time.
The primary's sessions were the driver's `UPDATE tenure.epoch`, which waited for a standby's acknowledgement, the application's statement, and a growing number of `SHOW BINARY LOGS`.

**Cause.** A standby that has no GTID asks the holder for its list of logs before it connects, in `logsFromTheStart`. Presumably the second commit holds the log's lock while it queues behind the first, and that list needs the lock. Only a standby could end the wait.

**What has been tried.** Nothing yet. The promotion could store whether its log begins at the start, so that no standby need ask.

**Test.** It has none.
