# hold-reads-past-a-restart: the position of a database that had ended in its demotion was logged as final

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** The demote hook ended the database, and a service manager started it again without its last writes. The position hook waited for that. Its answer was final, so a standby that reached it led without a quorum's answers, and lacked 20 confirmed writes.

**Cause.** Only a new process counted as a restart, and the end of the old one did not. When the pids hook found nothing, the position hook was run with no look at the process.

**The fix.** Before and after such a reading, the cluster is told of a restart if the run that it knows of has ended. The position still binds the successor, but the quorum must answer too.

**The cost.** A handover whose demotion stops the database needs the answers that a failover needs. A driver's own restart is exempt, as before.

**Test.** `TestThePositionOfADatabaseThatEndedInItsDemotionIsNotFinal` in `verify/e2e`.
