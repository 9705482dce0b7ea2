# pg-busy-session-outlives-the-kill: a busy session outlived the kill of its server, and committed after the successor

**Fixed, unless `hold` and its watchdog both fail.** A model tester found it on the real programs.

**How it showed.** A PostgreSQL primary had 150 sessions, and `hold` was killed. A busy session confirmed a key five seconds after the successor had confirmed the same key.

**Cause.** Only the named processes were killed. Those were at most 128, as of the last check. A busy session does not notice its postmaster's death, and each has a process group of its own.

**The fix.** The keeper and the watchdog each follow the *family* of the named processes, which has all their descendants, and keeps them when their parent dies. A kill first stops every member that may have children, looks again until it finds no new one, kills them all, and waits for each. A driver may then name orphans that were born too late to be seen, as PostgreSQL's does by its directory. There is no limit on the number.

A process that is stuck on a hung disk may never end. The first version waited for that, and so kept the lease for good. The kernel runs no more of a program once it has accepted its SIGKILL, so after `--stop-time` such a process counts as stopped.

For when only the kernel is left, the watchdog ties each new descendant to the fuse within a tenth of a second, or half a second for a database's first child. It does so while the ties take less than half of its files.

**What is left.** If `hold` and the watchdog are both killed or frozen, a session that began after the watchdog's last look is not killed. After a freeze that is any session of the rest of the lease. It does harm only if it is inside a long statement when the postmaster dies, and the shard has no quorum. With no process of ours left to run, the kernel can signal only a process or a process group that it was given beforehand, and PostgreSQL gives each session a new group. It would end them all with the first process of a PID namespace, but `hold` does not start every server, and cannot move one into a namespace. `TestASessionThatBeginsWhileTheWatchdogIsFrozenIsKilledToo` in `verify/e2e` is expected to fail.

**Cost.** The watchdog reads one file of `/proc` twice a second for each primary, or ten times for one with children, and keeps two files for each process. Workers are looked into only at a kill.

**Rejected.** A cgroup needs delegation, and somebody alive to write to `cgroup.kill`. To know orphans by their program and directory would, for any database, also kill a second Redis in the same folder.

**Tests.** `TestNoSessionOutlivesTheKillOfItsServer` in `verify/e2e`. `TestAKillEndsEveryProcessThatTheDatabaseHas`, `TestAKilledDatabaseThatCannotEndCountsAsStopped` and `TestAKillEndsASessionThatBeganJustBeforeItsServersDeath` in `internal/cli/sidecar`.
