# aside-hides-a-reshape: a removed server passed for one that had lost its data, and one old disk then made a second holder

**Fixed.** Found by a tester who had not written the code, on real servers.

**How it showed.** A B C became A D E, with C dead, while B's identity took a second to sync. After a power cut A returned on a disk from before the reshape, C on its own, and B on a copy, which it set aside. With D and E away, A and C served as the old cluster:
a stale read, and a second holder with a lower token.

**Cause.** A restarted server need not wait for a voter that has set its data aside, provided that the data knew of no other voters. What it knew was taken from the identity, which is saved in its own time. B had acknowledged the whole reshape before that.

**Fix.** Before a step goes into the log, the configuration that it is a step from is saved beside the identity (`Dir.Append`). The old voters cannot be left until a majority of them has stored the step that leaves the joint configuration, so each of those now owns up to it.
What is set aside reports the highest of that, its identity, its state and its log.

**Test.** `TestDataThatIsSetAsideOwnsUpToEveryStepThatItHasStored` in `internal/server`, with the planted bug `step-not-noted`. The simulator has no files, and models only the rule.

**Cost.** Two more syncs before each of the three or so entries that change a configuration, during which the log waits. The identity's file has a new field, which earlier builds of format 6 drop.

**Wrong guess.** That it would do to read the log of what has been set aside. That is often the part that is damaged, and the others would then have had to wait for an operator after a power cut.
