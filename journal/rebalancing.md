# Even out by chains of moves

## The problem

A lease stays with its holder, so a node that has been dead or drained holds nothing when it comes back. In the lab, after a third of 4,000 nodes had been stopped and started
again, nodes held from 0 to 2,144 leases, where the mean is 30. A priority counted only at a vacancy, so a preferred node never got its shards back either.

## What is fair

The mean cannot be the target: with a placement skew of 0.6 some nodes have only 18 replicas. A share in proportion to a node's replicas can be reached, but gives the node with 5,000 of
them fifty times the usual load, which is the opposite of what is wanted. So a fair share is a node's load in the most even spread that exists. That is a known problem, the optimal
semi-matching. The lab works the shares out by another method, which divides shards into fractions, so the planner does not mark its own work.

## The planners

Each ran on a model of 4,000 nodes and 120,000 shards with three replicas, in which a third of the nodes held only what nobody else could. Replicas were drawn with a Zipf skew, or were three
neighbours on a ring. A cell has the moves, and then the nodes that were left more than a tenth from their fair shares. The code is `rivals_test.go` at `23f3428`.

| planner | skew 0.2 | skew 0.6 | skew 1 | ring |
|---|---|---|---|---|
| none | 0; 3,589 off | 0; 3,499 off | 0; 3,776 off | 0; 3,146 off |
| back to the first replica, as in Kafka's preferred leader | 35,812; 2,599 off | 36,557; 3,613 off | 41,694; 3,939 off | 35,800; 2,195 off |
| single moves, to any candidate that has two fewer | 50,437; none off | 71,879; none off | 76,323; 4 off | 57,095; 94 off |
| **chains, from the heaviest node** | 36,078; none off | 55,267; none off | 75,568; none off | 75,329; none off |
| chains twice: once for the shares, and again from surplus to deficit | 36,078; none off | 55,278; none off | 75,540; none off | 75,309; none off |
| the leases that are above their nodes' shares, which no planner can go below | 35,962 | 47,438 | 51,762 | 39,799 |

Going back to the first replica is only as even as the placement. Single moves did better than I expected where replicas are scattered, and are ten to forty times cheaper to plan. But they make up to 40%
more failovers, and on a ring they stop at a slope of one lease for each neighbour, with loads from 25 to 35. Chains are exact, so they also give the fair shares, and a spread that they leave alone is
provably the best. On the ring that exactness costs a third more moves.

I guessed that the gap to the last row came from filling a node that then had to shed. Planning twice was meant to close it, and so was preferring shards that the plan had moved already
(55,134 moves at a skew of 0.6; not committed). Neither did. Most of the gap seems to be real: a heavy node's shards are often shared only with nodes that are full. I did not compute the true minimum.

## Keeping out of the leader's way

The core has no goroutines, so a survey is a list of stages that each do a slice in a tick. `BenchmarkSurvey` has the cost. It takes the least time of each tick over ten surveys, since its machine was crowded.

| skew | ticks | median tick | longest tick |
|---|---|---|---|
| 0.2 | 172 | 0.06 ms | 1.6 ms |
| 0.6 | 578 | 0.39 ms | 1.6 ms |
| 1 | 275 | 0.24 ms | 1.3 ms |

At first a search sampled 64 of a node's shards, in slices half as large. That took 1,742 ticks at a skew of 0.6, which was 20 s on a leader whose turns were long. Sampling 16 costs 0.6% more moves.

## Has the target caught up?

Positions have no unit, and those of a busy shard are never equal, so there is no threshold to set. The target is asked after the others, and must have passed where they were. That bounds its lag in time.

It says nothing of the holder's last writes. `tenure lease move` logs a successor, who is invited with no canvass, and reusing that was the obvious way. But there a person has chosen the node. Here a replica
that lacked the last writes could be promoted with nobody watching. So the vacancy is canvassed, and the target wins only among equals. That costs a round trip while the shard is unled. It also needs no entry in the
log for each move, and leaves nothing for a new leader to call off.

That was not enough. A request to yield cannot be taken back, so the release may come after an election, or after the 30 s for which a move is followed. The old rule then applied, by which a node that
has just released comes last, and a replica that was behind got the shard. To drop that rule would give a shard straight back to a holder that wants to be rid of it, and to log each move is what we had avoided.
Only the holder always knows why it releases, so its release now says `yielded`. A client that leaves that out has the old rule.

`tenure hold` declined every canvass while it led, and for a second after any release. So its primary could neither set the mark nor take a shard back. It now does both.

## It oscillated

A test runs small random fleets in the automatic mode, with one node that lags, declines or will not yield, and requires that nothing moves in the second ten minutes. The first design failed 7 of its 40 seeds,
all with the holder that would not yield. Chains go from their far end, so that a failed target undoes nothing. But when the *head* failed, the rest had been moved, and the next plan moved it back.

My first cure was to leave a failed shard out of all later plans, and retry it only as a single move that does no harm. That bounds the rounds, and I kept it, but 54 of 400 seeds still failed. The other cause was that
a new round was planned while moves were under way, and took them for made. A move that hung for 30 s made its target look full, and shards were moved off it. A round now ends before the next is planned, and all 400 pass.

The price was that one holder which ignored its requests stopped all rebalancing for 30 s, each time that it was retried. The audit saw an operator's request wait for 22 s. So a round now waits only 5 s for a holder, and the
next is planned beside that move. Taking every such move for made brought the oscillation back, in 6 of 40 seeds, since each retry fails again. Taking none for made would have a holder that is merely slow asked for other shards as well.
So a first attempt is taken for made, which can mislead only once for each lease, and a retry is not. Of the 400 seeds, the 100 with a holder that will not yield were run again, and pass.

## On real processes

`workloads/fleet/rebalance.yaml` has 4,000 nodes and 120,000 shards at a skew of 0.6, under the usual load. A third of the nodes are stopped and started again, and then rebalancing runs at 1,000 moves a second.
Nodes then hold from 0 to about 2,145 leases. The fair shares are from 18 to 30, so a node with 18 replicas stays 40% from the plain mean whatever is done.

The servers and the whole fleet shared ten or twelve cores of a machine that was busy with other work, and the median renewal took about 0.1 s. No run lost a lease.

| run | furthest from a fair share (10%) | loads | took | longest unled (0.5 s) | verdict |
|---|---|---|---|---|---|
| the first design | not finished in 80 s | 15 to 1,600 | | 0.57 s | fail |
| more moves at once for a heavy node; 50 MB of state | not finished in 80 s | 18 to 698 | | 0.68 s, before any move had begun | fail |
| and a quicker survey, `b7c07cf` | 6.5% | 18 to 32 | 75 s | 0.54 s | **fail** |
| the same on twelve cores | 4.0% | 18 to 31 | 73 s | 0.68 s | **fail** |

The first let a node take part in only four moves at once, so the heaviest shed about ten leases a second. The second spent 20 s on its survey.

**So the loads came out even, and the limit of 0.5 s has not been met at this size.** In each of the last two runs, at most 50 of 54,000 changes of holder took longer than that, and the median took 0.15 to 0.16 s. A move is
three round trips: the release, the canvass and the accept. The slowest moves came together, in seconds when the slowest renewals took 0.3 to 0.5 s, and all three of their trips were slow. Renewals took up to 0.1 to 0.2 s
before and after the moves as well, so the cores were nearly full already, and rebalancing added to that. One later run, on 32 cores that ran nothing else, passed: 3.4% from the shares, and 0.16 s unled at most. That is an easier test, and does not undo these. Without the canvass the limit might have been met, but I kept it.

At a tenth of the size (400 nodes, on two cores, one run) the 1,000 moves a second took 6 s, the furthest node was 6.7% from its share, and the longest unled was 0.085 s. In another such run the leader was killed, and then 20 nodes lost power,
both in the middle of rebalancing. It ended 7.7% from the shares, with no lease lost.
