# max-lag-is-exceeded: the known position can be old

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). A release no longer ends the wait for a holder that gave no position. The rest of this page is from before that.

Found by a model that read e5991674.

**How it showed.** A bound is exceeded by what the holder has written since it last gave a position. That has no limit if a Go or JSON holder stops giving one.

**Cause.** The leader has only the holder's word.

**What was done.** A holder now answers though it is unfit, has withdrawn or is closing. We considered revoking the lease of one that declines, but nodes also decline during a long promotion, and probes are lost in an overload.

**Fix.** When a holder that has given positions declines 15 probes in a row, and does not say that it is following, the log marks the shard. If it then dies, no other is chosen until that node gives a position or an operator accepts the loss.
`hold` now abandons a hung position hook when it steps down, so that its declines say that it is following.

**A second fix.** We first counted all silence too, and kept the mark after a release. That [stopped ordinary failovers](unmeasured-though-it-never-led.md). Silence now counts only from a live holder that has led and given a position. `TestAMaxLagHoldsThoughTheHolderIgnoresItsProbes` shows it.

**What is left.** A release still ends the mark, since an earlier `hold` declines all through a long demotion, and then sends just what such a holder does. An election starts the count again. `TestAMaxLagHoldsThoughAHolderThatGaveNoPositionReleases` is expected to fail.

**Test.** `TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition` and `TestAGapInAHoldersPositionsStopsNoFailoverIfItHidesNoWrites`, in `internal/core/placement`.
