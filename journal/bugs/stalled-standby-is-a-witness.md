# stalled-standby-is-a-witness: a stalled standby vouched for a holder that understated its position

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** Both stood at the end of the old history. The sound standby was taken for abandoned, and the stalled one was promoted.

**Cause.** A holder was believed if another replica had just its position.

**Fix.** Only a rise counts. So beside an idle holder nothing is found out.

**Test.** `TestAFormerHolderThatFollowsIsBelieved` in `internal/core/placement`.
