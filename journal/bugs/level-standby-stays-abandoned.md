# level-standby-stays-abandoned: a standby that was level with its holder could not succeed it

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** The holder's position was 3 s old, so a rebuilt standby was ahead of it as the writes ended. After the holder's death nobody led.

**Cause.** Nothing but the replica's own movement undid the verdict, and that ruled it out altogether.

**Fix.** Being level undoes it again, unless the node is drained. An abandoned replica only comes last.

**Test.** `TestAFormerHolderThatFollowsIsBelieved` in `internal/core/placement`.
