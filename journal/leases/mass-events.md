# Mass events other than a lost zone

**A vacancy whose candidates are away is one bit. A zone that stops in good order is auctioned. Questions about led shards are paced by their answers.**
That ended three collapses. A restart of the fleet, a drain of a zone and rebalancing are still two to four times as slow as their targets.

## The problem

[Auctions](auctions.md) were built for a lost zone, and nothing else had been run at full size with quorums. Each of these was one run, on 32 cores that ran nothing else.
Hosts differ by up to a half in speed, so trust only large steps. A scratch build printed the chooser's queues and counts each second, and that showed each cause.

| event | what happened | why |
|---|---|---|
| the whole fleet restarts, with TLS | 55 s unled, and 4.9 GB | Two million vacancies were objects that were looked at again every 0.4 s. That starved the registrations, which took 31 s. Then a million auctions stood still for 20 s, since a node got its roster only in a turn that had nothing else, and there was always a probe. |
| a tenth of the dense nodes are drained | 37 s, an election, and writes given up | Each answer to a drain counted its node's 13,000 shards, and sixty callers asked twice a second. That was about 60% of the loop. And 600,000 soundings went out at once. |
| a zone stops in good order, and returns 11 s later | 41 s until all were led | Shards with final positions were canvassed by name, and each stand of the returning zone caused a probe. |
| a zone is drained | not done in 58 s | The same counts, for 6,666 nodes; and seven calls for each shard. |

## What each change gained

| change | measured on | before | after |
|---|---|--:|--:|
| dormant shards, plans at a glance for nodes that are just back, a roster in every turn, and fresh readings put off | `large-restart.yaml` | 55 s | 17 s |
| the first two of those alone | the loop's µs a shard in `BenchmarkMassEvents/restart/4998`, on a crowded machine | 22.6 | 11.7 |
| no rosters while most of a crowd is still to come | calls for each shard, likewise | 0.48 | 0.25 |
| a shard is looked at only when its last candidate is back, and in order of id | µs, and calls | 8.8; 0.25 | 5.0; 0.06 |
| a drain is counted only near its end, and probes have a window | `dense-waves.yaml`: the drain | 37 s and an election | 12.6 s and none |
| no report is kept of a reading that has been logged | µs a shard for reading all quorums afresh | 6.7 | 6.1 |
| auctions of final positions | a zone's stop, until all are led | 41 s | 22 s |
| maps with a bit in front, and a record's gist | the same | 22 s | 23 s, which is no gain that one run can show |

The three later runs of the restart took 21, 20 and, on a host that lost a tenth of its time to others, 20 s. So **the third and fourth changes gained nothing at full size** that we can show.
The loop is full from the first registration to the last grant: about 4 s for registrations and stands, 3 for planning, 2 for offers and 8 for grants. Offers are held for seconds, so their nodes send 20,000 copies a second.

## What is left

- **A planned move costs about seven calls and seven notices when they cannot be batched.** A zone's 667,000 shards go to 13,000 nodes, and only about 2,000 may be unled at once, so nearly every call names one shard.
  The loop then makes 12,000 moves a second in a drain and 7,000 in rebalancing, and a zone in 20 s needs 33,000. While it is full, some writes are given up.
  The cure that we see is to choose the heir first, and send it one notice with the final position, which it answers with one accept when it has got there. That was not built.
- **A zone that stops all at once** gives the loop 667,000 last positions, as many releases, and 2 million withdrawals, which is about 10 s before the first grant. The returning zone's stands then fill the window, and each begins an auction again.
  A node with 256 leases or fewer does not wait to be asked for them. If it did, the shards would stay led, but a zone would need a minute to stop.

## Wrong guesses

- **That the pacing of drains was why dense nodes were slow.** It was the count in each answer.
- **That questions by name should never wait behind offers.** They had waited until a storm's end, which cost a lost zone 0.4 s. But when one of the lab's workers stalled, 25,000 shards fell back to that way, one to a call, and halved the rate of grants.
  They now have an eighth of the usual pace while offers wait.
- **That rosters should wait until the leader has looked at every shard.** The loop then idled for 2 s while nodes read their replicas.
- **That only a real outage ends an era.** A leader that stalls in a storm notes one too, and planned 32,000 auctions again. One with a quorum does not depend on that, and now outlasts it.
- **That planned moves should slow while callers' credit is narrowed.** It was built and taken back. In rebalancing the longest wait fell to 2.2 s, but a zone's drain still had writes given up, and took 73 s.

## On slower machines

In [run 87](../runs/thousand-machines.md#the-lost-zone) planning had not finished when the leases ended, so most of a second went on reviewing shards that had no auction yet. It begins only at the suspicion, about a second before the expiry.
To begin it at the first missed heartbeat would give it twice the time. That was not tried. The review was mostly of shards whose holders had not been suspected at all: see [leader-stays-behind](../bugs/leader-stays-behind.md).
