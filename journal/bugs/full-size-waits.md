# full-size-waits: at full size some workloads have waits of over 2 s

**Open,** though most of the workloads now pass. Each of these is one run on a quiet VM of 32 EPYC cores, since routing and scheduling were redesigned. None with a verdict lost a lease.

| workload | verdict | longest wait, s | |
|---|---|--:|---|
| `squeeze.yaml` | pass | 1.73 | no election; 45 requests were given up that the judge does not time |
| `fleet/overload.yaml`, with `state_mb` 200 | pass | 1.33 | no election; 11 likewise |
| `storm-cold-start.yaml` | pass | 0.10 | |
| `storm-many-shards.yaml` | pass | 0.15 | |
| `fleet/lossy-leader.yaml` | fail | 2.27 | before [calls were judged afresh after an election](../serving/routing.md#after-an-election) |
| `three-regions.yaml` | none | | nothing was given up, but we stopped it after 150 s, before its final reads had ended |

[A later sweep](../runs/full-size-runs.md) passed `lossy-leader.yaml` and `throttled-leader-lost.yaml`. It failed `slow-syncs.yaml`, `slow-follower-leader-lost.yaml`, `three-regions.yaml` and one of three runs of `large-restart.yaml` on their waits.

**A server's return can still cost an election on narrow links.** The story of `machines/new-cluster.yaml` ran on 16 cores of a shared machine, with `--packets 30000 --style riding`, servers of two cores, 35 MB and a timeline of 105 s.
No lease was lost and nothing was given up, but a write waited 2.06 s, which fails it. The lost leader had just come back, after 10 s. Within 1.3 s its successor was accused of getting nothing done, and was replaced.
Each of those three servers' links dropped about 60,000 packets in the run. Our guess, untested, is the log that it lacked: up to 24 MB go to a follower at once, and no credit holds that back.

The rest of this page is from before that redesign.

`squeeze.yaml`, `storm-many-shards.yaml` and `lossy-leader.yaml` had waits of over 2 s, and so could a whole fleet's restart. [The ttl that could not be kept](ttl-too-short.md) is now refused.
On 400 and 600 machines, with a build of [the unreleased work](../code/unreleased-work.md), the servers' links dropped packets, leaders changed with no fault, and writes were given up. No lease was lost there. Found by the lab.

Four more fail since [their limits were put back](loosened-tests.md) to 2 s: `throttled-leader-lost.yaml` (2.2 s in its last run), `slow-follower-leader-lost.yaml` (5.9 s), `slow-syncs.yaml` (7.0 s) and
`machines/slow-servers.yaml`. The last three time handovers while every commit takes a second or more, and a timed request is retried until it succeeds, so a refusal in time does not pass them.

[On slower cores](../runs/one-machine.md#on-slower-cores) `storm-cold-start.yaml` fails too: with a sixth of the shards granted, grants and writes stood nearly still for over 5 s while renewals went on. That was seen once, and not traced.

**Causes, as far as known.** Stands that time out are sent and decoded again, which adds to a storm, though a copy no longer queues.
Credit followed only what waits in a server, and nothing waits there when packets are dropped before they reach it. [Servers now notice a full link](../serving/scheduler.md#a-full-link), which mended a small run. [performance.md](../runs/one-machine.md#the-misses) has the runs.

**What has been tried.** [credit.md](../serving/credit.md), [pacing.md](../leases/pacing.md) and [squeezes.md](../proof/squeezes.md).

**Tests.** `TestFullSizeWorkloadsKeepTheirLimits` in `verify/e2e` plays those seven workloads, and [`region-paused.yaml`](../serving/regions.md#what-is-left), on one machine under `make known`, as root on 32 cores; it has not been run yet. Nothing tests a full link.

**The fixes had made one of these worse.** On one quiet machine `storm-many-shards.yaml` passed three runs of three at `e249da6`, and [failed three of three](../runs/one-machine.md#what-the-fixes-since-e249da6-cost) at `1b33fa1`, on its waits alone.
That has been traced and mended: see [storms-shut-out-writes](storms-shut-out-writes.md).
