# writes-stay-with-a-deposed-leader: calls waited 3.2 s after a lossy leader was replaced

**Open in part.** In [one later audit of three](../proof/promises-checked.md), on crowded cores, four writes took 2.5 s. That has not been traced.

**Fixed.** `make audit` (seed 1) broke its limit of 2 s in two of four runs, both just after the leader's large packets were dropped and it was replaced. No answer was wrong.
Once a node's writes waited 3.2 s, until the fault was lifted. Once three nodes each gave up a read after 1.9 s, while their writes took milliseconds.

**Cause.** The deposed leader is a follower, so a third of the nodes move their calls to it. It relays on three connections: renewals, grants, and reads and writes. A packet that is always lost jams
one of them for good, and the calls that it had as leader make such a packet. But a node's pings travel in only two: a heartbeat with the renewals, and a probe with the writes.
Bids, accepts and a follower's questions about reads go with the grants. So a late call drew a ping, the ping came back in a millisecond, and the node concluded that a disk was slow.
After 1.5 s the server refused the call, and the node sent it there again.

A trace of the reads shows all of that. The writes' 3.2 s did not come again. Writes did wait 1.4 s, after a probe had vouched for them while their server still led.

**The fix.** Servers already probe each link with a large packet. A follower that loses those to or from its leader now refuses all but renewals with `NOT_LEADER`, and ends the calls that it has relayed
(`requests/jam.go`). Every node knows what to do with that, whatever its language or age. If the leader is the one that is cut off from a majority, nothing is refused, since it is about to be replaced.

A copy of the audit that repeats only this fault played it 24 times before and 24 times after, half on eight cores and half on two, of a shared machine.

| calls of Go nodes | given up | others that took over 1.3 s | the longest of those |
|---|--:|--:|--:|
| before | 7 | 6 | 1.89 s |
| with the refusal | 0 | 3 | 1.42 s |

With that and [a change to the node](../serving/routing.md#after-an-election), the whole audit passed six runs of six: three with seed 1, and one each with 2, 3 and 4. Three earlier runs were stopped while they were being judged, and have no verdict.

| other ways, none of them built | why not |
|---|---|
| a third lane in the node, with pings of its own | a read crosses two lanes, and in a failover pings would wait behind megabytes of bids, and move them all |
| send any call again by the other session after 600 ms | it doubles a storm, and every call goes on waiting that long |
| the leader gossips the last ticket that it has had in each lane | it would notice in a quarter of the time, but is a second detector for the same fault |

**Wrong guesses.** That the new leader asked for a gap, that the old one kept a narrow window, and that a follower lagged. In the traces no server had set any limit.

**What is left.** The probes take up to 1.1 s from the fault, and calls wait for that.

**Test.** `TestCallsLeaveADeposedLeaderWhoseLaneIsJammed` in `verify/sim/world` failed in 9 of its 16 stories without the fix. The simulator had missed the bug because its links lose a large envelope and pass the next.
