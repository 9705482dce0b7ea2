# pg-frozen-postmaster: the open sessions of a frozen primary read stale rows

**Open.** It is what remains of [pg-former-primary](bug-pg-former-primary.md).

**How it shows.** A primary's `hold`, watchdog and postmaster are frozen, and its backends are not. A successor commits a row. A session that was open on the old primary says that it is not in recovery, and does not see the row.
No new session begins there, and every commit hangs, unless it has opted out with `synchronous_commit = local`.

**The cause.** The fuse has the kernel signal the postmaster, whose job it is to end the backends. A frozen one does nothing.

**Why it stays.** To have the kernel kill the postmaster would end idle backends, but not one that is busy, and would turn each switchover into a crash, since the fuse also burns when `hold` ends the monitor hook.
Each backend is in a process group of its own, so no one signal reaches them all, and a pipe for each would miss those that began since the hook last looked. A cgroup or a PID namespace would do it, and needs rights that the example does not ask for. None of these was built.

**What to do.** Freeze a whole unit or none of it. A read that must be fresh can commit a write in the same transaction.

**The test.** `TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary` in `verify/e2e`.
