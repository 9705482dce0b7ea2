# old-successor-drops-the-floor: a laggard won after an orderly stop, since an older node died in its promotion

**Open.** Found by a model that tested [floors and doubts](floors-and-doubts.md). e5991674 has it too.

**How it shows.** A `hold` of e5991674 is granted a shard at its floor, and is stopped or killed before it has led. A replica far behind is promoted.

**Cause.** Of a node that does not tell of its promotions, a grant is all that can be known.

**What was tried.** To keep the floor through such a lease [left shards unled](bug-stale-floor-outlives-a-reign.md) whose positions start again at a promotion.

**Test.** `TestAFloorOutlastsASuccessorThatTellsOfNoPromotion` in `internal/core/placement` is expected to fail.
