# Simulating servers that are short of CPU

## The problem

On 254aa6c real servers that lost most of their CPU for 15 s lost tens of thousands of healthy leases, and some stayed collapsed after the CPU came back. The simulator had
passed 100,000 seeds on that code. It could not have seen the fault: its servers did any amount of work in no time, and it had two to four nodes. Its "throttled" servers were
frozen in slices, and did all that had gathered in the first instant of the next. A real run shows the fault, but takes over a minute of a large machine, and does not replay.

## The options

| | | |
|---|---|---|
| a queueing model beside the code | quick | It would test our idea of the design. The loop that sustained the collapse ran through the real relay, routing and retries, and nobody had thought of it. Not built |
| limited CPU in every seed of the ordinary search | one search | A few nodes cannot overload anything, and its limits of 2 s would have had to be loosened for all. Not built |
| the whole fleet of 4,000 | nothing to scale | The time goes with the number of calls, so a seed would take minutes. `--nodes` allows it |
| **a hundred nodes that each cost forty times as much** | about 3 s a seed | chosen |

The price of scaling is that every count which a server keeps for the whole fleet must be divided too, and that one node's burst weighs as much as forty nodes' together. The second errs
on the harsh side.

A server's threads share its cores evenly, as under a scheduler. One queue for all of its work would have been simpler, but it would have decided the very thing in question, which is
what waits behind what.

## Does it show the real fault?

The costs were set once, from a profile in which sessions take 40 to 45% of the CPU and Pebble 20%, and were not tuned afterwards. The first run collapsed. These are `squeeze.yaml`
on the flow control of 254aa6c, with the simulated counts scaled up:

| | real, on one machine | simulated, 100 nodes | simulated, 500 nodes |
|---|---|---|---|
| leases lost or lapsed, by name | 22,139 to 79,591 | 128,280 | 135,760 |
| the same, by heartbeats | none, but writes waited too long | none, but writes waited 10 s | not run |
| renewals and heartbeats that succeed in a second of the squeeze, by name, of 48,000 | | 680 to 13,880 | 984 to 9,344 |
| most messages from nodes in a second, of 70,000 in calm | | 290,800 | 303,992 |
| most relayed calls and replies waiting | | 241,040, after growing for all of the squeeze | 353,424 |
| calm, after the CPU returns | | in 5 s | not within 8 s |

A lease can lapse twice, so the counts can exceed the 120,000 shards. The simulator is harsher than the real machine, and five times as many nodes change little. It has the same
mechanism: the relay grows without bound, the leader serves calls that were given up long before, and nodes send more as they are answered less. The worst second for messages is the
one after the CPU returns.

The first hundred seeds on that code:

| rule broken | of 50 by name | of 50 by heartbeats |
|---|---|---|
| the work that waits is bounded | 29 | 2 |
| slowness adds no load | 22 | 4 |
| no healthy lease is lost | 22 | 4 |
| no write waits unseen | 30 | 23 |
| calm returns | 18 | 1 |
| any | 33 | 25 |

## What it found in merged renewals and credit

The first hundred seeds on the first version of credit broke no rule about the work that waits or the load that nodes send. Three lost leases, 38 left a write waiting for over 2 s, and 41 were not calm.

| how it showed | cause | what was done |
|---|---|---|
| a write waited 1.5 s, even before the squeeze | The simulator's own fault. Its jitter let one envelope overtake another in a lane, which TCP cannot, and the leader rightly dropped the older tickets | the latency is constant |
| a write that may be shed ended after 2 to 3 s | A server's limit of 1.5 s does not run while the call is in a socket, or its answer in an outbox | the client ends it at 2 s, in doubt |
| a node lost its leases 6 s after the CPU had returned | Its only session had once taken 4.7 s to answer, so the next probe was 10 s away, and renewals waited for the same instant | probes have an instant of their own |
| a node's shards were unled for a ttl after all else was calm | It had said that its answers came late, and the overloaded leader revoked its leases just as they would have resumed | no node counts as late while the leader limits credit |
| 27,000 handshakes were waiting, and calm took 5 s | Nodes give a dial up after 8 s and dial again, and the server shook hands with each that had gone | it looks first whether the caller has hung up |
| no renewal succeeded for seconds, at a leader with the CPU for ten heartbeats in a ttl | Reads and writes had half of each turn. The renewals' queue stood at 1.5 s, so each expired as its turn came, and its node sent another | metadata gets next to nothing while renewals are left waiting |

The last was measured on the first 30 seeds that squeeze a majority with its leader down to between 6 and 20 heartbeats in a ttl:

| a turn takes | seeds that break a rule | lapses for each lease, summed over the seeds |
|---|---|---|
| 2,048 renewals, and as much metadata | 21 | 25.1 |
| 512, and as much | 20 | 16.3 |
| 2,048, and 256 of metadata while renewals are left | 19 | 9.4 |
| **2,048, and 32** | 12 | 8.6 |
| 512, and 32 | 12 | 5.4 |

The last row would change turns under an ordinary load too, and has not been tried on real servers. Three more ideas were tried and left out. Resting between handshakes while credit is limited helped
two seeds a little and saved neither. Never letting a direct renewal expire in the inbox saved none of five. Holding the window shut while no write ends made no difference to 24 seeds.

## What is still missed

Of the first 200 seeds, 16 broke a rule after those changes.

- **Fourteen lose leases, all with the CPU for 10 to 12 heartbeats in a ttl.** None does with 19 or more, and the aim is 6. The loop is one thread, and gets at most one core's share. In the first
  second nodes send 35,000 calls before they hear of any credit, and most of them dial. Turns then take so long that followers may take the leader for silent, and each election costs seconds.
- **Two followed the election of a follower that had been starved to a fiftieth.** For 2 s after the CPU returned it answered renewals and no write, probably because its store was behind. It was then deposed for
  getting nothing done. In one, nodes sent 1.54 times their calm rate for a second, and in the other calm came 2 s late.

So the search holds leases to six heartbeats unless it is given `--reached`, which holds them to twenty. CI ran that for a time.

A review found two things more. On later code 7 of the first 100 seeds lose leases, and one of them, seed 25, has the CPU for 19 heartbeats. And the constant latency hides a miss. With
100 to 400 µs again, and each lane kept in order, seeds 35 and 64 of the first 80 break the bound on the work that waits, with 35 and 37 calls for each node where 32 are allowed.
With constant latency none of the 80 does. In seed 35 most of those calls are relayed ones, in a second without a leader.

The window had begun at 512, where it holds back only the busiest node, and needed four slow intervals to reach the rest. And a new leader began with none. The latency varies again. Of the first 120 seeds, held to six heartbeats:

| first window | a new leader's | too much waits | leases are lost | calm is late |
|---|---|--:|--:|--:|
| 512 | none | 2 | 5 | 0 |
| 32 | none | 0 | 5 | 1 |
| **32** | **its predecessor's** | 0 | 4 | 1 |

First windows of 64 and 128 each left one of the two. The late one, seed 88, has an election just after its squeeze. The price is that the busiest node is held back harder by a brief queue.

A write that may not be shed is not timed during the squeeze. If its node has no session that answers, it waits as it would in an outage, and that was seen to last 10 s.

## A second attempt

The figures from here to the next section but one are of [the unreleased branch](../code/unreleased-work.md), from which these rules were taken.

Of the 71 seeds among the first 300 that afford 6 to 19 heartbeats, 22 failed. Following single nodes showed six mechanisms.

| mechanism | what was done |
|---|---|
| A turn of 2,048 renewals took 0.8 s, and a renewal needs two | a turn takes 512 |
| The gap took nine intervals to reach its most, and a starved server has few | it starts from a multiple of the lag |
| Relayed calls stood in the inbox at just the age at which they are refused, and refusing cost as much as serving | they are dropped unread after a second |
| A suspected session took a renewal only when it owed nothing, so a starved write kept renewals back for 3 s | it waits only for another renewal |
| Replies that had waited in the inbox revived a dead leader, which was waited for again | only gossip revives a server |
| Ten thousand handshakes were waiting when the CPU returned | a node that is answered again abandons its dials |

Of the first 120 seeds, 8 failed just before these, and 3 after: 47, 61 and 98. In each the leader is lost while servers afford ten heartbeats. In 61 the election alone takes 1.3 s, since each of its steps waits for a starved loop,
and a lease of 4 s that is renewed by name has less than that in hand. Seeds beyond 120 fail more often: 123, 127, 173 and 190 did in the last run that had them.

The margin is thin. Three shapes of the gap's first step failed 2, 5 and 3 of the 120, and one of those failed seed 26, which CI runs, by holding 32 calls for each node. We kept the one that is continuous.

On real servers, one void run of `squeeze.yaml` with most of these changes lost no lease. `follower-lost.yaml` on a crowded machine had a median renewal of 87 to 115 ms in four runs with them, or with the
first of them, and 80 ms in one run without. So they may cost something at a server that is only just too slow; we have not measured that on a quiet one.

These were tried and left out:

- **Letting a renewal keep its place for up to 8 s while credit is limited.** It helped as much as dropping does, but breaks the promise of an answer in 2 s.
- **Holding a node's writes while its renewal is late, or while its session is on trial.** Each saved some leases, and no seed.
- **Not dialing while a server is starved; resting between handshakes; a first window of one.** None made a difference that we could tell from chance.

## What the gap costs a failover

Starting the gap from four times the lag broke `fast-failover.yaml`. When a zone and the leader are lost, the new leader lags by tens of milliseconds for a moment. That became a gap of up to half a second, and every write waited for it.
In a shortened run, three times in turn, the longest write took 0.25 to 0.44 s before the change. After it one run took 0.91 s, and two had writes refused.

| the gap starts from | longest wait in a shortened run, ms | CI's 40 squeezes |
|---|---|---|
| 20 ms, as before | 308, 312, 333 | one fails |
| the lag | 380, 409, 360 | one fails |
| four times the lag beyond 110 ms | 653, 293, 281 | one fails |
| **twice the lag** | 681, 513, 473 in the whole workload | pass; 4 of 120 fail |
| four times the lag | 525, 496, 660 in the whole workload | pass; 3 of 120 fail |

We kept twice, since a lease matters more than a write's wait. The whole workload does not show that it is any better than four times, and it still fails. **This is tuning, and the mechanism is wrong:** one number serves a
server that is starved for a long time and one that is busy for a moment, and a single interval cannot tell them apart. The gap should start high only at a server that knows itself to be short of CPU.

## In the lab

A thinned record used to drop the quick successes of requests that may be shed, since they are not timed. So with `--sample` the writes served under overload, the very figure to be
plotted, would have been a small part of the truth. They are now folded like the rest, and still not timed.

With renewals by heartbeats the lab counts one heartbeat in each interval as a renewal of every lease, and all nodes' fall in the same second. Steps of 5 s therefore made a flat line
jump between 1,500 and 4,300 a second in a small trial. Each step is now measured for two whole intervals.

## A planted bug that forty squeezes missed

`no-window`, in which a node ignores its credit's window, broke a rule only in a rare squeeze, and every change to the core draws those afresh. At `ff1a1f1` the first was the 83rd, so the forty that CI runs on the real code would not notice it.
For a while its hunt was allowed 200. The search now has a rule for it, "a node keeps to its window", and the hunt has forty again. The rule judges writes, whose request ids show from outside when each began. Reads pass the same gate, and the story `credit` covers both.

## The first second of a squeeze

Squeeze 36 had nodes send 1.41 times their calm rate at `6f57596e`, and 1.52 after changes elsewhere had drawn it afresh. The limit is 1.5. Until a session's average round trip has risen, each late answer starts a trial.

| change | squeeze 36 | squeezes 1 to 12, mean; worst |
|---|---|---|
| none | 1.52 | 1.18; 1.43 |
| a session's gap added to its trial, or no early probes under a gap | 1.52; no server had asked for a gap | |
| a trial is lost by the slow session's own patience | 1.45 | 1.19; 1.45 |
| the average rises by a quarter of each difference, and falls by an eighth (chosen) | 1.39 | 1.16; 1.44 |

The gain over all squeezes is within their noise, so the margin under that limit is still thin.
