# census-excuses-a-voter: an old disk beside one that was set aside loses writes unnoticed

**Fixed** where the data can be read, as the last section says. The rest is [an open bug](../consensus/assumptions.md#census-excuses-a-voter). Listed by a model that read e5991674.

**How it shows.** a and c have a write that b lacks. After a power cut c finds its data damaged and sets it aside, and a has been put back. a and b close a census without c, and the write is gone.
A voter that is excused is itself a bad disk, so while those are a minority some answer has every commit. [The model](../consensus/restarts-model.md) searches that.

**Why there is no fix.** Take the run in which the power went before the write, and only c was damaged. a and b have the same disks in both, and c, whose data cannot be read, says the same. That run has one bad disk, and must serve with no operator.
If part of the data can be read, c could say how far it had got, and a census could require that much. That would narrow the case, but would have the cluster wait on the word of a damaged disk. It was not built.

**Test.** `TestAnOldDiskBesideDataThatWasSetAsideLosesNothing` in `internal/core/replica`.

## What the data is known to hold

An aside now tells the last entry that its state or its log knows to have been committed, and a census excuses it only at a server whose log has reached that. While one disk alone is bad, some answer has that entry, so nothing new waits.
The word of a damaged disk is safe to take, since each record has a checksum. To require the *end* of its log would have been wrong: an entry that only it had would stop a cluster with one bad disk.

**Test.** `TestACensusRequiresWhatDataThatWasSetAsideKnowsToBeCommitted` in `internal/core/replica`.

## Damaged data is never excused

A wait is better than a loss. An aside is `whole` only if another server's evidence had it set aside, and its identity, state and log all open. A census excuses no other, unless the log has vacated its seat.
**The cost:** if a server's log or identity is damaged at a power cut of all, the others wait for `accept-risk`. Damage to the state alone is mended under the same id, as before. An older build's aside is never whole.

We first excused nobody, which deletes code. Three stories of a single old disk beside a reboot then stopped for an operator: `old_disk_meets_a_laggard`, `empty_server_may_have_been_removed` and `TestAPowerCutInARepairWaitsForNoDataThatIsSetAside`.
All that it gained was the case of two old disks of which one is caught, and those lose the same writes when neither is. That case stays open, and `TestTwoOldDisksOfWhichOneIsCaughtLoseNothing` shows it.

**Tests.** `TestAnOldDiskBesideDataThatWasSetAsideLosesNothing` and `TestAnAsideIsWholeOnlyIfNothingButItsAgeIsHeldAgainstIt`.
