# pause-keeps-a-failed-target: a pause kept a shard for a node that never led

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Under a pause, a move's target refused its promotion, and three healthy nodes had no primary until the pause ended.

**Cause.** A paused shard was pinned to whoever had held it.

**Fix.** The earlier pin stays through the lease, and a release as `NEVER_LED` leaves it in place. Unpinning at such a release would have made one failed promotion of a restarted primary a failover.

**Test.** `TestAPauseKeepsNoShardForATargetThatNeverLed` in `internal/core/placement`.

**Cost.** None. It takes effect at version 9.
