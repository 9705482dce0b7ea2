# full-size-waits: at full size some workloads have waits of over 2 s, and the shortest ttl lapses

**Open.** `squeeze.yaml`, `storm-many-shards.yaml` and `lossy-leader.yaml` have waits of over 2 s, and so can a whole fleet's restart. A ttl of 500 ms is accepted, and lapsed in six storms of seven.
On 400 and 600 machines, with a build of [the unreleased work](unreleased-work.md), the servers' links dropped packets, leaders changed with no fault, and writes were given up. No lease was lost there.

**Causes, as far as known.** Stands that time out are sent and decoded again, which adds to a storm. A stuck leader is replaced only after half a second, which is the whole of the shortest ttl.
Credit follows what waits in a server, and nothing waits there when packets are dropped before they reach it. [performance.md](../docs/evidence/performance.md#the-misses) has the runs.

**What has been tried.** [credit.md](credit.md), [pacing.md](pacing.md) and [squeezes.md](squeezes.md). None of the three workloads has been run since the fixes of [squeezes-lose-leases](bug-squeezes-lose-leases.md).

**Tests.** `TestTheShortestLeaseOutlastsAStuckLeader` in `verify/sim/world`. `TestFullSizeWorkloadsKeepTheirLimits` in `verify/e2e` plays the three workloads under `make known`, as root on 32 cores; it has not been run yet. Nothing tests a full link.
