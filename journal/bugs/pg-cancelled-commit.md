# pg-cancelled-commit: a retry confirmed a commit whose wait for a standby was cancelled

**Open under the driver; see the end.** In the example: The backend is held, in a system call that it makes before it shows the row, until a standby has the commit.

**How it showed.** Found by a tester who had not written the code. A primary is cut off from its standbys, and a driver's timeout cancels an `insert … on conflict do nothing` that is waiting. The application takes the warning for an unknown outcome,
and sends the statement again. That finds the row, writes nothing, and so succeeds at once. The primary is lost, and the row with it. `pg_terminate_backend` and a `pg_ctl stop` by hand ended the wait too.
So could the postmaster's death, for a few microseconds, if the monitor hook had died just before.

**The cause.** `SyncRepWaitForLSN` returns when it finds a cancel pending, and the transaction, which is committed on this disk, becomes visible. No setting changes that.

**The fix** (`cancels.go`). Each way out of that wait makes a call first: a cancel or SIGTERM writes a warning to the log, and the postmaster's death is confirmed by reading one byte of a pipe. The seccomp filter
hands those calls to a listener, which is a new process, the postmaster's parent. It lets a call go on at once unless the caller's title says `waiting for` an LSN, and otherwise when the server's memory says that
a standby has flushed that far. The server inherits the listener, so a parent that dies lets no call go on, and the kernel kills the postmaster. The monitor hook no longer has to hide the postmaster's death.

**What a tester then found.** A role whose name has a newline hid the title's end from us, and lost the row; the test now has such a role. And the restart that lowers a limit waited for ever for our own probe, if no standby had yet connected.
Another tester had it wait for an archive that hung, and for a standby that was lost. It now kills a server that is slow to stop, whatever for, at the price of a recovery: `TestAcceptancePostgresLowersALimitWithNoStandby` and `TestAcceptancePostgresLowersALimitThoughItsArchiveHangs`.

**Two holes that were left**, both known from reading. A superuser's `log_min_messages` above `warning`, for a role, a database or a session, took away the write, and `update_process_title = off` the title.
The command line yields to all three. Now the parent changes who may set those two, in the postmaster's own table of settings, before there is a backend (`pins.go`): `set` is refused, and a role's setting is ignored with a warning.
To look for such settings once a second would have missed a session's own, and come late for the rest. With the title off and the log silent, a cancel that is already pending makes no system call at all.
And another version's memory cannot be read, so its commits were let go. `init` and `run` now refuse any version but 15, and a commit is held if the memory says nothing.

**A wrong guess.** We had held that nothing outside PostgreSQL's process could close the hole. The last row below was nearly the cure: the log need not be read after it is written.

| another cure | why not |
|---|---|
| refuse SIGINT in the filter | `statement_timeout`, `lock_timeout` and every request for a checkpoint are the same call, and a filter cannot tell them apart |
| a proxy that drops a cancel while its target waits | a cancel that comes a moment earlier, after the statement's last look for one, stays pending and ends the wait as it begins |
| a proxy that drops every cancel | no statement could be stopped, and `pg_cancel_backend` would remain |
| a library in the server that holds interrupts off during the wait | it takes C, and a build for each version |
| kill the primary when it logs the warning | the row is visible before we have read the log, and any client could then force a failover |

**The tests.** `TestAcceptancePostgresConfirmsNoCommitThatWasCancelled` in `verify/e2e` cancels once, cancels twenty times, and terminates. It fails without the fix.
`TestAcceptancePostgresConfirmsNoWaitingCommitAsItsReignEnds` also stops the server by hand, and kills the parent.
`TestAcceptancePostgresConfirmsNoCancelledCommitWhateverASuperuserSets` showed all four of its rows without the pins. `TestAcceptancePostgresRefusesAnotherVersion` has a program that only says that it is 16.

**The cost.** A cancel does not end a commit's wait. A primary with waiting commits and no standby is killed when its time to shut down is up. There is one more process, for which every line of the log waits,
and whose death is the server's. `log_destination` and `log_min_messages` are fixed, so no session can ask for debugging messages in the log. It needs Linux 5.5, no other seccomp listener above it, a `kernel.yama.ptrace_scope` of 0 or 1, and PostgreSQL 15.
On a crowded machine [no cost to a failover could be seen](../proof/each-search.md#postgresql).

## Under the driver

The example's cure intercepted system calls, and went with it. We tried what PostgreSQL offers, in `TestAcceptanceNoRetryIsConfirmedByACancelledCommit`, which is expected to fail.

| attempt | outcome |
|---|---|
| `synchronous_commit = remote_apply`, and `exit_on_error` | The row is shown. A cancelled wait raises a warning, and no setting makes that an error. |
| A commit in two phases | It works, since nothing is shown before a standby has the prepared rows. But only the application can choose it. |
| A deferred trigger that waits for a standby | By reading, it runs before the commit's record exists. |
| Revoking `pg_cancel_backend` | By reading, a driver's own cancel request needs no privilege. |

The commit's record is flushed before the wait, the wait returns at a cancel, and the transaction is then marked visible, with no hook in between. So only code inside the server or between it and its clients can stop the retry.

It is narrowed in two ways. [A demotion](pg-demotion-confirms.md) no longer causes it. And a model tester found that a server-wide `client_min_messages = error` hid the warning, so the check sets that to `warning`.
