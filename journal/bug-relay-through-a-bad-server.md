# relay-through-a-bad-server: nodes go on sending their reads and writes by way of a starved or lossy server

**Open.** One follower that is short of CPU fails up to 14% of the fleet's reads and writes, for as long as it lasts. And a write that is relayed by a leader that has just been deposed for losing packets can take 3 s.

**Cause.** No node goes round a follower while any server asks for a gap, the starved one included (`Router.alternative`). And each new term clears the detour, which must be earned again.

**What has been tried.** Rough trials left a follower that alone had asked for a gap for 500 ms, and began each term by going round the last leader. Both reproductions passed. But the patch that they were part of broke the squeezes' limit on load, and they
were not tried alone.

**Test.** `TestNodesGoRoundAStarvedFollower` in `verify/sim/squeeze` shows the first.
