# When to give up on a server

A leader that loses power closes no connection. A node has to notice by itself, well inside an election of 200-300 ms,
and must not double the load each time that the leader is merely busy.

The runs below are 4,000 nodes in one process against three real servers, on a 32-core VM that was busy with other work.
They sent 40,000 single renewals, 8,000 heartbeats and 20,000 writes a second. Each is one run, so trust only large differences.

## Silence, not age

The usual hedge resends any request that is older than some limit. Under overload every request is, so overload doubles
itself. A node instead watches its stream: it turns to the standby when it is owed answers and *nothing at all* has come
for 100-150 ms, plus two round trips. In steady running that sent 214 extra copies in 409,536 calls.

We thought that was enough. But when the fleet stood for 120,000 shards at once, streams did fall silent, and 178,733 calls
were sent as 276,794 copies. Now the two sessions first race for a heartbeat, which waits for no disk, and only heartbeats
and renewals go to a session that has not yet answered. A leader that was only slow wins the race. The same start then took
238,322 copies for 221,867 calls, the extra heartbeats among them. It was no faster (3.7 s against 2.7 s, with the machine
much busier); the gain shown is only in copies. The price is one round trip for writes after a real failure.

## The standby is silent too, and that is normal

A follower holds calls through an election. If it is judged as impatiently as the leader was, the whole fleet dials the third
server in the middle of the election. With 400 nodes and make-believe servers (`TestLosingTheLeaderCausesNoStormOfHandshakes`),
handshakes in each half second after the loss:

| | handshakes |
|---|---|
| the standby gets the same patience | 400, 0, 0, ... |
| it gets 550 ms more, but a new standby is dialed at once | 400, 0, 0, ... |
| it gets 550 ms more, and other dials wait 0.5-4.5 s | 0, 17, 51, 55, 54, 52, 49, 40, 45, 30, 7 |

If the standby really is dead as well, a third server has the call after 0.76 s (`testdata/hedging`). To make that rare, an
idle session is tried with one read about every 5 s.

## A wrong guess that cost half a second

With the leader frozen, elections took about 220 ms, and yet the slowest 0.1% of renewals waited 670-760 ms, six times out of
six. The slow ones had all been sent again only after 550-750 ms, and then answered at once.

We had assumed that a node leaves a dead leader because of its silence. But a node whose standby *wins* the election hears of
that first, if it had nothing open until just then, and moves over as it would after a planned handover. The renewal that it
had just sent stayed with the dead leader, whose session was now a standby and got a standby's patience. Every change of
session now takes the open calls along.

Repeated at a quarter of the size (1,000 nodes; the machine had no room for more), the longest wait in three freezes was
235-241 ms, with elections of 210-220 ms.

## When the cluster is drowning

One full-size run met a machine with a load average of 80-110 on its 32 cores. The servers went through more than fifty terms,
and never recovered while we watched. The client did not cause that, but it fed it: 2.5 copies of each call, and some 6,000 new
connections every 6-8 s, because sessions that were silent for 2.5 s were hung up.

Two changes followed. When no session is healthy, a node keeps one call open and holds back the rest: with 30 leases and no
quorum, it sent 165 calls in 5 s before, and now at most 15. And the silence after which it hangs up grows with the round trips
that it has measured, to 7.3 s. That run has not been repeated, so whether this is enough is not known.

## A standby that is already dead

On real machines a follower lost power, and the leader five seconds later. The election took 0.3 s, but renewals waited 1.4. The likely reason: an idle session is tried only every five
seconds, so many nodes turned to a standby that was dead, gave it the 0.7 s that an election deserves, and only then dialed.

Trying standbys more often would cost every server all the time, for a rare event. But the servers know within half a second that one of them is silent. Now they say so
in their view, and a node tries its session to that server at once. It is only a hint: a server that is itself cut off would name all the others, and costs a node one probe for each.
In the scripted story the dead standby is replaced after 3.1 s, where it took 7.6.

The race and the standby later became the trial and the follower of [One way to the leader](topology.md).

## A budget for copies

In [the collapse of a cold start](../leases/pacing.md) copies were only 8% of all calls, but in its worst second there were two for every three new calls. Nothing bounded them.

The usual budget lets retries be a fixed share of successes. On paper that fails here: a failover must move every open call at once, writes are sent in order, and a copy
that waits for the budget holds up the very calls that would earn it. So a copy that gets its call's final answer is given back. The budget is then a window of 16 copies, or more for a busy node,
and only those that were refused, lost or needless use it up. Heartbeats are exempt, and so is a call that was refused as overloaded, which has [its own backpressure](overload.md).

With 200 writes open at a leader that answers every one with `OUTCOME_UNKNOWN`, a node sends fewer than 30 more copies in five seconds. When the leader dies, it moves all 200 without a pause (`budget_test.go`).

## Three ways to wait for the dead

With leases of 2 s on real machines, three stories failed, each for a few dozen or hundred nodes of 4,000 (runs 45, 47 and 50 of [the unreleased work](../code/unreleased-work.md)). In each the cluster had a leader
again within 0.3 s. The record has the time at which the copy that was answered had been sent, and for the slow nodes that was always the moment when some timer gave up on a dead server. That named the timer.

| what we saw | why | now |
|---|---|---|
| All servers were replaced, and the old ones lost power at once. 162 heartbeats waited up to 3.7 s, while later ones of the same nodes were answered | A trial had put them on an old server alone. Then it was removed, and only a member's session is ever suspected | what a removed server owes is sent again at once |
| The followers had 40% of their CPU, and the leader was lost. 37 nodes lost 1,587 leases | They had suspected their follower for being slower than the leader. The dead leader's session was merely of an older term, which ranks higher, and the follower's slowness lengthened its allowance | news of a term acquits the session that brings it. It used only to bring a probe, which a busy leader answers late or refuses |
| Three of seven servers froze while a change was joint. Renewals waited 2 s, and 1,558 leases were lost | A quarter of the nodes had both sessions frozen, and waited 0.8 s as for an election. A fifth of those then dialed the third. Its kernel accepted, so it was given [a second to itself](rediscovery.md) | a node that suspects two sessions shakes hands with two servers at once |

We had blamed the third on the joint configuration. It has nothing to do with it: with make-believe servers and no change in flight the slowest node took 2.15 s, and now takes under 1.4.
Shortening the second for everybody would have been simpler, but it is what keeps a cold fleet from shaking hands with every server. With three servers the new rule changes nothing, since only one is left to dial.

Each story passed in its one run since. The third has little to spare: a renewal waited 1.59 s, and a lease of 2 s survives 1.6 s at the least.
