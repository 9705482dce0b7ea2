# unmeasured-though-it-never-led: a kept lease or a long demotion stopped a failover under a max_lag

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** A `hold` was killed while its lease was being kept for a promotion, or an earlier one took 17 s to demote. No standby was chosen, though one had every write.

**Cause.** The cure of [max-lag-is-exceeded](max-lag-is-exceeded.md) counted every probe that brought no position.

**Fix.** Only declines count, by a holder that has given a position before, and a release ends the mark. That reopens a part of the other bug, which takes a faulty client, where this took only a crash.

**Test.** `TestAGapInAHoldersPositionsStopsNoFailoverIfItHidesNoWrites` in `internal/core/placement`.
