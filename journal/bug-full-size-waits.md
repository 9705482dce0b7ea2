# full-size-waits: at full size some workloads have waits of over 2 s

**Open,** though most of the workloads now pass. Each of these is one run on a quiet VM of 32 EPYC cores, since routing and scheduling were redesigned. None with a verdict lost a lease.

| workload | verdict | longest wait, s | |
|---|---|--:|---|
| `squeeze.yaml` | pass | 1.73 | no election; 45 requests were given up that the judge does not time |
| `fleet/overload.yaml`, with `state_mb` 200 | pass | 1.33 | no election; 11 likewise |
| `storm-cold-start.yaml` | pass | 0.10 | |
| `storm-many-shards.yaml` | pass | 0.15 | |
| `fleet/lossy-leader.yaml` | fail | 2.27 | before [calls were judged afresh after an election](routing.md#after-an-election) |
| `three-regions.yaml` | none | | nothing was given up, but we stopped it after 150 s, before its final reads had ended |

[A later sweep](full-size-runs.md) passed `lossy-leader.yaml` and `throttled-leader-lost.yaml`. It failed `slow-syncs.yaml`, `slow-follower-leader-lost.yaml`, `three-regions.yaml` and one of three runs of `large-restart.yaml` on their waits.
It also passed `flood.yaml` and `narrow-links.yaml`. `three-regions.yaml` has since been [traced and mended](regions.md#a-new-leaders-lanes-start-slowly).

**A server's return can still cost an election on narrow links.** The story of `machines/new-cluster.yaml` ran on 16 cores of a shared machine, with `--packets 30000 --style riding`, servers of two cores, 35 MB and a timeline of 105 s.
No lease was lost and nothing was given up, but a write waited 2.06 s, which fails it. The lost leader had just come back, after 10 s. Within 1.3 s its successor was accused of getting nothing done, and was replaced.
Each of those three servers' links dropped about 60,000 packets in the run. The likely cause is the log that it lacked: up to 24 MB go to a follower at once, and no credit holds that back. [On 500 machines](real-machines.md#run-90) the same happened, just as the leader sent such a burst.

## Syncs of a second

Two workloads hold releases, and the writes that are open as the fault begins, to 2 s while each sync takes 1 s. Neither can pass.

**`slow-follower-leader-lost.yaml` is beyond any Raft.** A release that is due just after the loss needs a new leader, which needs the slow voter's vote on its disk. Only then is there an entry for that disk to sync.
That is 0.1 s to notice, and two syncs in turn: 2.1 s. The vote also waits for the sync that is under way, and the leader commits an empty entry first. In our run the leader was elected after 2.14 s and took office after 3.15 s.
Renewals wait for that election, so their p99.9 is about 2 s too.

**`slow-syncs.yaml` is beyond a log that has one sync under way at a time,** as Pebble's has. A request that just misses one waits for two, and for all else besides. In the seconds with no other cause the longest release took 2.02 to 2.12 s.
Overlapping syncs would pass in the lab, which delays each by itself, but would need a log of our own. So might syncs that three servers staggered on purpose.

Three causes made the waits far longer than that.

| cause | how it showed | change |
|---|---|---|
| When Pebble begins a new file of the log it syncs the old one, then the directory, and only then the new entries | every 8 s, releases took 4.0 to 4.3 s, and once 5.0 | none. One of the syncs could overlap, by a change to how entries become durable, and the wait would still be 3 s. We inferred this from the period and the lengths, and did not trace the syncs |
| A call's time followed the median of nine syncs. Until that had moved, writes were given up at 1.5 s and proposed again, and the nodes' windows fell to one | in the simulator, with a stall like that of a new file, 72 writes were given up after 10 s | one slow sync at the leader is enough. None is given up, and the longest wait is 5.0 s. At first it was believed until the next sync, so 50 s after a stall of 10 s a quiet cluster kept a lost write open for 31 s. It is now forgotten after twice its length and half a second |
| A busy node spent its budget for copies in the election. It then could not afford the retries that claim the answers of calls which go on | in six simulated runs the longest waits were 9.1 to 10 s, and 63 writes were given up | those retries are free. None is given up, and the longest waits are 7.0 to 8.2 s |

The budget still lets such a node send only 16 other copies in each commit. Making every retry after a refusal free gained no more.

These are single runs on a shared machine, with `state_mb` 1. Those before had eight cores, and the lab fell behind, which voids them. Those after had sixteen.

| workload | | longest wait, s | renewals' p99.9, ms | leases lost |
|---|---|--:|--:|--:|
| `slow-syncs.yaml` | before | given up; 8.3 in the sweep | 624 | 0 |
| | after | 4.03 | 44 | 0 |
| `slow-follower-leader-lost.yaml` | before | given up | 2,267 | 3 |
| | after | given up | 3,207 | 0 |

The one lost lease that we traced was a grant whose answer took 9.2 s. Its node never used it, and it lapsed before a second call could renew it.
In the last run the slow server won the election, after 3.24 s, probably because it was beginning a new file. **Eleven writes were still given up.** Their node's others ended at two a second, which is how fast an empty budget fills.
The calls that may be shed had probably spent it all. Keeping the reserve from those is the next thing to try.

**Tests.** `TestWritesKeepThePromiseWhenCommitsSuddenlyNeedSyncsOfASecond` in `verify/sim/world` has both stories, and `TestWritesKeepThePromiseThoughTheNewLeadersLanesStartFromTenPackets` there has the lost region. `TestFullSizeWorkloadsKeepTheirLimits` in `verify/e2e` plays the workloads of this page under `make known`, as root on 32 cores; it has not been run yet.

## Before the redesign

`squeeze.yaml`, `storm-many-shards.yaml` and `lossy-leader.yaml` had waits of over 2 s, and so could a whole fleet's restart. [The ttl that could not be kept](bug-ttl-too-short.md) is now refused.
On 400 and 600 machines, with a build of [the unreleased work](unreleased-work.md), the servers' links dropped packets, leaders changed with no fault, and writes were given up. No lease was lost there. Found by the lab.

Four more fail since [their limits were put back](bug-loosened-tests.md) to 2 s: `throttled-leader-lost.yaml` (2.2 s in its last run), `slow-follower-leader-lost.yaml` (5.9 s), `slow-syncs.yaml` (7.0 s) and
`machines/slow-servers.yaml`. The last three time handovers while every commit takes a second or more, and a timed request is retried until it succeeds, so a refusal in time does not pass them.

[On slower cores](figures-later.md#on-slower-cores) `storm-cold-start.yaml` fails too: with a sixth of the shards granted, grants and writes stood nearly still for over 5 s while renewals went on. That was seen once, and not traced.

**Causes, as far as known.** Stands that time out are sent and decoded again, which adds to a storm, though a copy no longer queues.
Credit followed only what waits in a server, and nothing waits there when packets are dropped before they reach it. [Servers now notice a full link](scheduler.md#a-full-link), which mended a small run. [figures-later.md](figures-later.md#the-misses) has the runs.

**What has been tried.** [credit.md](credit.md), [pacing.md](pacing.md) and [squeezes.md](squeezes.md).

**The fixes had made one of these worse.** On one quiet machine `storm-many-shards.yaml` passed three runs of three at `e249da6`, and [failed three of three](figures-later.md#what-the-fixes-since-e249da6-cost) at `1b33fa1`, on its waits alone.
That has been traced and mended: see [storms-shut-out-writes](bug-storms-shut-out-writes.md).
