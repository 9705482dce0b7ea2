# pg-frozen-postmaster: the open sessions of a frozen primary read stale rows

**Fixed.** The kernel kills the sessions before the lease can end, and one that lives on is not allowed to answer. Found while [pg-former-primary](pg-former-primary.md) was being mended.

**How it showed.** A primary's `hold`, watchdog and postmaster were frozen. A successor committed a row. A session that was open on the old primary said that it was not in recovery, and did not see the row.
It was no better if the backends were frozen too: one that thawed before the postmaster answered what it had been asked meanwhile. Every commit hung, unless it had opted out with `synchronous_commit = local`.

**The cause.** [The fuse](pg-former-primary.md) had the kernel signal the postmaster, whose job it is to end the backends. A frozen one does nothing.

**The fix** (`fuse.go`). A second pipe sends the postmaster SIGCONT, so it wakes and sends each backend SIGTERM, which even a frozen one must take before it answers. And the example gives `hold` its children as `--pids`, so the kernel kills those with no help from it.

**The second fix** (`filter.go`) is for a postmaster that no signal thaws, and sessions that `hold` had not heard of. Each backend already asks the kernel for SIGPWR at the postmaster's death, and catches it. A seccomp filter
keeps it from setting that handler, so the signal kills it. The postmaster is now among the `--pids`, and its death ends every session, however new, busy or frozen.

| another cure | why not |
|---|---|
| name the postmaster in `--pids` too, and no more | built. An idle backend then ends by itself, but a new one that is busy does not, and answered the next query that it had been sent |
| one signal for all the backends | each calls `setsid`, and `pg_terminate_backend` depends on that |
| a cgroup or a PID namespace | not built. Nothing kills a cgroup when a descriptor is closed. A namespace needs rights that the example does not ask for, and `postmaster.pid` would then name process 1 |

**The third fix** (`deadline.go`) needs no process to die. A postmaster does not die of SIGKILL while it waits for a disk, is in the freezer of a cgroup v1, or has a debugger that asked to see it exit, and a session
that `hold` had not heard of then went on. Now the filter has each `send` wait for the server's parent. The monitor hook gives that the lease's deadline, in shared memory, before it lets any application in, and after the deadline
the parent kills whoever asks. A parent that is frozen or dead lets nothing go. The rows are read before the parent looks at the clock, so an answer that is sent late is still of a time when the node led.

**A wrong guess.** We had held that with none of our processes running only a signal could stop a backend, so that it would have to check the lease itself. But a backend can be made to need one of our processes.
To have the parent tie each new backend to a pipe would cost nothing for each query, and would only move the hole to a parent that cannot die.

**The tests.** `TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary` in `verify/e2e` has an idle, a frozen and a busy session, and each read stale rows without the fix.
So did each in `TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatNoSignalThaws` without the second. Both require that the sessions die.
`TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatCannotDie` read a stale row without the third. `TestAcceptancePostgres` lifts the deadline, so that it still shows that such a primary commits nothing, and so do the tests of the fuses.

**The cost.** One more hook twice a second on the primary, and twice in each promotion. With `logging_collector`, the collector dies with the postmaster, and may lose its last lines.

The third fix costs two switches of process for each message that the server sends, on a standby too, and all of them pass through one thread. Each took about 45 µs of the parent's time, on three cores of a crowded virtual machine,
where the smallest queries ran at less than half their rate. It has not been measured on a quiet one. Linux before 6.6 cannot wake the parent on the caller's core, which was slower still for one client.

| one server, the range of three short runs | before | after |
|---|---|---|
| `pgbench -S`, one client, queries a second | 5,800 to 8,800 | 2,500 to 3,400 |
| the same with eight | 3,700 to 13,000 | 3,600 to 3,800 |
| `copy` of 500,000 rows to a client | 0.54 to 0.67 s | 0.57 to 1.0 s |

On three nodes, `pgbench -N` made a third to a half fewer commits, in two runs.
