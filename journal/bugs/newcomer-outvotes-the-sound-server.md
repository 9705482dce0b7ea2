# newcomer-outvotes-the-sound-server: a damaged state and its copy made the sound server delete its data

**Fixed.** Found by a model tester.

**How it showed.** One bit of a value differed on a follower. Before the digests came to it, another server was replaced, and the newcomer copied that follower. The two outvoted the third, which set its data aside and then deleted it.

**The cause.** A copy counted as an independent witness. And an aside that had applied the same entries was taken to hold the same data.

**The fix** has three parts, which [the page on digests](../consensus/digests.md#a-copy-is-no-witness) explains. A fetched state is no witness until it has agreed with a second server's. A working voter gives way to a newcomer only once the whole state has been compared.
Data that was set aside for differing, or whose reason is lost, is never deleted.

**The cost.** Such a change waits for a pass over the state, which a small one finishes within the newcomer's probation. If a dead voter of three is repaired from a damaged one, nobody can be shown wrong: all three go on and report it, and an operator must judge.

**Tests.** `TestAStateAndItsCopyOutvoteNoSoundServer`, `TestNoWorkingVoterGivesWayToACopyOfADamagedState` and `TestACopyThatHasBeenComparedIsAWitness` in `verify/sim/world`.
`TestDataThatMayHaveBeenSetAsideForDifferingIsNeverDeleted` and `TestAStateThatWasFetchedIsKnownForACopy` in `internal/storage/datadir`.
