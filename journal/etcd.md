# Running etcd at its best

A comparison is worth only as much as the effort spent on the other side. `verify/drivers/etcd` runs etcd 3.7.5 under the same
fleet, faults and judge as Tenure. Its timeouts are the defaults. Everything else leans its way.

## What it is given

- **Nodes talk to the leader.** A follower forwards each keep-alive over HTTP. One lookout in each fleet process polls every
  server 40 times a second and moves all its nodes as soon as there is a new leader. No fault applies to the lookout. Its
  polls do count towards etcd's CPU.
- **Watches stay put**, on a connection of their own to any server, so an election does not move 360,000 of them.
- **Replicas take turns** at a vacant shard and read before they try, so a lost race is seldom logged. With a lease per node,
  one transaction takes all of a node's vacant shards.
- **Limits are lifted:** a quota that needs no compaction, 500,000 entries kept behind a snapshot, several learners at once,
  no 5 s health check before a change, no warnings about slow requests.
- **A learner is promoted only when it is within one poll of the leader**, not at etcd's own 90%.

## Where the driver has to make up for etcd

- A write whose answer was lost cannot just be sent again, since it might land twice and undo a later one. The driver reads
  the key, and writes again only if it holds an older value and has not moved. A tiny window remains, which the judge would
  report: two writes of one key reordered in the last moment before a failover.
- A keep-alive calls a lease dead before its keys are deleted, and meanwhile its token still passes the fence. So the driver
  revokes the lease before it records the renewal as stale.
- Two newcomers that start together each wait 7 s for the other's version; growing to five took 14 s until their starts were
  spaced by 250 ms. It then took 0.9 s in one run and about 7 s in the others, where a newcomer did not serve until a
  timeout of its own had passed.
- A member that is asked for its status just after its removal panics ("failed to find local ID in cluster members"). The
  lab's polling hit that in both styles, so the driver's server recovers from it.

## First runs

These show that the driver works. They are not the comparison: single runs, on a 32-core VM whose load average was 35 to 110
from other work.

| `small.yaml` | lease per node | lease per shard |
|---|---|---|
| longest wait, at the leader's kill | 1.22 s | 1.09 s |
| longest unled | 6.4 s | 12.1 s |

The 12.1 s is etcd's habit and not its style: the leader died before the dead nodes' leases had run out, and its successor
gave them all a fresh ttl.

| `main-job.yaml`'s fleet, 20 s, no faults | first grants | renewals served | p99.9 | cores |
|---|---|---|---|---|
| bare echo, full load | 0.2 s | 40,008/s | 226 ms | 2.6 |
| lease per node, no reads or writes | 5.7 s | 39,984/s | 36 ms | 1.5 |
| lease per node, full load over 2 GB | 5.4 s | 24,126/s | never answered | 5.1 |
| lease per shard, no reads or writes | 71 s | not measured | | |

The echo has no coordinator in it, so its tail belongs to the machine, gRPC and the lab. Under the full load etcd served 4,499 of 20,000 writes a second, lost its leader, grew to
11 GB and let 104,179 leases lapse.

In that run the judge also found a wrong answer: a keep-alive succeeded after a linearizable read had shown the lease's key
to be gone. etcd's leader answers keep-alives without waiting to apply what is committed (`FastLeaseKeepAlive`, on by
default), which would explain it. That was read in its source, and not confirmed by a run with the feature off.

With a lease per shard, the first attempt let all 4,000 nodes ask at once. etcd fell behind, leases expired before their
first renewal, and after 160 s only 93,375 shards were held. Each fleet process now has at most 48 in flight. All were
then held after 71 s, but loading one key into each took another 93 s, and the run was stopped as its timed period began.
