# pg-cancelled-commit: a retry confirms a commit whose wait for a standby was cancelled

**Open.** The hole is PostgreSQL's, and nothing outside its process can close it.

**How it shows.** Found by a tester who had not written the code. A primary is cut off from its standbys, and a driver's timeout cancels an `insert … on conflict do nothing` that is waiting. The application takes the warning for an unknown outcome,
and sends the statement again. That finds the row, writes nothing, and so succeeds at once. The primary is lost, and the row with it. `pg_terminate_backend` and a `pg_ctl stop` by hand end the wait too.
So can the postmaster's death, for a few microseconds and between two sessions that `hold` has not heard of, if the monitor hook has died just before.

**The cause.** `SyncRepWaitForLSN` returns when it finds a cancel pending, and the transaction, which is committed on this disk, becomes visible. No setting changes that.

| a cure | why not |
|---|---|
| refuse SIGINT in the server's seccomp filter | `statement_timeout`, `lock_timeout` and every request for a checkpoint are the same call, and a filter cannot tell them apart |
| a proxy, or a supervisor of that call, that drops a cancel while its target waits | a cancel that comes a moment earlier, after the statement's last look for one, stays pending and ends the wait as it begins. From outside that is like any other cancel |
| kill the primary when it logs the warning | the row is visible before we have read the log, and any client could then force a failover |
| a proxy that drops every cancel | no statement could be stopped, and `pg_cancel_backend` would remain |
| a library in the server that holds interrupts off during the wait | would work for cancels. It is a change to PostgreSQL, in C and for each version, and the example is one Go program |

**What to do.** Make each retry write, as `on conflict do update` does. It then waits for a standby, and WAL is acknowledged in order: `TestAcceptancePostgresHasARetryThatWritesWaitForAStandby`.

**The test.** `TestAcceptancePostgresConfirmsNoCommitThatWasCancelled` in `verify/e2e` is expected to fail.
