# aside-hides-a-reshape: a removed server passed for one that had lost its data, and one old disk then made a second holder

**Fixed.** Found by a tester who had not written the code, on real servers.

**How it showed.** A B C became A D E, with C dead, while B's identity took a second to sync. After a power cut A returned on a disk from before the reshape, C on its own, and B on a copy, which it set aside. With D and E away, A and C served as the old cluster:
a stale read, and a second holder with a lower token.

**Cause.** A restarted server need not wait for a voter that has set its data aside, provided that the data knew of no other voters. What it knew was taken from the identity, which is saved in its own time. B had acknowledged the whole reshape before that.

**Fix.** Before the step that leaves the joint configuration goes into the log, that configuration's number is saved beside the identity (`Dir.Append`). The old voters cannot be left until a majority of them has stored that step, so each of those now owns up to it.
What is set aside reports the highest of that, its identity, its state and its log.

**Test.** `TestDataThatIsSetAsideOwnsUpToEveryStepThatItHasStored` in `internal/server`, with the planted bug `step-not-noted`. The simulator has no files, and models only the rule.

**Cost.** One more sync in each reshape, during which the log waits. At first it was two before each step, as is told below.

**Wrong guess.** That it would do to read the log of what has been set aside. That is often the part that is damaged, and the others would then have had to wait for an operator after a power cut.

**The fix was too dear.** A tester who had not written it removed two of five voters whose syncs all took 300 ms. The worst put took 2.4 to 7.1 s, against about 1 s before, and some were shed. Each step had waited for the periodic save of the identity, which on such
a disk is nearly always under way, and then for a save of its own: up to four syncs. Now only the step that leaves the joint configuration is noted, since nothing is committed without a majority of the old voters until that one is. And the note is the name
of an empty file, `data/stepped-from-N`, which takes one sync and no lock. The worst put is 0.9 to 1.0 s again (1.5 s with syncs of 500 ms, as before the fix). The test is `TestAReshapeHoldsUpTheLogForOneSyncAndForNoSaveOfTheIdentity` in `internal/storage/datadir`,
with the planted bug `step-note-not-synced`. To keep the note in the identity's file, and skip it when that said as much, was tried first: it left 1.3 to 2.1 s. The simulator's model still counts every step.

**It had a hole.** Data with no identity is taken for a voter's by the number of its configuration, which came from its log alone, whatever else the survey had found. A log that has lost its end opens all the same when there is no identity to count its writes,
so such data hid a reshape again. That was found by reading. It now reports no less than the note and a salvage do (`TestAnAsideWithNoIdentityHidesNoReshapeWhateverBefallsItsLog`, and the planted bug `nameless-aside-hides-a-step`).
