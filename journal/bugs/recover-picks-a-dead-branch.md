# recover-picks-a-dead-branch: "the highest term" could choose a file that lacks writes which another survivor knew to be committed

**Fixed.** `recover` says what it knows to be committed and the terms of the rest, and the rule for choosing uses them. Found by reading.

**How it showed.** By reading, and not in a run. It is Figure 8 of the Raft paper. Survivor B ends in entries of term 3 that reached nobody. The leader of term 4 commits older entries of term 2 at those indexes, and survivor A is sent them,
with the commit index, but not yet the entry of term 4; or its log is damaged there. A's file ends in term 2 and B's in term 3, so the page chose B, which lacks acknowledged writes that A has.

**The cause.** The rule was an election's, which is sound only because a majority votes.

**The fix.** Files that lack the highest entry known to be committed, or have it in another term, are passed over first. Between two branches of which nobody knows either to be committed, nothing that the survivors hold can decide, and the higher term remains the better guess.

**The test** is `TestARecoverySaysWhatIsCommittedAndTheTermsOfTheRest`. **It cost** a line of output and two fields in the JSON.
