# heir-of-a-paused-shard-doubts-nobody: a fork won after a loss had been accepted

**Fixed.** A model that tested 4cab3d79 found it. 41cb1156 has it too. e5991674 has it unless the former primary is drained.

**How it showed.** A shard's first holder led at 1000. The shard was paused, the holder was stopped or killed, and an operator accepted the loss for a standby at 800, which wrote to 900. The former primary returned drained, and won the next failover, in 4 runs of 4.

**Cause.** An [heir](heir-is-not-asked.md) raised doubts only if some present candidate had given a position. Only the former holder had, and a paused shard is not canvassed.

**Fix.** That condition is gone, so every heir raises them. A replica that keeps no position is at zero, and is never kept out by one.

**Cost.** An accepted loss logs one more entry for a shard whose nodes give no positions, and its candidates are asked once.

**Test.** `TestAnHeirRaisesDoubtsThoughNoCandidateHasGivenAPosition` in `internal/core/placement`.

**A fault of the fix.** A model that tested it found that if the heir then failed its promotion, the crashed holder was kept out, since the new doubts said that somebody might have led. They no longer do (`TestAHolderThatCrashedIsChosenOnceItsHeirHasFailed`).
It is still kept out while the heir goes on offering, or if the heir dies, as it was already when the shard had not been paused.
If an heir that gives no position dies while its standbys are at different positions, the shard waits too, since nothing has cleared their doubts. We kept the fix, because a wait is better than a loss.
