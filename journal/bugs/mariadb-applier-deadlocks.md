# mariadb-applier-deadlocks: a MariaDB standby's parallel applier can wait for itself

**Open.** Found by a model tester's load, which changed a table's schema in one GTID domain while others wrote to it. No write is lost.

**How it shows.** The standby goes on confirming, applies nothing more in those domains, and is not reported. In a failover it offers the rest as unsure.

**Cause.** Domains are applied side by side. One transaction has the table, and waits for an earlier one to commit. That waits behind another domain's `ALTER`, which waits for the table. MariaDB sees no deadlock, and a vacancy ends only the sessions of readers.

**What was considered.** Nothing has been tried. A vacancy could end the workers too, and replay the log in order. But a worker that waits behind a long `ALTER` looks the same.

**What avoids it.** Write to each table in one domain only, as applications do unless they set `gtid_domain_id`. Or set `slave_parallel_threads = 0`.

**Test.** "domains that wait for each other are applied" of `TestMariaDB` in `internal/database/mysql`, which is expected to fail.
