# pg-frozen-postmaster: the open sessions of a frozen primary read stale rows

**Partly fixed.** No session outlives the lease if the postmaster was stopped by a signal. If a cgroup or a debugger froze it, one that `hold` had not heard of still can.

**How it showed.** A primary's `hold`, watchdog and postmaster were frozen. A successor committed a row. A session that was open on the old primary said that it was not in recovery, and did not see the row.
It was no better if the backends were frozen too: one that thawed before the postmaster answered what it had been asked meanwhile. Every commit hung, unless it had opted out with `synchronous_commit = local`.

**The cause.** [The fuse](bug-pg-former-primary.md) had the kernel signal the postmaster, whose job it is to end the backends. A frozen one does nothing.

**The fix** (`fuse.go`). A second pipe sends the postmaster SIGCONT, so it wakes and sends each backend SIGTERM, which even a frozen one must take before it answers. And the example gives `hold` its children as `--pids`, so the kernel kills those with no help from it.

| another cure | why not |
|---|---|
| name the postmaster in `--pids` too | built. An idle backend then ends by itself, but a new one that is busy does not, and answered the next query that it had been sent. That would happen when `hold` and the watchdog are merely killed, where the postmaster now ends it |
| one signal for all the backends | each calls `setsid`, and `pg_terminate_backend` depends on that |
| a cgroup or a PID namespace | not built. Nothing kills a cgroup when a descriptor is closed. A namespace needs rights that the example does not ask for, and `postmaster.pid` would then name process 1 |

**What remains.** No signal thaws a cgroup or a tracee. A session of such a postmaster goes on if it began in the last 0.6 s before `hold` froze, or later, or if the server has over 128 processes. Kill such a node, and do not thaw it.

**The tests.** `TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary` in `verify/e2e` has an idle, a frozen and a busy session, and each read stale rows without the fix.
`TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatNoSignalThaws` is expected to fail.

**The cost.** One more hook twice a second on the primary, and twice in each promotion.
