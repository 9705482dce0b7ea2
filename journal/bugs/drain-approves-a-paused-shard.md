# drain-approves-a-paused-shard: a drain succeeds for the only complete standby of a paused shard that has no primary

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Pause a shard of three replicas with no quorum, let only one standby have its last 900 writes, and kill the holder. `node drain` of that standby succeeds at once. If it is then stopped, the laggard leads when the pause ends. It showed in 3 runs of 3.

**Cause.** `Unsettled` in `placement/yield.go` leaves out a shard that a pause keeps for another node. But a pause only delays the choice that needs the standby. [`can-stop` had the same mistake](can-stop-approves-an-unled-shard.md).

**A cure to try.** Count such a shard as unsettled, and have the drain say that it waits for the pause.

**Test.** `TestADrainWaitsForAPausedShardThatMayNeedItsReplica` in `internal/core/placement` is expected to fail.
