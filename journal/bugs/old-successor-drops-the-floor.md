# old-successor-drops-the-floor: a laggard won after an orderly stop, since an older node died in its promotion

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). e5991674 has it too.

**How it shows.** A `hold` of e5991674 is granted a shard at its floor, and is stopped or killed before it has led. A replica far behind is promoted.

**Cause.** Of a node that does not tell of its promotions, a grant is all that can be known.

**What was tried.** To keep the floor through such a lease [left shards unled](stale-floor-outlives-a-reign.md) whose positions start again at a promotion.

**Fix.** The floor is kept for the first minute of such a lease, which is as long as that `hold` allows a promotion by default. To ask the holder instead would show nothing: it declines both while it is promoted and when its hook fails on a primary, and steps down at the third such question.
Writing the test showed a second way. A canvass that follows a grant has the token for its date, so its answer passed for a position given unasked, and replaced the floor with one that no death leaves standing.

**Cost.** Two more entries for each planned handover to such a node. If its positions start again at a promotion, and it fails or stops without a position in that minute, the shard waits for an operator.

**Test.** `TestAFloorOutlastsASuccessorThatTellsOfNoPromotion` in `internal/core/placement`.
