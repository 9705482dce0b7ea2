# The lost zone on 27 machines, again

## The question

This was written down before the cluster was started.

[The lost zone failed six runs of six](thousand-machines.md#the-lost-zone) on 27 machines. Shards were unled for 7.2 s to over 27 s, healthy leases were lost in five runs, and twice the leader never caught up.
That last failure has since been reproduced on one machine, by slowing the leader's loop, and four causes of it have been mended.

**Does that end the collapse with real links, mutual TLS and the state of 2 GB, and how long are shards unled now?** If healthy leases are still lost, whose are they, and why?
One machine cannot say, since its links never fill and its fleet shares the servers' cores.

The smallest cluster that answers this is the same as before: five hosts of eight cores, and 22 machines of four for the fleet, since 14 were too few. One more machine of four cores judges each record while the next run loads.
Hosts differ in speed by a factor of two, so the builds before and after the change run in turn on the same machines, five times after and three times before.

## The answer

**No run passed, and the collapse is not ended.** The mended build left shards unled for 6.1 to 8.6 s in four runs, of which one was void, and lost no lease in them. In the fifth, neighbours took nearly half of the leader's machine.
Shards were still unled when that run ended, and 969,553 healthy leases lapsed. The build before took 8.9, 9.8 and 24.1 s, and lost leases twice. The limit is 4.5 s. No record has a wrong answer or a lost write.

**Nearly all lapses came after the zone's return, and not after its loss:** 99.7% in one collapse, and all in the other.

## Every run

This is `workloads/machines/lost-zone.yaml`, unchanged, with mutual TLS and `--style riding --sample 100 --positions quorum --spread`. "Before" is `23734079`, and "after" is the next commit, `b787d5b2`.
Each run loaded its 2 GB afresh, in 90 to 160 s. That is faster than last time, so compare these runs only with each other. Times are in seconds from the fault, and the zone returns at 15.

| run | build | verdict | new leader | **unled** | **routed** | leases lost | longest wait | leader's loop | cores stolen: leader; most from a follower | drops; in the whole run |
|---|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 91 | after | fail | s5 | 6.1 | 7.0 | 0 | 1.0 | 87% | 0.0; 1.5 | 8,000; 35,000 |
| 92 | before | fail | s1 | 8.9 | 9.2 | 0 | 2.9 | 99% | 0.7; 1.8 | 25,000; 61,000 |
| 93 | after | void | s1 | 6.7 | 6.9 | 0 | 1.9 | 91% | 0.1; 0.8 | 4,000; 47,000 |
| 94 | before | fail | s1 | 9.8 | 10.2 | 88 | given up | 93% | 1.0; 1.2 | 71,000; 131,000 |
| 96 | after | fail | s5, then s3 | over 27 | over 27 | 969,553 | given up | 96% | 3.6; 4.8 | 9,000; 308,000 |
| 97 | before | fail | s5 | 24.1 | 24.2 | 221,170 | given up | 99% | 2.3; 3.1 | 6,000; 184,000 |
| 98 | after | fail | s5 | 8.6 | 9.3 | 0 | 2.3 | 91% | 1.4; 2.8 | 4,000; 56,000 |
| 99 | after | fail | s1 | 7.2 | 8.1 | 0 | 2.4 | 96% | 0.6; 3.7 | 2,000; 35,000 |

Stolen cores, of eight, and the first figure for drops, of all hosts' tunnels, are from 3 to 9 s after the fault. The loop's share is from the first expiry until 90% were granted. Routers lagged by over their limit of 1 s in all but runs 93 and 98.

| run | election | half expired | half accepted | half granted | 90% granted | from accept to grant, at the median | the slowest shard's choice; grant |
|---|--:|--:|--:|--:|--:|--:|--:|
| 91 | 0.16 | 4.0 | 4.4 | 5.4 | 6.0 | 1.1 | 1.2; 1.8 |
| 92 | 0.14 | 4.8 | 5.3 | 7.6 | 8.5 | 2.2 | 5.8; 0.0 |
| 93 | 0.16 | 4.3 | 4.7 | 5.7 | 6.3 | 1.0 | 1.4; 2.1 |
| 94 | 0.13 | 4.8 | 5.2 | 7.5 | 8.4 | 2.2 | 6.6; 0.1 |
| 96 | 0.22 | 5.9 | 8.9 | 13.0 | 18.1 | 4.2 | over 23 |
| 97 | 0.20 | 4.8 | 7.1 | 12.0 | 14.5 | 3.2 | 19.6; 1.3 |
| 98 | 0.18 | 4.5 | 4.9 | 7.0 | 8.0 | 2.1 | 2.8; 2.6 |
| 99 | 0.14 | 4.6 | 4.7 | 6.0 | 6.7 | 1.3 | 1.9; 2.1 |

The report has phases for only 607,000 of the 668,000 shards in run 93, and for 513,000 in run 96, so those of run 96 are too kind.

**What the change gains.** For each build, the time rises with what was stolen from the leader, without exception. With 0.6 and 0.7 cores stolen, s1 took 7.2 s after the change and 8.9 s before it. With 1.4 stolen the mended build took 8.6 s, and with 1.0 the older took 9.8.
So it seems to gain 1.5 to 2 s, from very few runs. `Chooser.canvass` is in none of the mended leader's five profiles. It is in all three of the older one's, with 0.9 s of the loop's 5.0 in run 97.
The two collapses cannot rank the builds, since the mended one had the weaker leader.

## Whose leases were lost

**In run 94, one node's.** Two heartbeats in a row took 1.5 and 1.9 s, and the second answer came 0.4 s too late, 8.7 s after the fault. The servers were then answering renewals in about 0.2 s on average, but three followers' links were dropping packets,
and s2 had 447 connections that were waiting to send again, 70 of them after a second loss. We suppose that this node's were among them. No record says which server a node uses.

**In runs 96 and 97, those of nodes all over the fleet, once the zone was back.** Both leaders were slow, but were getting through the work.

| | run 96 | run 97 |
|---|--:|--:|
| nodes that lapsed in the 15 s before the return | 27 | 0 |
| nodes that first lapsed after it, of 13,334 | 6,391 | 1,472 |
| the fewest shards unled, before the lapses added to them | 198,000 at 19 s | 10,000 at 16 s |
| the most after that | 569,000 at 24 s | 146,000 at 19 s |
| a heartbeat's round trip, from 6 to 14 s: the median of each second | 0.2 to 0.6 s | 0.15 to 0.3 s |
| the same in the worst second after the return, and the worst p99 | 1.15 s; 2.6 s | 0.75 s; 2.1 s |
| packets a second to the leader, just before the return and just after | 14,000; 33,000 | 16,000; 50,000 |

A lease lapses when no later heartbeat is answered within 3 s of the sending of the last good one. The heartbeats were late in three places.

- **On the way to the leader's loop.** In run 96 a relayed renewal took 0.2 to 0.5 s from a follower's reading it to the leader's taking it, and 0.4 to 1.2 s after the return. So s4, which had all its cores and a loop that was mostly idle, kept its callers for up to 1.3 s.
  The starved s2 kept them for up to 1.5 s. No one server is to blame: 59% of the nodes that had complained of s2's silence lapsed, and 48% of all. Each of the fleet's machines had 265 to 315 of them.
- **On the links.** After the return, followers took in up to 82,000 packets a second in run 96, and dropped up to 18,000.
- **In the node.** The copy that was answered left up to 2.4 s after it fell due, at the p99, and 0.5 s at the worst median. The record cannot tell whether it was held back behind an unanswered heartbeat, or an earlier copy was refused.
  In run 96 up to 15% of a second's heartbeats got no renewal at all. In run 97 hardly any failed, and they were only late.

Each lapse makes vacancies, and those keep the loop full. In run 96 the followers at last replaced s5, 24 s after the fault. The greatest wave, of 2,261 nodes, lapsed in the second in which it left office. Once the load had stopped, the final reads were all answered.

**The return fills the loop too.** Even in run 91 it kept the leader's loop 84 to 98% busy for at least five seconds. In run 98's first four seconds of it the leader used 12.4 s of CPU: 2.6 in the loop, 2.0 to collect garbage, and 1.9 for TLS handshakes.
Applying entries was 0.7 s of the loop, and half of that was `Stand`. A follower spent 2.2 s of 11.1 on handshakes. We have no profile of the return in a collapse.

So the next thing to try is that returning nodes give way to the renewals of healthy ones, and to a failover that is not finished. To look for this on one machine, slow the leader until much of the zone is still unled when it returns, and time the heartbeats from then on.

## What may have bent the figures

- Each server was asked for its metrics once a second, and for a CPU profile from 3 to 9 s after the fault. In runs 98 and 99 it gave another from 15 to 19 s. Every machine listed its sockets once a second for 14 s. We did not measure what that cost.
- Run 93 is void because 0.2% of requests left late. One of the fleet's machines had 2.8 of its four cores stolen. From run 95 on, the judge's machine took its part. Others lost up to 2.3 cores, and run 97 was only just not void.
- Run 95 never began. The fleet was started with the hosts, and the lab could not found the cluster, since s2 did not answer in time. Nodes' dials to the spares timed out too, so we suppose that they had filled the links. After that the fleet was started 8 s later.

The cluster was held for 46 minutes, or 101 core-hours.
