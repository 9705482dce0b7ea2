# max-lag-is-exceeded: the known position can be old

**Partly fixed.** Found by a model that read e5991674.

**How it showed.** A bound is exceeded by what the holder has written since it last gave a position. That has no limit if a Go or JSON holder stops giving one.

**Cause.** The leader has only the holder's word.

**What was done.** A holder now answers though it is unfit, has withdrawn or is closing. We considered revoking the lease of one that declines, but nodes also decline during a long promotion, and probes are lost in an overload.

**Fix.** When a holder that has given positions declines 15 probes in a row, and does not say that it is following, the log marks the shard. If it then dies, no other is chosen until that node gives a position or an operator accepts the loss.
`hold` now abandons a hung position hook when it steps down, so that its declines say that it is following.

**What is left.** We first counted silence too, and kept the mark after a release. That [stopped ordinary failovers](bug-unmeasured-though-it-never-led.md), since a watchdog that keeps a lease is silent, and an earlier `hold` declines all through a demotion. So a holder that ignores its probes, or releases, still gets round the bound. An election starts the count again. `TestAMaxLagHoldsThoughTheHolderIgnoresItsProbes` is expected to fail.

**Test.** `TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition` and `TestAGapInAHoldersPositionsStopsNoFailoverIfItHidesNoWrites`, in `internal/core/placement`.
