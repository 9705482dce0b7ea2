# leader-stays-behind: a slow leader never finished a zone's failover

**Fixed in part.** It was seen [on 27 machines](../runs/thousand-machines.md#the-lost-zone), where two runs of six still had shards unled after 27 s.

## How it was reproduced

A scratch build made the leader sleep after each turn of its loop, for five times the CPU that the turn had taken. It printed the leader's queues twice a second.
The workload was `bench/lost-zone.yaml` at half its size, with quorums, on six cores. That is like the full size on a processor three times as slow, except that each turn is twice as long.
The leader then stayed in office and lost no lease, but 235,000 shards of 335,000 were still vacant when the run ended, and reads waited without bound.

A quarter of the size, slowed eleven times, failed in another way. Its turns were so long that leaders were deposed in a row, which the real machines had not shown. So keep the factor small.

## Four causes

A shard that is canvassed by name costs ten times as much as one that is [auctioned](../leases/auctions.md). Each of the first two causes moved shards to the dear way just when the leader had least time.

1. **The leader stopped suspecting.** It suspects no holder while entries wait 250 ms to be applied, since the silence may be its own lateness. Planning the first auctions made the turns that long, and the expiries kept them so.
   The other dead nodes' leases then ran out with no suspicion, and only a suspected holder's shards can be auctioned. That was 11% of the zone in one run, and 66% in another.
2. **The zone's return ended the auctions that were left.** Any change to a candidate's standing did that. A node that has registered and not yet confirmed is not live, and a shard with such a candidate was canvassed by name.
3. **Repeats fed themselves.** Bids waited in the inbox for a second, so their notices were repeated after 0.4 s. A tick could go over 8,192 canvasses, which took 30 ms, and a third of the loop. That left less time for the bids.
4. **Applying had a tenth of the loop.** A flush applied a thousand shards, by a price that was set when a grant cost four times as much. Entries waited 4 s to be applied, so every call timed out, and its copies took the rest of the loop.

## The cure, and what each part gained

These are single runs, on cores of a crowded machine. The zone came back after 12 s in the first three, and after 9 s in the others. The first two counted a turn by the clock, and slowed it five times. The load stopped 22 s after the fault.

| change | shards that went by name | all led after |
|---|--:|--:|
| none | 235,000 | never; grants stood still |
| a silent node that loses all its leases is suspected first, however slow the log is | 150 | not within 26 s; grants went on at 20,000 a second |
| a shard that was not planned in time gets its auction with no vacancy, and rosters wait for the last expiries | 48,000, at the zone's return | not within 25 s |
| a flush applies three times as much | 39,000, likewise | not within 29 s; 2,000 grants a second by name |
| four times as much, and a repeated canvass is charged sixteen times as much | 124,000, likewise | 29.5 s; 27,000 grants a second by name, once the load had stopped |
| an open auction with a quorum outlasts the return of a node that it did not ask | 130 | 14.2 s |

The first change alone took the quarter size, slowed six times, from 10.0 to 8.9 s. The larger flush alone, with the zone back after 12 s, took the half size from over 25 s to 14.5 s, in a run that was void.
Of 240 simulated squeezes, the same three failed before and after.

**What it costs.** A flush that applies a storm takes about 6 ms, where it took 1.5. A holder that comes back in the middle of its shard's auction is not asked, so it does not win by writes that were never confirmed.

**What is left.** [On the 27 machines](../runs/lost-zone-again.md), four runs of the mended build lost no lease, and seemed to gain 1.5 to 2 s. The fifth had a leader with nearly half of its CPU stolen, and collapsed when the zone came back.
That was a different failure: heartbeats were late, on full links and on their way to the loop, and healthy leases lapsed. Slowing the loop alone did not show it, and it has no test.
On 32 quiet cores the changes [gained nothing that we can show](../runs/against-format-9.md#the-large-fleet).

Writes are still given up while such a leader is behind. A shard with no quorum is still canvassed by name if its last holder comes back before the grant.

## Wrong guesses, and what was not tried

- We had supposed that the work went on calls that were given up and sent again. That is the fourth cause, and only the last to set in.
- We had meant to begin planning at the first missed heartbeat. It would use the idle second before the suspicions, but would not have ended either fall into canvasses. It was not built.
- To leave calls in the inbox while entries wait would let copies die unread. But first offers would die too, and a roster that is repeated twice goes by name.

**Tests.** `TestAMassExpiryIsPacedByTheLog` and `TestAMassExpiryLastsUntilItsCommandsAreApplied` in `internal/core/registry`.
`TestAHolderThatComesBackDoesNotHaveAnAuctionWithAQuorumBeginAgain` and `TestAShardWithAQuorumIsAuctionedBesideAMemberThatHasYetToConfirm` in `internal/core/placement`. The two prices have no test.

## Repeated on one machine

A model tester showed the collapse on eight cores, as zone-returns-to-a-starved-leader. It has no test yet.

Run `workloads/machines/lost-zone.yaml` at an eighth of its size: five servers of one core, 2,500 nodes and 300,000 shards, with TLS and quorums. When the leader and a zone lose power, put two busy loops on each server's core. Start the zone 4 s later.
In 5 runs of 5, between 20,222 and 362,207 healthy leases lapsed. With the zone left off, 1 run of 5 collapsed, when the leader collected garbage during the grants.

A renewal waited 0.8 to 1 s for its ReadIndex, since each leg is a goroutine in a long run queue. New connections had 30% of the leader's CPU. A copy that accepted at most 50 connections a second while it was behind lost no lease in 4 runs. Longer timeouts and `GOGC=off` did not help.
So pace the accepts first, and then answer renewals apart from the loop that applies a storm.
