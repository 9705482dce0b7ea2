# redis-retry-confirms-a-lost-write: from Redis 7.2, WAIT confirms a repeated write that changed nothing

**Open.** Found by a model tester, on Redis 8.8 and Valkey 9.1.

**How it shows.** An unconfirmed `SADD` is repeated on a new connection. It changes nothing, so `WAIT` returns at once, and a failover loses the member.

**Cause.** From 7.2, `WAIT` covers the offset of the connection's last command that changed something, which for a new connection is zero. It is the same as reading an unconfirmed write and acting on it.

A second model tester showed two more of the kind on Redis 7.0. `WAIT` inside `MULTI`, which is what redis-py's default pipeline sends, covers only what came before the transaction. So does `WAIT` after a `BLMOVE` that had to block.

**Why no driver can cure it.** The count is made inside the server, from the connection's own state and the replicas' acknowledgements. A driver can change only which replicas are connected, and any that are connected have reached zero.
`min-replicas-to-write`, which the driver sets, refuses the retry once the standbys have been silent for `min-replicas-max-lag`. That counts whole seconds, so it cannot be made to cover the first.
A proxy could add a write before each `WAIT`, and Tenure has none. The page's rule says that the application must.

**Test.** `TestARepeatedWriteThatChangesNothingIsNotConfirmedWithoutAStandby` in `internal/database/redis` is expected to fail. It is skipped on Redis 7.0. So is `TestWaitInATransactionConfirmsNothingWithoutAStandby` expected to fail, on any version.
