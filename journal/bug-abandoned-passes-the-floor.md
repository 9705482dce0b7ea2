# abandoned-passes-the-floor: a former primary passed its successor's floor by its old position

**Fixed.** Found by a model that tested [floors and doubts](floors-and-doubts.md). e5991674 has it too.

**How it showed.** The successor was stopped by plan at 1,200. The former primary then started at 1,500, and was promoted.

**Cause.** Only the leader's memory, and not the logged floor, counted as evidence that the successor had written anything.

**Fix.** The floor counts too, and the shard waits for an operator.

**Test.** `TestAFormerHolderDoesNotPassAFloorByItsOldPosition` in `internal/core/placement`.
