# drain-leaves-a-shard-unled: a drained holder yielded to a node that would not take the shard

**Fixed.** A drained candidate is the last resort whenever no other takes the shard: they are drained, unfit or dead, or a canvass of them has come to nothing. Found by a reviewer of `e249da6`.

The other candidate's `Position` failed. The holder was asked to yield all the same, and was then passed over for good, since the table counted a candidate that declines, or is dead, as available.

The table cannot know who lives or declines, so the rule has moved to the leader's chooser. The table's check had also kept a grant from following a drain in the log, so the chooser
now counts a drain from when it is proposed.

That alone would pass the shard to and fro for ever. A shard that has come back is therefore reported as stranded, and is not asked for again for 10 s, and twice as long each time up to an hour,
unless it gains a candidate.

`TestAShardThatTheOthersDeclineGoesBackToItsDrainedHolderForEverLonger`, `TestADrainedCandidateIsTheLastResortIfTheOthersAreDead` and `TestAnInvitationDoesNotOvertakeADrain` show it.
The simulator missed it because it undid drains before it looked for unled shards, and it no longer does.

Each try still costs the shard a failover of about half a second, since positions are asked for only in a vacancy. A drained node may now be given a shard whose other candidates are dead.
