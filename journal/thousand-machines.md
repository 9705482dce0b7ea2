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

All had mutual TLS and `--style riding --sample 100 --positions quorum --spread`. [The earlier runs](real-machines.md) end at 78. Every record was whole, and none has a wrong answer or a lost write.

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
It is the fault of [full-links-lose-leases](bug-full-links-lose-leases.md) and [stuttering-majority](bug-stuttering-majority.md) together, and nothing was mended.

**The final reads took 90 to 206 s,** against 31 in run 79. Each machine keeps two open, and the links were still full. Leave four minutes for them.

### The rehearsals

| run | where | |
|---|---|---|
| | eight cores, 4,000 nodes and 1 GB | stopped. The cores were full, and most writes were given up. No lease had lapsed after 70 s |
| | the same cores, 1,200 nodes, beside the next | void, with no wrong answer |
| | 42 nodes in ten parts, each as large as one of the 987 | pass. A part's record was 28 to 65 KB for 170 s, too much to fetch from all at once, so six hosts gathered them: 120 MB |
| 79 | 13 hosts of four cores and 6 machines of two, at full size; `25e8d401` | void: 1.5% of requests left late. No lease lapsed. Changes took 49 to 59 s, a write waited 6.2 s after the leader's loss, and the fleet was led 12.7 s after its return |

The hosts of run 79 were full with two servers left, so run 80 gave each server all eight cores, where `new-cluster.yaml` gave four. It also put the faults 30 s later, since the leader had been lost a second after the swap. The limits are those of `new-cluster.yaml`.
