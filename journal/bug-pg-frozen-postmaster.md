# pg-frozen-postmaster: the open sessions of a frozen primary read stale rows

**Partly fixed.** No session outlives the lease unless the postmaster outlasts SIGKILL. Then one that `hold` had not heard of still can.

**How it showed.** A primary's `hold`, watchdog and postmaster were frozen. A successor committed a row. A session that was open on the old primary said that it was not in recovery, and did not see the row.
It was no better if the backends were frozen too: one that thawed before the postmaster answered what it had been asked meanwhile. Every commit hung, unless it had opted out with `synchronous_commit = local`.

**The cause.** [The fuse](bug-pg-former-primary.md) had the kernel signal the postmaster, whose job it is to end the backends. A frozen one does nothing.

**The fix** (`fuse.go`). A second pipe sends the postmaster SIGCONT, so it wakes and sends each backend SIGTERM, which even a frozen one must take before it answers. And the example gives `hold` its children as `--pids`, so the kernel kills those with no help from it.

**The second fix** (`filter.go`) is for a postmaster that no signal thaws, and sessions that `hold` had not heard of. Each backend already asks the kernel for SIGPWR at the postmaster's death, and catches it. A seccomp filter
keeps it from setting that handler, so the signal kills it. The postmaster is now among the `--pids`, and its death ends every session, however new, busy or frozen.

| another cure | why not |
|---|---|
| name the postmaster in `--pids` too, and no more | built. An idle backend then ends by itself, but a new one that is busy does not, and answered the next query that it had been sent |
| one signal for all the backends | each calls `setsid`, and `pg_terminate_backend` depends on that |
| a cgroup or a PID namespace | not built. Nothing kills a cgroup when a descriptor is closed. A namespace needs rights that the example does not ask for, and `postmaster.pid` would then name process 1 |

**What remains.** A postmaster does not die of SIGKILL while it waits for a disk, is in the freezer of a cgroup v1, or has a debugger that asked to see it exit. A session of such a one goes on if it began in the last 0.6 s before `hold` froze, or later,
or if the server has over 128 processes. Kill such a node, and do not thaw it.

With none of our processes running, only the kernel can signal a backend, and only one that it was told of beforehand: by its id, its group or its parent. Nobody is left to give a new one's id, it leaves the group,
and the parent's signal waits for the parent's death. The backend would have to check the lease itself, which takes code in PostgreSQL.

**The tests.** `TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary` in `verify/e2e` has an idle, a frozen and a busy session, and each read stale rows without the fix.
So did each in `TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatNoSignalThaws` without the second. `TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatCannotDie` is expected to fail.

**The cost.** One more hook twice a second on the primary, and twice in each promotion. With `logging_collector`, the collector dies with the postmaster, and may lose its last lines.
