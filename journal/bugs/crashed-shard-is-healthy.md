# crashed-shard-is-healthy: a shard whose nodes had all crashed was not counted as unled

**Fixed from version 9.** Found by a model that tested `e5991674`.

**How it showed.** The primary's `hold` was killed, and then that of the standby which took over. `health --strict` said `healthy`, and Prometheus had no alert.

**Cause.** A proof of death ends a node's candidacies, as an orderly stop does, and only shards with candidates were counted. So does a registration, so a node that crashed and then never came to stand hid its shards too. The watchdog of one of several shards withdrew that one.

**Fix.** A node's record says whether its candidacies ended without being withdrawn, until it next stands. A vacant shard with no candidate but such a node is unled in the status, the list, `health` and the alerts. The watchdog of one of several shards calls its replica unfit, and releases the lease as `REPLICA_DOWN`. Before, that crash passed for a planned handover.

**Other ways.** To leave a dead node standing would have changed every canvass. How a lease ended is kept only in memory, so the alert would have ended at a rolling restart. A mark on each shard would be one more record for each in a storm.

**Test.** `TestAShardWhoseCandidatesHaveAllDiedIsUnled` in `internal/core/replica`, and `TestTheShardsOfAKilledHoldAreUnled` in `verify/e2e`.

**Cost.** The leader counts these shards a few at a time with its nodes, so the count is up to a quarter of a second old, or some seconds if millions of candidacies are dead. A client that deregisters without first withdrawing counts as dead.
