# mariadb-own-gtids-win: a MariaDB standby won a failover by statements that it had logged itself

**Fixed.** Found by a model tester.

**How it showed.** `mariadb-check --analyze` on a standby, or the end of thirty temporary tables on a former primary, put it ahead of the others. It won, without 20 confirmed rows.

**Cause.** The offset was the sum of the GTIDs' numbers, whoever had written them.

**Fix.** Each promotion logs [a mark](../databases/mariadb.md#whose-writes-count) that names the reign's `server_id`. A transaction counts only if the applier applied it or a holder wrote it, and any other is a fork. A server that does not lead logs in a domain of its own, where `FLUSH`, `ANALYZE`, `OPTIMIZE` and the end of a temporary table are excused. A forked standby stops acknowledging.

**Cost.** Even a harmless statement costs a rebuild if its session began between the server's start and its first following.

**Tests.** "a harmless aside costs nothing" and "any other aside is a fork, with a way out" of `TestMariaDB` in `internal/database/mysql`.
