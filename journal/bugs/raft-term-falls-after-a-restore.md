# raft-term-falls-after-a-restore: etcd's term halved

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** A loss was accepted, and the cluster was later restored.

**Cause.** The term was the first revision plus Raft's term. An [epoch](../consensus/epochs.md) took both to the wall clock, and a restore only one.

**Fix.** Raft's term counts by itself once it is the larger. The epoch is a million above the acceptance, so that the term does not fall between the two either. It costs nothing.

**Test.** `TestTheTermNeverFallsThroughAcceptancesAndRestores`.
