# Performance

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/performance.md) has the present state.

What Tenure does on one machine, against the targets that were set for it. [scale.md](real-machines-in-short.md) has runs on many machines.
[performance-earlier.md](one-machine-earlier.md) compares an earlier version with etcd in more ways.

Only the first two sections are of the present version. The others before "The main job" are of `e5991674` or shortly before, which is what "now" means in them. They have not been measured again since [its bugs were fixed](../../CHANGELOG.md). **The rest were measured before routing, scheduling and granting were redesigned, and are replaced by those where both have a figure.**

No run here gave a wrong answer, and no valid run lost a healthy node's lease. But [many targets for time are missed](#the-misses). A workload passes when it
passes three runs of three, and **only two of the largest, those beside other versions and etcd, and those under [the cost of the fixes](#what-the-fixes-since-e249da6-cost) have had three runs on one commit**, so this page gives every run.

Unless its file says otherwise, a [workload](../../workloads) has 4,000 nodes, 120,000 shards, 20,000 writes a second and three servers of four cores.
Beside each target, in brackets, is what we hoped for. Letters name [the commits](#how-it-was-measured).

## Failovers with positions

Each is one run of `5a3c0150` or a few commits before, on a VM of 32 EPYC cores that ran nothing else, with `--style riding --positions quorum`, and `--spread` where a zone is lost. The large ones had a thinned record.
None lost a healthy lease or a confirmed write. Hosts differ by up to a half in speed. The journal has the earlier runs of [a lost zone](../leases/auctions.md) and of [the other events](../leases/mass-events.md).

| workload | its own limits | longest unled | target | also |
|---|---|---|---|---|
| `large-fleet.yaml` | pass | **5.9 s**; routed in **6.3 s** | 4.5 s; 5 s | A server took 1.97 GB, against a target of 2. Handovers' p99 was 0.83 s. |
| `bench/lost-zone.yaml --failsafe` | pass | **5.3 s**; routed in **5.8 s** | 4.5 s; 5 s | With the failsafe the lab keeps replicas in circles of six nodes, so this does not compare with the row above. |
| `large-restart.yaml --tls` | **fail** | **19.8 s** | 8 s | Writes were given up, and a server took **2.8 GB**. |
| `main-job.yaml`, with leases of 10 s | pass | 10.1 s | | The servers took 2.6 cores. Renewals took 2.4 ms at the median and 4.7 at p99, and the longest wait was 141 ms. |
| `fast-failover.yaml`, with leases of 1 s | pass | 1.34 s | 1.5 s | |
| `three-regions.yaml` | **fail** | 6.6 s | 7 s | A read took **2.07 s**. |
| `handovers.yaml` | pass | 0.29 s, and 0.21 at p99 | 1 s; 0.25 s | |
| `dense-waves.yaml` | **fail** | **3.1 s** for a rack's whole stop | 2 s | Handovers' p99 was **0.52 s**, against 0.25. A drain took 10.6 s. |
| `bench/drained-zone.yaml` | **fail** | **1.7 s** | 1 s | The drain took **73 s**, against 20, and writes were given up. |
| `large-rebalance.yaml`, cut to 40 s and one key a shard | **fail** | **23 s** after a zone's orderly stop | 10.5 s | Rebalancing made **7,000** moves a second, and needs 17,000. |

## Beside f716d47a and etcd

These runs of `9930b705` took turns with the others, three times, **on four to eight cores of a crowded VM.** So only the ratios count, and the targets are given as ratios. No run at full size has been made on a quiet machine.
[The journal](../serving/fewer-wakings.md) has each change by itself. Times are in ms.

The load is a quarter of `bench/steady.yaml`, for 6 s, on servers of two cores and with packets of 1,500 bytes. Each version has its own client, and packets are the kernel's counts in `ss -ti`.
The idle servers are three with no node. The peak is `go run ./verify/peak --nodes 100 --shards 100 --keys 20 --for 4s`, with everything on four cores.
The peak and the second table are of `d3afe8bf`, built with cgo, which costs it the timer slack that `f716d47a` had.

| | `f716d47a` | now | ratio | target |
|---|---|---|---|---|
| riding: cores | 2.16, 2.30, 2.54 | 1.82, 1.78, 1.86 | 0.78 | 0.77, **missed** |
| riding: the busier follower's packets in, thousands a second | 11.0, 11.5, 11.6 | 9.9, 10.0, 9.9 | 0.87 | 0.91, met |
| riding: renewals' median; p99 | 2.7, 2.2, 2.0; 16, 18, 10 | 1.9, 2.0, 1.9; 8, 12, 11 | 0.84; 0.70 | |
| riding: writes' p99 | 31, 37, 17 | 18, 26, 20 | 0.76 | |
| by name, where the second pair of runs was void: cores | 2.34, 2.61, 2.42 | 1.92, 2.14, 2.29 | 0.86 | 0.71, **missed** |
| by name: the busier follower's packets in | 19.1, 19.4, 18.9 | 16.2, 15.9, 16.6 | 0.85 | |
| by name: renewals' median; p99 | 3.4, 5.4, 3.5; 24, 63, 31 | 2.8, 4.6, 3.5; 24, 37, 28 | 0.89; 0.75 | 0.83; 0.63, **missed** |
| an idle server: cores | 0.13, 0.14, 0.14 | 0.063, 0.048, 0.057 | 0.41 | 0.17, **missed** |
| an idle server: packets sent a second | 700, 710, 700 | 330, 340, 340 | 0.48 | |
| peak writes, thousands a second | 83, 79, 69 | 96, 80, 72 | 1.08 | 1.22, **missed** |

`bin/etcd-load table` gave the next table, with servers of two cores, callers on two more, and 100 nodes that each held a shard. etcd is 3.7.5. The callers' cores may have bounded the small calls.
With 2,000 nodes or more, Tenure [gives this API a third of its cores](../../docs/use/etcd.md), and would be slower.

| | etcd | `f716d47a` | now | target |
|---|---|---|---|---|
| puts from 256 callers, thousands a second | 9.4, 12.9, 12.5 | 10.1, 10.2, 6.5 | 8.7, 12.7, 9.4 | etcd's, **missed** |
| transactions, likewise | 7.3, 13.8, 7.3 | 9.2, 8.3, 6.2 | 6.5, 11.7, 11.0 | etcd's; about level |
| gets, likewise | 14, 26, 18 | 15, 14, 10 | 15, 32, 18 | etcd's, met |
| keep-alives, likewise | 22, 43, 27 | 25, 35, 25 | 32, 33, 52 | |
| ranges of 1,000 a second, from 16 callers | 643; 1,223; 635 | 378; 382; 241 | 889; 844; 665 | etcd's; about level |
| gets of 100 KB a second, likewise | 3,041; 4,660; 2,700 | 924; 574; 721 | 2,393; 1,983; 1,908 | etcd's, **missed** |
| the first 10 of 100,000 keys | 22, 22, 19 | 72, 70, 64 | 1.6, 1.2, 0.9 | |
| from a put to a follower's watcher | 3.2, 1.6, 2.5 | 14.6, 14.6, 14.8 | 2.5, 5.3, 2.0 | 1.5 times etcd's; met in two runs |
| 100 keep-alives on a stream | 1.7, 1.1, 1.6 | 9.9, 9.7, 9.9 | 4.6, 3.6, 3.9 | twice etcd's, **missed** |

## The largest sizes

Each row is **one run** unless it gives more, with a thinned record and unless stated `--style riding`, over loopback on a VM of 32 cores. The Xeon had some other work, and the EPYC had none.
A workload's rows are of different commits, and the later comes last.

| workload | machine | verdict | main figure | limit | longest wait |
|---|---|---|---|---|---|
| `large-fleet.yaml`: 20,000 nodes, 2 million shards, 5,010 routers | Xeon | pass, pass, pass | 4.76, 4.19 and 4.47 s unled; routers at most 0.47 s late | 6 s; 1 s | 0.76, 0.21 and 0.27 s |
| `bench/lost-zone.yaml`, with three servers | Xeon | pass | 4.72 s unled; routers 0.47 s late | 6 s; 1 s | 0.73 s |
| `large-restart.yaml`, with `--tls` | Xeon | pass | 10.6 s unled; a rejoin of 4.6 s | 15 s; 8 s | 1.8 s |
| | EPYC | **fail, fail, fail** | **16.2, 16.5 and 15.8 s** unled; rejoins of 4.3 to 5.4 s | 15 s; 8 s | 1.6, **2.2** and 1.6 s |
| `large-state.yaml`: 8 GB | Xeon | pass | a server replaced in 36 s | 60 s | 0.38 s |
| | EPYC | pass | in 29 s | 60 s | 0.38 s |
| `three-regions.yaml` | EPYC | **fail** | **9.7 s** unled; renewals' p99.9 of **1.1 s** | 8 s; 1 s | **a request was given up** |
| `dense-waves.yaml`, with `state_mb` cut to 1 | Xeon | pass | 0.78 s unled for stops, and 0.34 s for drains | 2 s | 0.26 s |
| `handovers.yaml`, with `state_mb` cut to 1 | Xeon | pass | a longest renewal of 35 ms | 250 ms | 0.11 s |
| `routers.yaml` | Xeon | pass | routers 0.40 s late, and filled in 4.2 s | 1 s; 15 s | 0.20 s |
| `fast-failover.yaml`, with leases of 1 s | Xeon | pass | 1.24 s unled | 1.5 s | 0.16 s |
| | EPYC | **fail** | **1.65 s** unled | 1.5 s | 0.16 s |
| `storm-short-leases.yaml` | Xeon | pass | 2.24 s unled | | 0.15 s |
| `main-job.yaml`, by name | Xeon | pass | 3.25 cores | | 0.17 s |
| `harrowgate.yaml`, by name | Xeon | pass | 3.46 cores | | 0.18 s |
| `bench/narrow-large-fleet.yaml` | EPYC | **fail, fail** | [neither run reached its fault](../bugs/full-links-lose-leases.md) | | |

In the four runs of `large-restart.yaml`, 770, 810, 667 and 981 requests were given up that the judge does not time. `large-rebalance.yaml` was not run.

Of the 25 workloads of `make scenarios`, 19 had one run each on the EPYC, and 17 passed. **`slow-syncs.yaml` and `slow-follower-leader-lost.yaml` failed on their waits.** [The journal](full-size-runs.md) lists them all.

[The journal](../leases/lost-zone.md) has every run of `large-fleet.yaml` with no positions.

## Unary calls

`go run ./verify/unary -each 500ms` timed the calls that have no session, in turn with `6f57596e`, with eight cores for three servers and the callers together. The host withheld CPU in the last turn. Times are in ms.

| | one caller's median, `6f57596e` | now | thousands a second from 64 callers, `6f57596e` | now |
|---|---|---|---|---|
| gRPC: a heartbeat | 0.62, 0.61, 0.66 | 0.54, 0.55, 0.60 | 20.3, 20.3, 20.2 | 21.7, 22.7, 19.1 |
| gRPC: a put | 1.13, 1.09, 1.19 | 1.06, 1.05, 1.32 | 12.1, 14.2, 12.9 | 17.1, 14.8, 13.1 |
| JSON: a heartbeat | 0.59, 0.58, 0.59 | 0.46, 0.52, 0.51 | 18.5, 20.3, 20.0 | 25.6, 24.2, 22.6 |
| JSON: a put | 1.03, 1.07, 1.13 | 0.99, 1.02, 1.21 | 12.9, 13.3, 12.5 | 19.9, 18.5, 16.8 |

## Beside etcd

These are two rows of `make bench`, cut short and with `--sample 100`, on a VM of 32 EPYC cores. `riding` is 8,000 heartbeats a second and nothing else, for 6 s. `leader` has one loss of power to a run, and
etcd has a twentieth of Tenure's writes in it. Times are in ms.

| | etcd | Tenure | target | |
|---|---|---|---|---|
| `riding`: cores | 1.81, 1.79, 2.09 | 1.13, 1.09, 1.13 | half of etcd's | **missed** |
| `riding`: median | 0.88, 0.88, 0.88 | 1.58, 1.57, 1.59 | within twice etcd's | met |
| `riding`: p99.9 | 87, 73, 2.7 | 5.8, 3.6, 5.1 | within twice etcd's | met; once over twice its best |
| `leader`: longest wait | 2,325; 1,744; 2,117 | 180, 193, 186 | a tenth of etcd's, and 220 | met by the median; a ninth in the second turn |

On a busy VM of Xeon cores, `riding` took 0.92, 1.10 and 0.96 cores against etcd's 1.10, 1.39 and 1.23, with a median of 1.5 to 1.8 ms against 0.7 to 0.9.

## Writes and backups

Three servers of four cores share one disk, on a VM of 32 EPYC cores that ran nothing else. [The journal](../disks/flood-of-writes.md) has the method.

| | runs | target | |
|---|---|---|---|
| peak writes a second, 16 to a message, by `make build && go run ./verify/peak` | 371,000; 368,000; 362,000 | 450,000 | **missed** |
| the longest heartbeat meanwhile, in ms | 48; 43; 42 | | |
| the same peak with the data on tmpfs | 487,000 | | |
| a backup of 8.2 GB under the load of `large-state.yaml` | 44 s | 60 s | met, in one run |
| the longest renewal meanwhile | 111 ms | 250 ms | met, in one run |

## The main job

One run of `main-job.yaml` (D), in which a server is replaced, a rack loses power and then the leader does. It met every limit in its file.
The figures for `254aa6c` are from earlier runs on the same kind of machine, and not from runs in turn with this one.

| | `254aa6c` | D | target | |
|---|---|---|---|---|
| cores, all servers | 5.1 | 4.35 | 4.0 (3.0) | **missed** |
| renewals' p99 | 18 ms | 16.8 ms | 12 ms (6) | **missed** |
| peak memory | 1,100 MB | 552 MB | 750 MB (500) | met |
| first grant of 120,000 shards | 0.6 to 0.9 s | 0.64 s | 0.6 s (0.4) | **missed** |
| longest renewal, when the leader loses power | | 143 ms | | |
| longest wait of any request | | 549 ms | 2 s | met |

### A steady load, and peaks

These are from a shared Xeon machine, one run each unless more are given. [The journal](../serving/hot-path.md) has the method, and each change by itself.
"Before" has no vectors, seconding, parsing in place, timer slack or reads at followers, and its nodes renew straight at the leader.

| | before | now | target | |
|---|---|---|---|---|
| the main job's load for 12 s, riding, with no fault and 100 MB, on servers of four cores: cores | 2.23, 2.57 | 1.86 | 2.3, on a machine where it took 3.9 | **missed**, in proportion |
| the same: renewals' p50; p99, in ms | 5.7; 12.2 and 5.3; 9.0 | 2.3; 7.5 | 2.5; 7 | met; **missed** |
| the same: writes' p99, in ms | 23.7, 14.1 | 15.4 | 11 | **missed** |
| the same load, renewing by name: cores | 3.27 | 3.09 | 3.0, where it took 4.5 | **missed** |
| the same: renewals' p50; p99, and writes' p99, in ms | 7.1; 18.3; 30.8 | 4.6; 14.1; 21.8 | 2.5; 7; 11 | **missed** |
| 3,000 nodes and 12,000 writes a second, riding, with eight cores for servers and fleet together: cores | 2.08 | 1.54, 1.72, 1.81 | | |
| peak writes a second, 16 to a message, with eight cores for servers and callers together | 259,000 | 267,000 to 319,000 | 450,000, on four cores a server | not shown |
| the leader's loop for each of those, in µs | 3.3 | 1.9 | | |
| the leader's CPU for each relayed heartbeat at its peak, in µs | 2.65 | 0.95 | | |

### What the fixes since e249da6 cost

`main-job.yaml`, three runs of each commit in turn, on 32 cores that ran nothing else. All six passed, and lost no lease. The first run of `e249da6` was disturbed by the machine.

| | `e249da6` | `da55d72` |
|---|---|---|
| servers' cores | 4.63, 4.42, 4.24 | 4.44, 4.48, 4.48 |
| renewals, p99 in ms | 21.8, 15.4, 12.9 | 16.8, 16.8, 15.4 |
| writes, p99 in ms | 30.8, 25.9, 18.3 | 21.8, 23.7, 21.8 |
| first grant, s | 1.27, 0.67, 0.70 | 0.61, 0.67, 0.60 |
| peak memory, MB | 775, 563, 557 | 587, 589, 581 |

Three runs cannot tell those apart, but for about 25 MB. The storms, run in the same way, do show a cost. No run of either commit lost a lease, or had an election without a fault.

| longest wait, in ms | `e249da6` | `1b33fa1` |
|---|---|---|
| `storm-cold-start.yaml`, with TLS | 459, 410, 484 | 1,325, 1,096, 351 |
| `fleet/flood.yaml`; the lab fell behind in all but the first, so those are void | 1,213, 1,027, 995 | 1,120, 1,175, 1,376 |
| `storm-many-shards.yaml` | 566, 568, 1,026 | **2,094, 2,652, and one run with a request given up: [all three fail](../bugs/full-size-waits.md)** |

`storm-cold-start.yaml` was run in the same way with all the bounds on callers in force. All six runs passed, and lost no lease. The bounds cost about half a second before the last shard is led.

| | `e249da6` | `651e1a5` |
|---|---|---|
| longest unled, s | 3.8, 3.2, 2.8 | 4.5, 3.8, 3.6 |
| longest wait, ms | 535, 214, 202 | 779, 342, 289 |

`main-job.yaml` was run in the same way near the end of the fixes. All six runs passed, and lost no lease. The servers use about 6% more CPU. The machine disturbed the first run of `e249da6`.

| | `e249da6` | `317e392` |
|---|---|---|
| servers' cores | 4.39, 4.26, 4.18 | 4.47, 4.53, 4.64 |
| renewals, p99 in ms | 21.8, 12.9, 14.1 | 16.8, 18.3, 18.3 |
| writes, p99 in ms | 28.2, 18.3, 20.0 | 21.8, 23.7, 25.9 |
| longest wait, ms | 548, 555, 541 | 556, 555, 552 |
| first grant, s | 0.69, 0.62, 0.59 | 0.64, 0.73, 0.71 |
| peak memory, MB | 735, 572, 776 | 560, 543, 555 |

`harrowgate.yaml`, `fleet/rediscovery.yaml` and `make scenarios` have not been run on that commit or a later one.

### On slower cores

One run each of `651e1a5`, on 32 Xeon cores of 2.8 GHz, where the main job takes 6.4 cores and not 4.5. **None lost a lease or gave a wrong answer**, but only one passed.

| | verdict | longest wait | longest unled |
|---|---|---|---|
| `main-job.yaml` | pass | 1.93 s | 10.3 s |
| `harrowgate.yaml`: all three reshapes were done in 13 to 27 s each | void: the lab's eight cores were saturated | 2.8 s | 1.3 s |
| `fleet/flood.yaml` | void | 2.7 s | 2.3 s |
| `storm-cold-start.yaml`, with TLS | **fail**: as the fleet returned, hardly a write was served for 8 s, and 28,000 requests were given up | | 13.2 s |

What the fixes cost in availability is in each one's [page](../bugs/README.md). The rest of this page is of earlier commits.

## Failover

| longest that a shard is unled | faults | median | worst | target | |
|---|---|---|---|---|---|
| a node's process crashes: `bench/process-crashes.yaml` (A) | 10 | 27 ms | 31 ms | 100 ms (20) | met |
| 400 do: `bench/rack-crashes.yaml` (B) | 1, in a void run | | 470 ms | 400 ms (150) | **missed** |
| a rack loses power, with leases of 1 s: `bench/racks-lost.yaml` (A) | 10 | 1.28 s | 1.35 s | 1.15 s | **missed** |
| a rack and then the leader, with leases of 2 s: `bench/rack-then-leader.yaml` (D) | 10 | 2.26 s | 2.98 s | 2.6 s (2.3) | met by the median; three faults were over, so the run **failed** |
| a zone and the leader at once, with leases of 1 s: `fast-failover.yaml` (A, E) | 2 | | 1.58 and 1.62 s | 1.5 s | **missed** |

`fast-failover.yaml` met its other limits.

## Storms

Two runs of each (B, E). No request may wait over 2 s.

| | verdicts | longest wait | longest unled |
|---|---|---|---|
| `storm-cold-start.yaml`: the whole fleet and the leader lose power | pass, pass | 0.45, 0.41 s | 3.7, 3.7 s |
| `storm-short-leases.yaml`: a zone and the leader, with 480,000 shards | pass, pass | 0.56, 0.57 s | 3.4, 3.7 s |
| `storm-many-shards.yaml`: the same with 1.2 million, and leases of 10 s | pass, **fail** | 1.2, **2.8 s** | 13.5, 13.4 s |
| `fleet/narrow-links.yaml`: more packets than one server's link will pass | pass, pass | 0.90, 1.04 s | 2.8, 2.6 s |

After their leases ran out, the 400,000 shards of `storm-many-shards.yaml` were led again at 117,000 and 122,000 a second. The target is 100,000 (300,000).

## Servers that are short of CPU

In `squeeze.yaml` servers of two cores have a fifth of their CPU for 15 s. `254aa6c` lost 22,000 to 80,000 leases in it when they were renewed by name. In the runs below no valid
one lost a lease or changed leader, but **all save one missed the limit of 2 s on renewals' p99.9**. The limit on any wait is 5 s.

| renewals | commit | verdict | leases lost | p99.9 | longest wait |
|---|---|---|---|---|---|
| by name | D | **fail** | 0 | **2.27 s** | 3.2 s |
| | B | **fail** | 0 | **2.34 s** | 3.0 s |
| riding on heartbeats | D | **fail** | 0 | **2.18 s** | 3.7 s |
| | B | **fail** | 0 | **2.89 s** | 4.9 s |
| by name, on half the machine | A | void, pass, **fail** | **225**, 0, 0 | 5.76, 1.91, 4.07 s | 9.3, 2.4, 5.9 s |
| riding, on the other half meanwhile | A | void, **fail**, **fail** | 0, 0, 0 | 3.67, 2.18, 4.48 s | 9.4, 3.0, 6.3 s |

During the two void runs the host withheld 388 s of CPU, so they were squeezed harder than the workload asks. Two of the runs by name on half the machine, the first and last, were also not calm 3 s after the squeeze.

## Writes past the knee

![Writes and renewals served, against writes offered](overload.svg)

Each panel is one run (D). By name the servers have two cores, and riding they have one. Renewals served never fall below 38,000 a second, of 40,000 due, and no lease was lost. Past the knee the servers carry
71,000 to 92,000 writes a second by name, and 41,000 to 62,000 riding, so that line sags and is not flat. Both runs are void, since the lab sent 4% and 6% of its requests late: the rates
are true, and the waits are not. One write waited 6.7 s in the second.

## Slow servers and reshapes

One run each (C; the lossy leader E).

| in `workloads/fleet` | verdict | renewals' p99.9 | longest wait | longest unled |
|---|---|---|---|---|
| `slow-follower-leader-lost.yaml` | **fail**, by its present limit of 2 s | 1,316 ms | 5.9 s | 10.3 s |
| `slow-syncs.yaml` | **fail**, by its present limit of 2 s | 97 ms | 7.0 s | 7.1 s |
| `throttled-leader-lost.yaml` | **fail**, by its present limit of 2 s | 469 ms | 2.2 s | 0.9 s |
| `lagging-voter-leader-lost.yaml` | pass | 294 ms | 0.6 s | 0.04 s |
| `lossy-leader.yaml` | **fail**, by its present limit of 2 s | 178 ms | 2.1 s | 10.1 s |
| `follower-lost.yaml` | **fail** | 26 ms | **0.63 s** | 0.05 s |
| `flood.yaml` | void, within its limits | 263 ms | 1.0 s | 0.8 s |

The six workloads of `workloads/reshaping` passed, up to four at a time, and nothing in them waited over 0.4 s.

## The misses

- **A squeeze** keeps the slowest renewals waiting for over 2 s. By name that lasts throughout; riding, it is mostly in the first seconds.
- **A lost rack or zone** is led again 0.1 to 0.2 s later than the targets allow. If the leader is lost 0.3 to 0.7 s after a rack, with leases of 2 s, it is up to 0.4 s later. The crash of 400 processes is 70 ms over.
- **When a zone returns** with 1.2 million shards, writes [waited for over 2 s](../leases/quicker-grants.md#when-the-zone-returns). That has [since been traced](../bugs/storms-shut-out-writes.md).
- **The loss of a follower** kept a write waiting for 632 ms, against a limit of 500, and a renewal for 342 ms, against a target of 150. We have not traced why. So `make scenarios` does not pass.
- **Far past the knee the leader changed with no fault**, twice in one run and once in the other: see [overload-elects](../bugs/overload-elects.md).
- **The main job's** cores, p99 and first grant are 9%, 40% and 7% over their targets.

These were not run on those commits: `harrowgate.yaml`; anything against etcd; leases of 0.5 s, and what short leases cost; and from `workloads/fleet`, `drain`, `majority-away`, `overload`, `rediscovery`,
`restless-leaders`, `stale-record`, `third-and-leader-lost` and `third-lost`.

## How it was measured

The [lab](../../docs/evidence/lab.md) ran on a VM of 32 AMD EPYC cores, over loopback, with a fresh seed for each run. The VM ran nothing else, but its host had other tenants. Each commit had a fresh VM, and from B on
40 GB of its memory was touched first. A run is *void* if the lab itself sent over 0.1% of its requests late.

In order, A is `024f7c1`, B `6ab4672`, C `80b9742`, D `cddf3a4` and E `d1e8b14`. Flow control and routing changed between B and D.

```
make build
sudo bin/tenure-lab run workloads/main-job.yaml --sample 100
sudo bin/tenure-lab run workloads/squeeze.yaml --tls --sample 100    # and with --style riding
sudo make bench ROW=overload RUNS=1
sudo make scenarios                                                  # workloads/reshaping and workloads/fleet
```

Each of the other workloads has its command in its opening comment.
