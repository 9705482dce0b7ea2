# commit-hint-has-no-term: a server's copy might win a term that its original has won

**Fixed,** though never shown on real servers. Found in [the model of restarts](../consensus/restarts-model.md).

**The suspicion.** A copy learns from a commit hint that it has been seated. The hint does not say in which term that was committed, so the copy stands in an old one, and wins on a delayed vote that was meant for its original.

**What was tried.** A model that tested `e5991674` ran a server and its copy on the two sides of a moving partition, with pauses, reboots and one-way cuts. In 1,160 faults and 170 terms no term had two leaders, and no answer was wrong.
It could not hold a vote back and hand it to the other twin, so it probably never reached the case. The simulator now notices a term's winner at once, and not only by its first entry, and has not shown it under the default rule.

**Why it is harder than in the model.** This is by reading. A server stands only on a majority's pre-votes, each of which names its replica, and is for a term that the voter has not voted in.
So the copy also needs pre-votes from before the original's election, with no later gossip from those voters. And one vote must be delivered to both machines, which a connection does not do.

**Fix.** A vote names the replica that last asked for it, and no other counts it. The copy can ask only after a later term has committed its seat, and by then a majority has sent its last vote of the old term.
To give the hint a term would have let any server that passes one on raise another's term, a removed one included.

**Test.** `TestACandidateTakesNoVoteThatAnotherReplicaOfItAskedFor`, with the planted bug `vote-for-another-replica-counts`. The model no longer assumes that every vote is gone once a later term has committed.

**Cost.** Ten bytes in a vote. One from a server of version 8 names nobody, and counts as before.
