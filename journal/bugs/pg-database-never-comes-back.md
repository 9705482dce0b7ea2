# pg-database-never-comes-back: a PostgreSQL replica stayed down, or was never rebuilt

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A shutdown during a crash's recovery hung. A fork with an archive could not start. A distant standby whose WAL was gone was never diagnosed. After a power cut in a transaction with many savepoints, the last primary took no session.

**The cause.** The kill spared whatever looked like a standby, and every diagnosis needed a session and one wait event.

**The fix.** The postmaster that was signalled is killed whatever its state. Forks are found from [the files](../databases/postgres-files.md), and missing WAL by asking the holder for it. A server that has replayed all and takes no session is read from its files, and promoted as `pg_ctl` does it.

**The cost.** Such a server waits a second, and its settings are not checked until it leads.

**The test.** `TestAcceptanceAPrimaryThatIsRecoveringFromACrashIsStopped` and `TestAcceptanceAServerThatTakesNoSessionIsReadAndPromoted`.
