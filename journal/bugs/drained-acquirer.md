# drained-acquirer: a holder that did not stand could not take back a shard that its drain left unled

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** Node a has acquired a shard, and does not stand for it. Node b stands, but its database is down. A drain asks a to yield, since b is live, and b then declines. The shard was unled until b recovered.
The command [waited, and then failed](drain-succeeds-too-early.md), but after a change of leader it succeeded.

**Cause.** Only a candidate could be [the last resort](drain-leaves-a-shard-unled.md), and the log refused a drained node that was none. Who had released the shard was only in the leader's memory.

**Fix.** When a drained node releases a shard that it does not stand for, and that others do or did since the drain, the shard's record says that it has *left* it (`lease/left.go`). That node may acquire the shard again once a canvass has come to nothing, or if no candidate
could take it. It has to ask, since only candidates are invited. The mark ends when the shard is granted, when the node stands for it, and with the node's incarnation. Until then it keeps the shard in the table, so a candidate's restart does not lose it, and a drain counts it.

**Tests.** `TestADrainLeavesNoAcquiredShardUnled` and `TestAShardGoesBackToADrainedAcquirerOnlyAsTheLastResort` in `internal/core/placement`, the story `left` of `lease`, and `TestAReleaseOfFormat6LeavesADrainedNodeNoRight` in `state`. The simulator's model knows the mark.

**Cost.** A release does something new, so `wire.Rules` is 2, the protocol is 7 and so is the data directory's format. Servers of protocol 6 are refused, so the upgrade stops service for a moment. Entries of earlier rules mark nothing.

**What it does not cover.** A release that comes after the drain was undone is like any other, and its shard is kept for the live candidates.

**Wrong guesses.** That a shard with no candidates at its release cannot have been yielded. A tester who had not written the fix restarted the candidate between the request and the release, so a lease now remembers that one has gone (`deserted`).
And that the leader's memory would do. It worked under one leader, needed new rules all the same, and forgot the releaser at an election.
