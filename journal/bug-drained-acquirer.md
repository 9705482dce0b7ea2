# drained-acquirer: a holder that does not stand cannot take back a shard that its drain left unled

**Partly fixed.** Found by a tester who had not written the code. No data is lost.

**How it shows.** Node a has acquired a shard, and does not stand for it. Node b stands, but its database is down. A drain asks a to yield, since b is live, and b then declines. The shard is unled until b recovers, and the command said that all was well.

**Cause.** Only a candidate can be [the last resort](bug-drain-leaves-a-shard-unled.md), and a shard with live candidates is granted to no other node.

**What is fixed.** The leader remembers what a drained node has released, so [the command waits, and then fails](bug-drain-succeeds-too-early.md).

**What is left.** The shard stays unled. And who released it is only in the leader's memory, so after a change of leader the command succeeds.

**What was tried.** To let the releaser acquire the shard again once a canvass has come to nothing. That worked under one leader, and was left out: the log refuses a drained node that is no candidate, so it takes a new `wire.Rules` and
a new protocol, and it still forgets the releaser at an election. A whole cure also stores the releaser with the shard, which is a new format.

**The test.** `TestADrainLeavesNoAcquiredShardUnled` in `internal/core/placement`.
