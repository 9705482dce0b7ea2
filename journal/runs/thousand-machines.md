# A thousand machines, and the lost zone with quorums

## The questions

Each was written down before its cluster was started.

1. **Do the commands for 1,000 machines give a verdict, and how long does the state take to load through real links?** Eight cores of one machine could not carry `workloads/machines/brief.yaml`.
   It needs 13 hosts, so the smallest cluster has those, with four cores each, and a few small machines for the fleet.
2. **Does the brief's story pass on 1,000 machines,** with positions and quorums? Nineteen machines did not predict what 400 did to a server's link, and 400 did not predict 500. Thirteen are hosts of eight cores, and the rest have one core and 3 or 6 nodes.
3. **Is a lost zone led again in 4.5 s, and routed in 5, when servers have their own cores and a real network?** On one machine of 32 cores it takes 6.1 and 6.5 s, and the leader's loop is the limit.
   Five hosts of eight cores and 22 machines of four for the fleet: an earlier run with 14 machines was void.
4. **Do real power cuts and a lost majority cost that fleet anything,** with the failsafe? One machine cannot drop unsynced writes. The same machines will do.
5. **The same for 4,000 nodes,** since the answer to the fourth was void.

## Every run

All had mutual TLS and `--style riding --sample 100 --positions quorum --spread`. [The earlier runs](real-machines.md) end at 78. No record has a wrong answer or a lost write. Runs 85 and 86 were spoiled, and run 89 lacks its final reads.

## On 1,000 machines

**Run 80 fails, and its links were the limit.** The build was `25e8d401`. The lab sent 65 of 8.8 million requests late, so the run is not void. Clocks agreed within 16 ms.

| from | what happened | took, s | longest renewal, s | longest wait, s | longest unled, s |
|--:|---|--:|--:|--:|--:|
| 5 s | three servers to five | 67 | 0.8 | 4.2 | 4.5 |
| 74 s | five to seven | 42 | 0.1 | 0.3 | 0.4 |
| 118 s | seven to three new ones | 73 | 0.7 | given up at 199 s, in the next fault | |
| 200 s | the leader of three loses power | | given up | given up | 22.6 |
| 230 s | a zone loses power; the ttl is 10 s | | 0.4 | 3.4 | 11.7 |
| 250 s | it returns | | 1.8 | given up | 6.3 |
| 272 s | three new servers, with the fleet off | 54 | | | |
| 340 s | the fleet returns, knowing no live server | | | | 22.1 |

In all, 1,315 leases lapsed, and the slowest node took 11.2 s to rejoin. Half of the shards were led 9.6 s after the fleet's return, and 90% after 10.6. The leader changed nine times, where the story needs three, and four more times while the state was loaded.

**A link passed less than we had planned for.** We rehearsed at 30,000 packets a second each way. The first three hosts passed that, but some of the later ones dropped packets at 12,000 to 20,000. When we looked, after the timed period, the tunnel's thread on two of the last three hosts
used a whole core at about 13,000 each way, while the server used about one, and half of the machine was idle. On the 19 machines of run 79, with about as many nodes and calls, the same story lost no lease.

**The leader's loss.** s9 lost power at 200.0 s, and s8 was elected at 200.5. Its only follower, s10, was 66 entries behind, which is about 0.15 s of the log.

| | |
|---|---|
| 200 to 207 s | s10 got no entry. s8 took in 18,000 to 30,000 packets a second, and sent up to 3,200 a second again |
| 207 s | s10 had seven more entries, and then none until after 221 s. Its own traffic had fallen to 3,000 to 6,000 packets a second, so the fleet had gathered on s8 |
| 215.5 s | s8 took office, once s9 was back and had caught up |
| 232 s | s10 had begun to catch up, at last |

So a follower that was hardly behind could not get 66 entries through its leader's full link in 15 s, although small messages crossed: it knew its leader for most of that time, and most leases were renewed.
We suppose that an append of up to 512 KiB never arrived whole before its lane was hung up for a second's silence, and began again. **That is not proved,** since no log says when a lane is replaced. If it is so, appends that shrink after a drop would get through.
It is the fault of [full-links-lose-leases](../bugs/full-links-lose-leases.md) and [stuttering-majority](../bugs/stuttering-majority.md) together, and nothing was mended.

**The final reads took 90 to 206 s,** against 31 in run 79. Each machine keeps two open, and the links were still full. Leave four minutes for them.

### The rehearsals

| run | where | |
|---|---|---|
| | eight cores, 4,000 nodes and 1 GB | stopped. The cores were full, and most writes were given up. No lease had lapsed after 70 s |
| | the same cores, 1,200 nodes, beside the next | void, with no wrong answer |
| | 42 nodes in ten parts, each as large as one of the 987 | pass. A part's record was 28 to 65 KB for 170 s, too much to fetch from all at once, so six hosts gathered them: 120 MB |
| 79 | 13 hosts of four cores and 6 machines of two, at full size; `25e8d401` | void: 1.5% of requests left late. No lease lapsed. Changes took 49 to 59 s, a write waited 6.2 s after the leader's loss, and the fleet was led 12.7 s after its return |

The hosts of run 79 were full with two servers left, so run 80 gave each server all eight cores, where `new-cluster.yaml` gave four. It also put the faults 30 s later, since the leader had been lost a second after the swap. The limits are those of `new-cluster.yaml`.

## The lost zone

**Servers with their own cores and a real network make it worse, and not better.** This is `workloads/machines/lost-zone.yaml` on 27 machines, with 668,000 shards to fail over. Each run loaded its 2 GB afresh. None was void.
Times are in seconds from the fault. Drops are those of all hosts' tunnels from 3 to 9 s after it.

| run | build | new leader | half expired | half granted | **unled** | **routed** | leases lost | leader's loop | drops | most cores stolen from a follower |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 81 | `d3afe8bf` | s2 | 4.1 | 7.6 | 9.7 | 9.8 | 2,177 | 97% | 93,000 | 0.2 |
| 83 | `12788c75` | s1 | 4.3 | 6.1 | 7.2 | 7.6 | 0 | 93% | 8,000 | 0.2 |
| 87 | `83f89c66` | s1 | 4.8 | 12.8 | 17.7 | 17.7 | 26,296 | 100% | 72,000 | 0.3 |
| 88 | `83f89c66` | s4 | 4.7 | 8.1 | 13.8 | 15.1 | 150,374 | 87% | 76,000 | 2.5 |
| 89 | `12788c75` | s5 | | | over 27 | over 27 | 317,551 | 100% | 43,000 | 1.6 |
| 90 | `83f89c66` | s5 | | | over 27 | over 27 | 95,362 | 100% | 11,000 | 1.5 |

The election took 0.13 to 0.24 s. Runs 89 and 90 ended 27 s after the fault with shards still unled, so their true times are not known. The zone came back at 15 s, which added to the load of the slower runs.
Runs 85 and 86 are missing because we allowed 175 s to load the state, and it took 120 to over 200 s as the hosts' speed varied.

After run 87 we guessed that the latest build had become slower, and gave run 89 the build of run 83. It did worse still. **One build took 7.2 s and over 27 s on the same machines,** so these runs cannot rank the builds.

**Where the time goes.** There are two limits.

- **The leader's loop** is full in every run, while its machine has three cores idle. The log is busy for 7 to 15% of the time. Most of the delay lies between a node's accept and its answer: 1.5 s at the median in run 83, and 5.9 s in run 87. The lab's own machines were about half idle.
- **The followers' links** drop packets at 35,000 to 55,000 a second, when offers, grants and routers' news come together. The leader's did hardly at all. Runs with more drops or a starved follower lost more leases, and each lapse adds a vacancy.

The leader's profile of run 87, from 3 to 7 s after the fault, has 11.0 s of CPU. Run 83's is alike.

| | s |
|---|--:|
| the loop | 3.46 |
| of it, reviewing changed shards and opening auctions (`Chooser.Changed`) | 0.91 |
| taking in calls | 0.69 |
| sending notices | 0.46 |
| applying entries | 0.37 |
| the tick | 0.38 |
| the garbage collector, on other cores | 2.39 |
| links to the other servers | 1.02 |
| writing the state | 0.94 |
| sessions | 0.72 |

No one part is a third of the loop, so no one change will halve it.

**A leader that falls far behind may not recover under load.** Both times it was s5, whose host lost almost nothing to its neighbours. In run 89 the fleet's load stopped 27 s after the fault, and reads still got no answer for the next 24 s, when the lab gave up. That leader stayed in office. In run 90 the reads were answered once the load had stopped.
We have no profile of this, and do not know what its queue held. We suppose that work is done for calls that have been given up and sent again. To look for it on one machine, slow the leader alone during `workloads/bench/lost-zone.yaml`. **It is the first thing to mend.**

## Power cuts

Two of five servers, the leader among them, lost power at 10 s for 5 s. All five did at 45 s, for 5 s. At 95 s three were cut off, and lost power, for a minute. Each cut dropped what was not synced, and emptied the witness's folder. The nodes had the failsafe.
Waits were excused for 20 s from the second fault, and 75 s from the third; lapses were not. The fleet's clocks were measured before each run, and drifted by up to 37 ms. All of a shard's holders were on one machine, so that hides no overlap.

| run | fleet; build | leases lost | unled | longest wait | a leader again after the servers' start | verdict |
|---|---|--:|--:|--:|--:|---|
| 82 | `large-cuts`; `d3afe8bf` | 274,326 | 7.7 s | given up | 9 and 10 s | void: 4% of requests left late |
| 84 | `five-cuts`; `12788c75` | 15 | 0.5 s | 0.8 s | 1.5 and 2.6 s | **fails** for those 15 |

Each of the 15 was granted within 0.8 s before an outage, and so had no sponsors yet, as [the manual](../../docs/operate/failsafe.md) says. Run 84 also had one election with no fault, at 72 s.

In run 82 nearly all lapses fell in the two outages, while the fleet's machines were full, so it says nothing of the failsafe. It does show three things.

- **The fleet dials hard in an outage.** Each host whose server was down refused about 32,000 packets a second, and one of the two that had no majority passed 45,000 to 55,000 each way, and used five cores. That is probably what filled the fleet's machines too.
- **Three servers are too few for that fleet.** With two off, and the lab on time, links dropped packets, heartbeats were given up, and 246 leases lapsed. One server left ten probes unanswered for over 2.5 s.
- **A server with 2 million shards takes 5 to 9 s to start** after a power cut.

## What it cost

The cluster of 1,000 was held for 27 minutes, or 486 core-hours, of which 186 went on starting it. The rehearsal took 12, and the 27 machines 122.
