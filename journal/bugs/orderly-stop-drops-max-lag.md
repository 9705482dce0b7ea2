# orderly-stop-drops-max-lag: a bound was lost while its nodes were closing

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Two nodes with 3,000 bounded shards were closed. Up to 19 shards lost their known position.

**Cause.** `Close` withdraws before it releases. An answer to a probe then found no candidate, which was taken to mean that nobody wanted a bound.

**Fix.** `lagToLog` ends a bound only if the holder itself stands, and no candidacy asks for one, kept ones included. Otherwise the position is logged under the old bound. Looking only at the holder would have left the case in which just a restarting standby asks for the bound.

**Test.** `TestAKnownPositionOutlastsAMomentInWhichNobodyAsksForABound` in `internal/core/placement`.

**Cost.** A stopped node's bound applies until it is forgotten, or stands without one.
