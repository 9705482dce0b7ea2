# Where the time goes

**A lost zone of the large fleet is led again after 19.3 s, where the hardware could do it in 3.3. For all of the difference it waits for the leader's loop, which is one thread and 99% busy.**
The main job's lost rack is at its limit, since nearly all of its time is the ttl. The large fleet's figures come from one run, which was void.

These are the first runs whose [nodes replicate](../proof/lab-replicas.md), made just after [epochs and quorums](../leases/epochs-and-quorums.md) had replaced the doubts. Each is a single run on a VM of 32 EPYC cores that ran nothing else, with all processes on loopback and no TLS.

```
tenure-lab run workloads/large-fleet.yaml --style riding --sample 100 --positions quorum --spread
tenure-lab run workloads/main-job.yaml --sample 100 --positions quorum
```

The lab prints each event's phases. "Machines" are shards here, since it is shards that finish.

## The table

| | large fleet: a zone and the leader | main job: a rack |
|---|---|---|
| shards that failed over | 668,152 of 2 million | 9,883 of 120,000, while 2,378 rightly waited |
| the ttl, s | 3 | 10 |
| **until the last grant; until every router knew, s** | **19.3; 19.5** | **10.21**; no routers |
| **the limit, s** | **3.3; 3.4** | **10.1** |
| *seconds after the fault at which half, 90% and all had finished* | | |
| expiry | 4.9, 6.3, 6.6 | 8.65, 9.85, 10.21 |
| reading | 9.2, 10.4, 11.3 | 8.66, 9.85, 10.21 |
| accept | 15.6, 18.7, 19.3 | 8.66, 9.86, 10.21 |
| grant | 16.0, 18.9, 19.3 | 8.66, 9.86, 10.21 |
| routed | 16.3, 19.0, 19.5 | |
| the long tail, from 90% to the last grant, s | 0.5 | 0.35 |
| *single requests in the whole run: the median and p99, ms* | | |
| renewal | 8.9, 373 | 3.2, 22 |
| write | 10.0, given up after 3 s | 5.9, 37 |
| read | 10.9, 828 | 3.5, 26 |
| handover | 431, 12,400 | 417, 488 |
| *from the first expiry until 90% were granted* | | |
| the leader's cores, of 4: computing; in the kernel | 1.5; 0.4 | 0.9; 0.4 |
| its loop was busy; its log was being synced | 99%; 19% | 58%; 34% |
| a follower's cores | 1.2; 0.7 | 0.75; 1.15 |
| its loop; its log | 37%; 20% | 43%; 35% |
| the lab's cores | 5 to 7 | 10, on average |

The kernel's time is that of sending and receiving, and of the disk's calls; we did not divide it. The loop's and the log's shares are the servers' own metrics, sampled each second.
The rest is idle: the leader had half of its cores to spare, and so had each follower.

**The limit.** No lease may end before its ttl and the allowance for drift have passed, counted from the last renewal or from a new leader's election. The large fleet's election took 0.15 s, so that is about 3.2 s.
A skeleton that keeps the canvass, the positions and a logged grant, with no sockets or store, grants 667,000 shards in 0.09 to 0.15 s. We allow routers 0.1 s more, which is a guess. The rack's last renewal came just before the fault, so its limit is the ttl, the allowance, two round trips and a sync.

**The large fleet's run was void.** The lab sent 37,562 of 5.4 million requests late, 15,700 of them as the sixth server started, 40 s before the fault. Few were late during the failover, so we trust its phases more than its waits.
It would have failed anyway: 1,207 healthy leases lapsed, a server had 4.05 GB, and writes were given up. We did not trace those leases. No confirmed write was lost.

## Why the last were last

- **In the large fleet, they stood last in one queue.** The shard that was routed last was also the last to expire, at 6.6 s. It then waited 4.5 s to be read and 8.1 s to be accepted, which is about what the median shard did: 4.2 and 7.0. The tail is only 3% of the time.
  From 3.2 s on, the loop took 24 µs for each shard, which includes its usual load.
- **The loop finishes one phase for nearly all shards before it starts the next.** Hardly a shard was granted for the first 11 s. Another order would halve the median, and leave the last where it is.
- **In the main job, the last had been renewed last.** Leases are renewed every 3 s, so they end over 3 s. From its expiry to its grant a shard took 10 to 20 ms.
- **The shards that waited** were led 0.6 s after the rack returned, and the last after 0.84. Of that, 0.4 s lay between their first reading and their last, which is one round of canvassing.

## Other things that these runs show

- **A handover takes 0.41 s, because of a timer.** The standbys are asked at once, and lack the last few writes. They have them within 0.2 s, but are asked again only after `retryAfter` and `gatherTime`, which are 250 and 150 ms. With no positions, no shard was unled for 0.07 s while a server was replaced.
  If the leader changes meanwhile, it takes up to 2.4 s.
- The large fleet's start took 21 s to grant its shards, 25 s to set their quorums, and 28 s to fill its routers. When the zone returned, a shard was unled for 10.6 s.
- **Only one of four runs of the large fleet got as far as a verdict.** In two, one of them at f716d47a, about 4,200 of the 5,010 routers had filled after 85 s, and only a few more did each second, so we ended them. The fourth had not ended after 540 s, and its output was lost.
  In both that we saw, one of the lab's workers was at exactly two cores, which is all that a large process of routers may use. No server used a whole core, and the machine was 73% idle. The busiest function outside the kernel was the Go runtime's adjusting of timers.
  So that stall may be the lab's own, or the client's. Profile that worker first. It also means that we have no figure for f716d47a from the same day. Earlier it took 7.1 to 7.7 s, with no positions.

| other runs | verdict | unled, s | longest wait, ms | renewals' p99, ms | servers' cores | lost writes |
|---|---|--:|--:|--:|--:|--:|
| main job at f716d47a, which has no positions | pass | 10.20 | 162 | 13 | 4.4 | |
| main job, in the table above | pass | 10.21 | 352 | 22 | 4.4 | 0 |
| main job, a few commits earlier, on a busier host | pass | 10.21 | 216 | 26 | 4.8 | 0 |
| `harrowgate.yaml` with `--positions quorum` | pass | 0.83 | 193 | 10 | 4.7 | 0 |

## What follows

The machines mostly waited, and for one thread. So give the loop less to do for each shard, which is a change in how the leader and the nodes coordinate. More cores, disk or network would gain nothing. For handovers, ask a standby that is nearly there again at once, or have it say when it has arrived.
