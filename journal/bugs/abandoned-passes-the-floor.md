# abandoned-passes-the-floor: a former primary passed its successor's floor by its old position

**Fixed, as a part of [abandoned-primary-wins](abandoned-primary-wins.md).** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). e5991674 has it too.

**How it showed.** The successor was stopped by plan at 1,200. The former primary then started at 1,500, and was promoted.

**Cause.** Only the leader's memory, and not the logged floor, counted as evidence that the successor had written anything.

**What was tried.** The floor now counts too, so a drain keeps the replica out. For one that is not drained we had the shard wait for an operator. That [stopped sound handovers](planned-work-ends-unled.md), and was undone.

**Fix.** The wait is back. A planned handover now raises only a slight doubt, which counts while its node is drained, so a rolling restart does not meet it.

**Test.** `TestAFormerHolderDoesNotPassAFloorByItsOldPosition` in `internal/core/placement`.
