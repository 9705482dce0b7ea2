# mariadb-crash-in-ddl-bars-a-start: a MariaDB primary that crashes with DDL logged behind a waiting commit does not start

**Open,** for a crash. Found by a model tester. No write is lost.

**How it shows.** Each start ends with "Cannot truncate the binary log". If the standbys have restarted too, the shard waits for that server.

**Cause.** With `init_rpl_role = SLAVE`, recovery cuts the log at the first commit that was waiting, and gives up if DDL or XA is logged behind that.

**What is cured.** `hold` itself caused it, by killing a cut-off primary. A demotion that finds such a statement closes every application's socket, lets the commits go through unheard, and then has the server killed. It starts, and needs a rebuild.

**What is left.** A crash in the same state, which is likely under an XA workload. The driver does not start the server, and without the setting nearly every crash under load would cost a rebuild. One start without it mends the server.

**Tests.** "a primary that is killed in DDL starts again" of `TestMariaDB` in `internal/database/mysql`, and "a crash in DDL does not bar a start", which is expected to fail.
