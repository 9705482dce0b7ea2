# Even out by chains of moves

## The problem

A lease stays with its holder, so a node that has been dead or drained holds nothing when it comes back. One rolling restart of twelve nodes turned 50 leases each into 0 to 83. In the lab,
after a third of 4,000 nodes had been stopped and started again, nodes held from 0 to 2,141 leases, where the mean is 30. A priority counted only at a vacancy, so a preferred node never got its shards back either.

This is a second writing of the unreleased package at `4ef5ed0`. Its journal has the comparisons that are summed up in the next two sections, and they were not run again.

## What is fair, and how it is planned

The mean cannot be the target, since some nodes have fewer replicas than that. So a node's share is its load in the most even spread that exists, which is the optimal semi-matching. The lab works the shares
out by another method, which divides shards into fractions, so the planner does not mark its own work.

| planner, for 4,000 nodes and 120,000 shards | moves at a skew of 0.6 | nodes left over a tenth off | the same on a ring |
|---|--:|--:|--:|
| back to the first replica | 36,557 | 3,613 | 2,195 |
| single moves, to any candidate that has two fewer | 71,879 | 0 | 94 |
| **chains, from the heaviest node** | 55,267 | 0 | 0 |
| the least that any planner could make | 47,438 | | |

## Why it comes to rest

The first design oscillated twice. When the head of a chain failed, the rest had been moved, and the next plan moved it back. And a round that was planned while moves were under way took them for made.
So a shard whose move failed is left out of chains, and is retried only as a single move that helps by itself; a round ends before the next is planned; and only a first attempt that is overdue is taken for made.
`TestItComesToRest` runs random fleets with a node that lags, declines or will not yield, and requires that nothing moves in the second ten minutes.

## What changed in this writing

| before | now | why |
|---|---|---|
| Nine stages and two levellings, the second to find the shares as if no move had failed | Five stages and one levelling. A failed move that is still needed is reported as *stuck* | The second served only the report and the retries. Each pass over 2 million shards takes 2.5 s of ticks |
| One array for all shards | Blocks of 4,096 | It would be 64 MB at 2 million shards, allocated in one turn of the leader's loop |
| The others were asked, and then the target | All are asked at once, and the target again only if it is behind | One phase and one round trip fewer. The bound on the lag is the same to within the time between two answers |
| Its own notices, beside the Chooser's | The Chooser's | They share messages and pacing, and a move counts among the [open handovers](handovers.md) |
| A release said `yielded`, so that its holder did not come last | Nothing | The furthest candidate now wins even if it has just released |
| A patrol remembered how long each node had been live | The table's own record of returns | |
| 100 moves a second by default | A sixtieth of the leases, from 100 to 4,000 | A third of 120,000 took six minutes or more |

A preferred zone is the low bit of a candidate's rank, below its priority. It does not bear on failovers, whose rule is kept as small as it can be.

A target whose promotion fails was not provided for. Its move succeeds, it releases, and the next survey plans the move again. My first test of that made 327,000 releases in an hour, for another reason:
I had excused every release of a shard that was being moved, the target's too. Only the token that was asked for is excused now. A node that has lately failed with a shard is not moved to, and the count of
a shard's failed moves outlasts a success, so such a target is tried about once in 43 minutes.

## A host that flaps

A host that froze for 4 s in every 20 was refilled 3 s after each return, and took 28 to 30 of 120 shards down five times in five. The rests were by shard, so other shards were chosen.

A node is now on probation once it has been refilled after a return and has had to return again. The probation is twice its own period, so no backoff has to be tuned, and one that flaps steadily never ends it.
A longer wait after every return would have slowed the usual case, of one restart. To count returns alone would have punished a node that stumbles twice as it starts, before it holds anything.
The price is that two rolling restarts within ten minutes delay `--auto` for up to twenty. The record is the leader's alone, so each election costs one more refill.

## Figures

All came from a machine that was shared with other work. The first table is `BenchmarkSurvey` and `BenchmarkRun`, after a third of the nodes have been away. A tick comes every 5 ms.

| nodes, shards, skew | moves | ticks of a survey | median tick | longest tick | simulated time of a run |
|---|--:|--:|--:|--:|--:|
| 4,000, 120,000, 0.2 | 36,370 | 110 | 0.6 ms | 4.7 ms | |
| 4,000, 120,000, 0.6 | 57,141 | 516 | 0.8 ms | 2.1 ms | |
| 20,000, 2 million, 0.2 | 595,965 | 1,746 | 0.6 ms | 6.4 ms | 164 s |
| 600, 2 million, 0 (0.2 for the run) | 593,461 | 1,726 | 0.4 ms | 4.7 ms | 164 s |

The longest tick is the least of only two surveys. The floor for a run is its moves over the rate, 149 s, and the rest is planning. The simulated nodes answer at once and the log costs nothing, so those times show
only that the plan and the pacing allow the target of five minutes.

`workloads/fleet/rebalance.yaml` ran once on eight cores, with all 4,000 nodes and 120,000 shards but a tenth of its writes and 30 MB of state. Loads of 0 to 2,141 became 18 to 32 in 29 s,
at most 6.5% from the shares. No shard was unled for over 0.16 s, and no lease was lost. The lab called the run void, since it sent 0.13% of its requests late, where it allows 0.1%.
