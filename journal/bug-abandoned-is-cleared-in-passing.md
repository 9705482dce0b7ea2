# abandoned-is-cleared-in-passing: an abandoned replica was believed again when the holder passed it

**Fixed.** Found by a model that tested [floors and doubts](floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** The holder's count of commits went through the very position at which the replica stood, and the replica won the next failover.

**Cause.** Equality undid the verdict, in case that had rested on an old reading.

**Fix.** That rule is gone. Only a change of the replica's own position undoes it.

**Test.** `TestOnlyAnOperatorGoesBackToAHistoryThatWasGivenUp` in `internal/core/placement`.
