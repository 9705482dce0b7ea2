# mariadb-first-write-locks-standbys-out: a new shard that is written to before any standby connects can hang for good

**Fixed for a new shard, and open after a failover.** Seen once by a model tester, in the manual's example on three crowded cores.

**How it showed.** The first primary was promoted, and a write came through HAProxy. For seven minutes that write waited, `/primary` gave 200, and both standbys logged that following had not ended in time.
The primary's sessions were the driver's `UPDATE tenure.epoch`, which waited for a standby's acknowledgement, the application's statement, and a growing number of `SHOW BINARY LOGS`.

**Cause.** A standby that has no GTID asks the holder for its list of logs before it connects, in `logsFromTheStart`. The second commit holds the log's lock while it queues behind the first, and that list needs the lock. Only a standby could end the wait.

**The fix.** A primary that has never followed or been restored has all of its transactions in its own log, so a standby does not ask it. That covers every new shard.

**What is left.** A later holder is still asked, by a standby that has never followed. The promotion could store whether its log begins at the start, so that no standby need ask.

**Tests.** Two stories of `TestMariaDB`: "the first standby comes after two commits", which hung before the fix, and "a blank standby comes after a failover and two commits", which is expected to fail.
