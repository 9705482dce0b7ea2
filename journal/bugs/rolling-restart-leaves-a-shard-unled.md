# rolling-restart-leaves-a-shard-unled: a brisk rolling restart makes a healthy shard wait

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md), for nodes that give epochs or ordered numbers. With bare numbers the shard waits by design, and says why. The rest of this page is from before that.

Found by a model that tested `73d4836b`. It came with `8e14c3dd`, which [doubts](../leases/floors-and-doubts.md) a holder that stops with no position. No data is lost.

**How it shows.** The nodes give no position as they stop: they are `hold` of `e5991674`, or each database stops before its `hold`. A primary stops, and its successor takes over with all its writes. It returns and follows. A second later the successor stops, and the former primary has all its writes.
The shard was unled for all 25 s that were watched, until the successor was started again, in 4 runs of 4. `e5991674` and `6091f358` chose the former primary, in 2 of 2 each.
The message's first advice is to stop the doubted node, which here would leave only a replica that lacks writes.

**Cause, from reading the code.** `reachedFloor` needs a floor above zero. So every stop with no position raises a full doubt, which takes 1 to 3 s to clear.

**What to do.** Drain each node first, or wait 5 s between nodes. It did not show with drains, with a gap of 3 s or more, or when today's `hold` stopped before its database. No fix has been tried.

**Test.** `TestABriskRollingRestartLeavesNoShardUnled` in `internal/core/placement` is expected to fail. Its control waits 5 s, and the shard is led.
