# pg-locked-catalog: no PostgreSQL standby gives a position if the dead primary had the token's table or a catalog locked

**Fixed; see the end.** Found by putting [the driver](../databases/postgres-driver.md) through the example's story [pg-sealing-needs-sql](pg-sealing-needs-sql.md).

**How it shows.** The primary dies in the middle of a `VACUUM FULL` or `REINDEX` of `tenure.epoch`, of a catalog of its database, or of a shared catalog. The shard waits, though both standbys are well.

**Cause.** A standby keeps the primary's exclusive locks until it hears that their transaction has ended, or is promoted. The epoch is read by SQL, which waits for the lock. Locks in any other database do no harm.

**What was considered.** The example stopped such a server and read its WAL itself, in 530 lines. The epoch could be read from the comment in the timeline's history, but a `restore_command` hides that comment from the promotion.

**Until then.** Keep applications' tables out of the URL's database, and do not rewrite its catalogs. Once it has happened, run `pg_ctl promote` on the one standby whose log shows that it got furthest, and then
`tenure lease move SHARD NODE --accept-loss`. That way out has not been tried.

**Test.** `TestAcceptanceAStandbyIsReadThoughTheDeadPrimaryHadALock` in `internal/database/postgres`.

## Under the driver

The position and the token are read from [the files](../databases/postgres-files.md). A standby that has replayed all, and cannot answer for a second, is promoted without a session. `TestAcceptanceAShardFailsOverThoughTheDeadPrimaryHadACatalogLocked` shows it.
