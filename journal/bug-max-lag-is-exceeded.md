# max-lag-is-exceeded: the known position can be old

**Fixed.** The position can still be as old as the manual says: a second as a rule, and at most 15 s and a ttl. Found by a model that read e5991674.

**How it showed.** A bound is exceeded by what the holder has written since it last gave a position. That has no limit if a Go or JSON holder stops giving one.

**Cause.** The leader has only the holder's word.

**What was done.** A holder now answers though it is unfit, has withdrawn or is closing. We considered revoking the lease of one that declines, but nodes also decline during a long promotion, and probes are lost in an overload.

**Fix.** When a live holder has left 15 probes in a row without a position, and has not said that it is following, the log marks the shard. No other is then chosen until that node gives a position or an operator accepts the loss.
`hold` now abandons a hung position hook when it steps down, or a hung database would have stopped its own failover.

**Cost.** Under a `max_lag`, a node that never gives a position while it leads has no automatic failover. An election starts the count again.

**Test.** `TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition` and `TestAGapInAHoldersPositionsStopsNoFailoverIfItHidesNoWrites`, in `internal/core/placement`.
