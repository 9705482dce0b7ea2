# relay-through-a-bad-server: nodes went on sending their reads and writes by way of a starved or lossy server

**Fixed.** One follower that was short of CPU failed up to 14% of the fleet's reads and writes, for as long as that lasted. And a write that was relayed by a leader that had just been deposed for losing packets could take 3 s.
Found by a reviewer of `e249da6`.

**Cause.** No node went round a follower while any server asked for a gap, the starved one included (`Router.alternative`). And each new term cleared the detour, which took 0.6 s to earn again, on top of the election.

**Fix.** Both are in `holder/routing/detour.go`. A node leaves a follower that has asked for a gap for 500 ms, if another session is healthy and no other server sets any limit. And a node whose calls were waiting when the leader
was replaced begins the new term by going round the old one. A leader that hands over keeps nobody waiting, and so relays at once.

**Tests.** `TestNodesGoRoundAStarvedFollower` in `verify/sim/squeeze`, and `TestWritesAreNotRelayedByTheLeaderThatHeldThemUp` in `holder`, where a write waited for 620 ms after the election.
The same 4 of 120 squeezes fail with and without the change, and none by load.

**What remains is the election.** With 1,000 real nodes and a leader that loses 5% of its packets, all on three cores, the longest write took 2.06, 2.31 and 1.96 s, where it had taken 2.5 to 3.1. In the two runs that were looked at,
the new leader came 2.6 and 2.1 s after the fault, and the slowest write of the first ended 0.3 s later. That wait is one of the [full-size-waits](full-size-waits.md).

**Cost.** For 10 to 20 s those nodes' reads and writes may go straight to the leader, as they do when a follower is down. Each then tries the starved follower again, for half a second.

**Wrong guess.** That these rules had broken the squeezes' limit on load, as part of a larger trial. Alone they do not.

## A node that has just joined

A tester who had not written the code restarted nodes beside a follower that lost large packets. Those that reached it first waited up to 5 s for their writes. A detour needs a second session, and that is dialed at leisure, within 4.5 s, to spread
a fleet's handshakes. Now the follower is probed all the same, and if it keeps the probe for about half a second, the leader is dialed at once (`Router.mayHasten`). `TestANodeThatHasJustJoinedThroughAStuckFollowerDialsTheLeaderInTime` in
`internal/core/holder` shows it.

It costs no more handshakes, but a fleet that starts beside a leader whose reads take that long makes them sooner. That is not done while its server is short of CPU. It has not been measured at full size.

## Since

Detours have been replaced by [one rule](../serving/routing.md). The tests above stand, with their limits.
