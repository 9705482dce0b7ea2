# mariadb-needs-a-rebuild: a MariaDB that is killed in its promotion has forked by its token

**Open.** No write is lost, and the shard is led. But that replica cannot follow until it has been rebuilt, and no hook for that is shipped.

**How it shows.** A server stores its token, and is killed before a standby has that. Another is chosen while it is away.

**Cause.** Recovery rolls back only what waited for a standby, and the token's transaction waits for none.

**What was considered.** The token could wait too. But standbys connect only to a holder that has been promoted, and `hold` rebuilds one only once the holder leads. A holder whose one live standby needs a rebuild would then wait for good, [as PostgreSQL's did](../databases/postgres-driver.md#wrong-guesses).

**Test.** The story "a promotion that is killed needs no rebuild" of `TestMariaDB` in `internal/database/mysql`.
