# Where a node's calls go

**A node keeps sessions to two voters that it picks by hashing, sends everything by a follower, and judges both by one rule.** That replaced [the split](topology.md), in which renewals went straight
to the leader, and with it trials, suspicion, soundings, detours and rescue. A leader's loss now holds up no call for much longer than the election. The price is that a follower's loss holds up renewals too, for about 60 ms.

All figures are from a shared machine of 32 cores, on 8 or 16 of them, and each is one run. Times are in ms.

## The problem

- Every node kept a session to the leader. A process here may open 20,000 files, so 20,000 nodes could not connect at all, and each election made the whole fleet shake hands with one server.
- The longest wait of the main job was 550 ms in every run. A trial could put a heartbeat on the dead leader's session alone, and nothing sent it again before the node's next.
- With a ttl of 2 s and every answer 1.1 s late, one node in nine lost its lease. At most two heartbeats could be unanswered, and one that was sent out of turn left just after another. The next then waited for a whole round trip.
- Each bad run had earned a rule of its own, and six places asked whether the servers were short of CPU.

## The least that it could cost

A node needs one session to be served, and a second if a loss is to cost no handshake. So each of five servers has 8,000 sessions of 20,000 nodes, and each of three 13,333. Two servers cannot hold two from each.
A leader's loss costs 100 ms of silence and about 15 of election. A follower's costs the time to notice it, which must be above the usual tail of 20 to 30.
A renewal by a follower takes no more hops than one at the leader, if there are three servers: the relay counts towards the majority that confirms it.

## The options

| name | sessions | renewals | where |
|---|---|---|---|
| split | the leader, and a follower | to the leader | `6f57596e` |
| direct | two homes | to the leader, if it is a home and answers within 5 to 20 ms | "Route a node's calls by one rule for delay, and try renewing straight at the leader", built with `-X tenure/internal/core/holder/routing.Direct=1` |
| **relayed** | two homes | by a follower | |

The three kinds of node ran against the same servers. First a quarter of the main job, with 1,000 nodes and three servers of two cores. The leader loses power, and later a follower. The servers changed between the rows.

| the servers | | median renewal | cores | longest wait: leader lost | follower lost |
|---|---|---|---|---|---|
| pass over their sockets every 3 ms | split | 6.5 | 1.40 | 416, at one or the other | |
| | direct | 7.1 | 1.50 | 182, at one or the other | |
| | relayed | 7.7 | 1.39 | 151, at one or the other | |
| and relay renewals as vectors | direct | 4.6 | 1.24 | 178, at one or the other | |
| | relayed | 5.9 | 1.15 | 165 | 168 |
| and take calls as they come | split | 3.8 | 1.17 | 160 | 332 |
| | direct | 3.5 | 1.16 | 143 | 149 |
| | relayed | 2.7 | 1.17 | 132 | 141 |

In the last three, the longest renewal at the follower's loss was 22, 74 and 62.

`narrow-links.yaml` at a quarter of its size, shortened, on links of 11,250 packets a second. The servers' own packets do not shrink with the fleet, so this is harder than the whole. All passed.

| | median renewal | p99.9 | writes' p99 | longest wait |
|---|---|---|---|---|
| split | 52 | 861 | 554 | 975 |
| direct | 36 | 648 | 696 | 1,213 |
| relayed | 54 | 185 | 431 | 895 |

At its full size, on links of 45,000, relayed passed with a median of 3.1 and a p99.9 of 26. One release waited 1,501 at the leader's loss, while the links dropped packets. That was not traced; nothing else waited over 900.

A lost zone and leader, with 5,000 nodes, 300,000 shards, a ttl of 3 s and five servers of one core. Only relayed kept the renewals' p99.9 under its limit of 500.

| | median renewal | p99.9 | longest wait | longest unled, s | cores |
|---|---|---|---|---|---|
| split | 3.9 | 540 | 823 | 3.80 | 1.79 |
| direct | 5.3 | 515 | 609 | 3.67 | 1.89 |
| relayed | 5.9 | 387 | 487 | 3.52 | 2.00 |

`workloads/machines/new-cluster.yaml` on one machine, with links of 30,000, servers of two cores, 35 MB of state and a shorter timeline. No lease was lost.

| relayed | verdict | median renewal | longest wait | first swap, s |
|---|---|---|---|---|
| while a leaving follower came after the leader; the whole story | void, and 21,800 requests were given up | 188 | given up | 47 |
| since; the whole story | void, as the lab sent 0.1% of its requests late; every figure was within its limit | 170 | 1,561 | 8.0 |
| only the first swap and the leader's loss | void, as the lab sent 0.1% of its requests late | 203 | 1,630 | 8.0 |
| the same, with renewals riding | passes | 19 | 1,591 | 7.8 |

The servers changed too between the first two rows.

## The choice

Relayed. Direct was a millisecond quicker while each server paced its sockets, and lost that when they ceased to. It needs a threshold, and it is a feedback that moves renewals, and with them notices, just when the leader is busy.

With five servers the relay is not a majority with the leader, so a renewal takes one round trip more. That is probably why the median was 2 ms longer.

Two servers can carry a fleet that neither could hold. With 2,048 connections each and 2,500 nodes, the two that were left stayed at about 1,800, and no lease was lost. A node that has given up its second session
waits 0.6 s when its first is lost, as some did in that run.

The rule costs a node 3.1 µs for each renewal, where the old ones cost 2.6. In regions far apart, a node whose homes are both distant now crosses two long links, where it crossed one. That has not been measured.

## What each change gained by itself

| change | |
|---|---|
| homes, with the old rules | 20,000 nodes can connect, and an election makes none dial |
| a hedge is sent as well as the first copy, and never in its place | no heartbeat is left with a dead leader. In the simulator no call of any kind waits 200 ms at its loss |
| a third heartbeat goes a quarter of the ttl after the second | a steady delay of 1.3 s costs no lease of 2 s |
| the wait for a dial ends when three fifths of the lease have passed | with three lossy servers of seven, 4 clusters in 600 lost a lease of 2 s, and then 1 |
| that is judged by the first answers, by whichever session | 0 in 600, as with the old rescue |
| a session that owes any ping is sent no other, and its last answer counts | 7 squeezes in 120 sent over 1.5 times their calm rate, and then none |
| under a gap, a renewal stands for those that other sessions owe too | the last of 120 squeezes no longer lost leases at its election, but lost them 11 s later |
| a starved server that still renews is not hung up for an unanswered write, and second sessions wait longer for slow servers | that squeeze passes. Of 240, one loses leases of 2 s |

## After an election

At full size `lossy-leader.yaml` had a write wait 2,274. A leader that loses one packet in twenty is replaced after one or two seconds. It then relays all the writes that it had, by the same link.
Traces of the nodes showed why they left them there. The old leader had answered their probes, which went on vouching for those writes. And its slowness was in every estimate, so nothing was late for another second.

Now a session's calls are judged afresh when its server tells of a new term. These runs had 2,000 nodes, 14,000 writes a second, servers of one core, and three such leaders each.

| | longest wait | |
|---|---|---|
| before | 1,891 | the slowest writes ended 1.3 s after the election |
| no ping vouches beyond its term, and the estimate for work starts again | 1,855 | that leader had stayed for 2.1 s. Nineteen in twenty of the slow calls ended within 0.3 s of the election |
| and the estimate for probes starts again, and no answer that waited for the election counts | 1,538, 1,145 | |

The first two rows ran with tracing, and how long such a leader stays varies about as much as the rows differ. The last row replaced a clause that kept an election's length out of hedging alone.
The wait is still counted in the node's own estimate for renewals, since that spreads a fleet's dials after a slow election.

## Wrong guesses

- **That each class of call should be hedged by its own age.** On paper it is the simplest rule. But a storm or a slow disk makes every write and bid late, by both sessions, and each would be sent twice just when the leader is busiest.
  A node that writes once a second needs four to learn the new delay. So only pings are hedged, and other calls move once the other session has answered one. That was reasoned, and not built.
- **That the least delay would keep a fleet off a full link.** Relayed calls wait in the same queue as direct ones, so the leader always looks quicker. It has to come last, and be used only when the follower is beaten.
- **That a follower which is leaving is worse than the leader.** While all three servers were being replaced, every node that had a session to the leader then used it.
- **That a session which is stuck with writes should lose its heartbeats too.** It then looked dead, and was hung up and dialed again every few seconds.
- **That rescue was redundant,** since every test passed without it. Its reason remains, as one term of the wait for a dial.
- **That a relay loses no calls.** The leader dropped one that a later one had overtaken. Once bids were relayed, the simulator passed over the furthest replica in 2 seeds of 1,000. The leader now remembers the latest gaps among a relay's tickets.

## What is left

- A relayed call that is lost between the servers, while later ones pass, waits 1.5 s. The node's pings find nothing wrong.
- Calls still wait for as long as a leader that loses a few packets stays, which can be 2 s.
