# paused-holder-returns-empty: a pause gave a shard back to an empty disk

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). A paused holder that has restarted needs a final position, or another replica to answer. The rest of this page is from before that.

Found by a model that read e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** By reading: the manual said that the last holder gets its shards at any position.

**Cause.** Only that node was asked.

**Fix.** The others are asked too. If one is further, the shard stays unled and says why. To give it to that one would have broken the pause.

**Test.** `TestAPausedHolderThatReturnsBehindDoesNotGetItsShardBack` in `internal/core/placement`. The trial `paused-primary-returns-empty`.

**Cost.** A restarted holder waits for its standbys' answers, as in a failover.

**A second fix.** A tester found that the empty holder still won if every standby was stopped or down. Its last position is now a [floor](../leases/floors-and-doubts.md), for itself too. `TestAPausedHolderThatReturnsEmptyWaitsThoughEveryStandbyIsDown` shows it.

**A third fix.** One that crashes and returns at position 0 waits until another replica has answered. `TestAPausedHolderThatCrashesAndReturnsEmptyWaitsForAStandby` shows it. To have every returning holder wait would let one dead standby turn each paused reboot into an outage.

**What is left.** A holder that crashes gives no last position, so with no `max_lag` the furthest live replica wins, as it would with no pause. To know more, every paused holder would have to be probed, which a `hold` of e5991674 may not survive. `TestAPausedHolderThatCrashesAndReturnsOnAnOldDiskWaitsForAStandby` is expected to fail.
