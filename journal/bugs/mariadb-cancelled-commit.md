# mariadb-cancelled-commit: a `KILL` makes MariaDB confirm a commit that no standby has

**Open,** for a `KILL` that comes over a connection which is already open. Found by a model tester.

**How it showed.** The primary was cut off, and the application cancelled its slow statements. MariaDB answered them OK, and also the others of their commit groups. The failover lost 40 rows.

**Cause.** `commit_trx` in MariaDB's `semisync_master.cc` leaves its wait when the thread is killed, and returns no error. Any user may kill its own sessions.

**What narrows it.** JDBC, ODBC and the command line cancel over a new connection. A check that sees commits wait for a quarter of a second with no answer closes a gate in `init_connect`, where new logins wait until a standby has answered. That takes at most three quarters of a second, so a timeout of a second that began with the stall comes too late. The tester's script then lost none of 682 rows.

**What is left.** A cancel over an open connection, from an account with `CONNECTION ADMIN`, or in the first three quarters of a second. These are lost only if the primary then fails before a standby has them.

| considered | why not |
|---|---|
| A privilege | None is needed to kill one's own session. |
| `AFTER_COMMIT` | It spares the rest of the group, and not the cancelled commit. Readers would see rows that are then lost. |
| Kill the server when `Rpl_semi_sync_master_no_tx` rises | The commit has been confirmed by then, and the kill causes the very failover that loses it. |
| End idle sessions too | Every large transaction stalls the others, and would abort all open ones. |

No statement can hold a commit between the end of its wait and its answer. A cure has to be in MariaDB, or between it and the client.

**Cost.** Logins wait during a stall, also those that would only read.

**Tests.** "a cancel waits while commits do" of `TestMariaDB` in `internal/database/mysql`, and "a cancel from an open session confirms nothing", which is expected to fail.
