# rolling-restart-ends-unled: a quick rolling restart waited for an operator

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** A holder was stopped as soon as its predecessor stood again. That had every write, and nobody led.

**Cause.** It was beyond the floor by the writes of the demotion, as in [planned-work-ends-unled](planned-work-ends-unled.md).

**Fix.** The same.

**Test.** `TestAFormerHolderThatHasJustRejoinedMaySucceedAHolderThatStops` in `internal/core/placement`.
