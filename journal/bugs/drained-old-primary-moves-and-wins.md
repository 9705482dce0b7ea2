# drained-old-primary-moves-and-wins: a drained former primary was believed because it replayed its own log

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** Its crash recovery took it from 1,480 to 1,500, and it won the next failover.

**Cause.** Any rise passed for following the holder.

**Fix.** Movement clears no doubt of a drained node. So one that follows a busy holder comes last until it is level or is let back.

**Test.** `TestADrainedFormerHolderComesLastWhateverItsPositionDoes` in `internal/core/placement`.
