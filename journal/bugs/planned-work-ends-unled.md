# planned-work-ends-unled: a drain deposed a primary, and then waited for an operator

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** The holder understated its position, and a sound standby that was still doubted was beyond that.

**Cause.** A doubted replica that alone was beyond the floor was left to an operator.

**Fix.** That rule is gone, which reopens [abandoned-passes-the-floor](abandoned-passes-the-floor.md).

**Test.** `TestAFormerHolderThatHasJustRejoinedMaySucceedAHolderThatStops` in `internal/core/placement`.
