# abandoned-is-cleared-in-passing: an abandoned replica was believed again when the holder passed it

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** The holder's count of commits went through the very position at which the replica stood, and the replica won the next failover.

**Cause.** Equality undid the verdict, in case that had rested on an old reading.

**Fix.** It no longer does for a node that is drained. For any other it [must](level-standby-stays-abandoned.md).

**Test.** `TestADrainedFormerHolderComesLastWhateverItsPositionDoes` in `internal/core/placement`.
