# Against the release of format 9, on a quiet machine

We ran `f716d47a` and the present version in turn, three times each, on a VM of 32 AMD EPYC cores that ran nothing else. Its host had other tenants, and each section had a fresh VM.
Every run is here, in order, and none was repeated. Times are in ms unless stated.

**The two versions did not do the same work in the lab.** `f716d47a` has no `--positions` or `--spread`, so it ran without them, and the present version ran with `--positions quorum`.
Each used its own lab and client, with the same workload file and seed. Everything was built without cgo, and ran over loopback without TLS.

## The cost of serving

The present version is `404742ec`. All twelve runs of the lab passed, lost no lease and sent no request late. In each turn the VM's cores waited 1, 18 and 2 s for their host under `f716d47a`, and 11, 11 and 3 s under the present version.

| | `f716d47a` | `404742ec` |
|---|---|---|
| an idle server: cores | 0.081, 0.100, 0.091 | 0.034, 0.045, 0.037 |
| `steady.yaml`, riding: servers' cores | 2.82, 3.06, 2.81 | 2.36, 2.59, 2.56 |
| renewals' median | 2.3, 2.5, 2.4 | 2.4, 2.5, 2.5 |
| renewals' p99 | 8.7, 4.6, 4.3 | 4.9, 4.8, 4.7 |
| writes' p99 | 14.1, 10.0, 9.2 | 11.9, 12.9, 12.9 |
| longest wait | 34, 20, 40 | 28, 40, 62 |
| a server's memory, MB | 600, 593, 593 | 664, 649, 663 |
| the same with counted packets of 1,500 bytes: the busier follower's packets in, thousands a second | 34.0, 34.6, 33.9 | 31.3, 32.2, 32.3 |
| the other follower's | 33.6, 34.6, 33.8 | 31.1, 29.1, 30.3 |
| the leader's | 16.1, 17.3, 16.5 | 14.3, 13.6, 13.9 |
| servers' cores | 2.94, 3.60, 3.47 | 2.56, 3.11, 2.86 |
| peak writes, thousands a second | 381, 328, 351 | 347, 286, 345 |
| their p99 | 71, 77, 72 | 73, 99, 67 |
| the longest heartbeat meanwhile | 51, 54, 59 | 48, 48, 47 |

**The peak has not risen.** It was lower in each of the three turns, though the ranges overlap. We took the server with the fewest packets for the leader.

```
make build drivers && CGO_ENABLED=0 go build -o bin/peak ./verify/peak
bin/peak
bin/tenure-lab run workloads/bench/steady.yaml --style riding --sample 100 --positions quorum
sed 's/^duration_s.*/duration_s: 8/
     s/^timeline.*/timeline: [{at_s: 7.9, do: lose_packets, target: [s1], from: [servers], percent: 1, for_s: 0.01}]/' workloads/bench/steady.yaml > packets.yaml
sudo bin/tenure-lab run packets.yaml --style riding --sample 100 --positions quorum
```

The brief fault in `packets.yaml` is there only because it makes the lab limit packets to 1,500 bytes, and count them.
The idle servers are three of four cores each, with no node. Their figure is the mean of their time in `/proc/PID/stat`, over 8 s that began 3 s after `tenure cluster init`.

## etcd's API

These runs were part of the same turns. The present `etcd-load` called all three systems, for 1.5 s a row, with servers of four cores and 20 cores for the callers. etcd is 3.7.5.
Each of Tenure's nodes held one shard, and none lost it. With 2,000 nodes or more Tenure [gives this API a third of its cores](../../docs/use/etcd.md), so the last column is what a real fleet would see.

| | etcd | `f716d47a`, 100 nodes | `404742ec`, 100 nodes | `404742ec`, 2,000 nodes |
|---|---|---|---|---|
| puts from 256 callers, thousands a second | 31.1, 30.9, 30.8 | 23.3, 22.9, 23.0 | 32.2, 30.2, 32.9 | 23.0, 22.6, 23.2 |
| transactions, likewise | 24.8, 25.1, 28.5 | 23.1, 22.7, 22.4 | 29.3, 26.2, 29.8 | 22.5, 22.4, 22.5 |
| gets, likewise | 65.5, 72.9, 79.6 | 30.6, 30.7, 30.6 | 88.4, 90.9, 95.7 | 50.7, 50.7, 51.1 |
| keep-alives, likewise | 70.6, 71.1, 72.8 | 77.5, 72.8, 76.7 | 74.8, 89.7, 80.0 | 74.4, 73.4, 75.4 |
| ranges of 1,000 from 16 callers, thousands a second | 1.77, 2.03, 2.08 | 0.85, 0.82, 0.83 | 3.26, 3.43, 3.20 | 2.70, 2.69, 2.77 |
| gets of 100 KB, likewise | 8.45, 8.90, 9.21 | 1.99, 1.97, 1.97 | 7.22, 7.54, 7.27 | 6.89, 6.78, 6.98 |
| the first 10 of 100,000 keys: median | 16.6, 14.5, 8.2 | 34, 47, 40 | 0.7, 0.7, 0.7 | 0.9, 0.9, 0.8 |
| from a put to a follower's watcher: median | 1.5, 1.3, 1.3 | 15.0, 14.8, 14.8 | 1.6, 1.4, 1.4 | 1.8, 1.9, 1.5 |
| 100 keep-alives on a stream: median | 1.2, 0.9, 0.9 | 7.5, 8.8, 7.9 | 2.9, 2.9, 2.6 | 3.4, 3.4, 2.9 |

```
table() { taskset -c 12-31 bin/etcd-load table --each 1500ms --only 'x256|x16|100.keep|watcher|first' "$@"; }
table --tenure PATH/TO/tenure
table --system etcd
table --nodes 2000
```

## The main job, and leases of one second

The present version is `d4e293d0`. Each turn ran both workloads. All twelve runs passed and lost no healthy lease, and the present version lost no confirmed write, which the older lab does not count.
**The host disturbed the first turn:** the VM's cores waited 389 s for it under `f716d47a` and 39 s under the present version, against 5 to 8 s in the others.

| `main-job.yaml`, by name | `f716d47a` | `d4e293d0` |
|---|---|---|
| servers' cores | 5.00, 4.25, 4.08 | 4.21, 3.87, 3.72 |
| renewals' median | 3.8, 3.0, 3.0 | 3.2, 3.0, 3.0 |
| renewals' p99 | 43.5, 11.9, 10.0 | 15.4, 14.1, 10.0 |
| writes' p99 | 47.5, 15.4, 14.1 | 21.8, 20.0, 15.4 |
| longest wait | 272, 194, 201 | 207, 192, 189 |
| longest unled, s | 10.21, 10.20, 10.21 | 10.20, 10.20, 10.20 |
| handovers' p99 | | 196, 200, 195 |
| shards that waited for a quorum | | 2,378; 2,380; 2,379 |
| a server's memory, MB | 809, 765, 787 | 800, 830, 817 |

The cores are 0.91 of what they were in the two calm turns, and renewals wait about as long. An earlier single run with 2.6 cores and a p99 of 4.7 ms had `--style riding`, and does not compare with these.

| `fast-failover.yaml`, riding | `f716d47a` | `d4e293d0` |
|---|---|---|
| longest unled after the zone and the leader, s | 1.41, 1.41, 1.38 | 1.37, 1.32, 1.38 |
| after the rack | 1.15, 1.16, 1.15 | 1.11, 1.06, 1.07 |
| after the zone's return | 0.41, 0.40, 0.39 | 0.80, 0.80, 0.92 |
| shards that waited for a quorum | | 14,788; 14,795; 14,794 |
| longest wait | 156, 178, 164 | 192, 182, 169 |
| renewals' p99 | 8.6, 8.4, 7.4 | 18.3, 12.9, 14.8 |
| writes' p99 | 15.4, 14.2, 14.1 | 43.5, 25.9, 30.8 |
| servers' cores | 3.54, 3.37, 3.24 | 3.18, 2.85, 2.97 |
| a server's memory, MB | 754, 769, 736 | 809, 839, 812 |

**An eighth of the shards waited for a quorum, and that time does not count as unled.** The workload's zone is nodes 1,000 to 2,332, which lies across two of the three zones that `--spread` makes, so those shards lost two replicas of three.
The p99 of renewals and of writes is about twice what it was. We did not run the present version without quorums, so we cannot say how much of that is their cost.

```
sudo bin/tenure-lab run workloads/main-job.yaml --sample 100 --positions quorum
sudo bin/tenure-lab run workloads/fast-failover.yaml --style riding --sample 10 --positions quorum --spread
```

## Planned moves

The present version is `5e7cb423`, and `handovers.yaml` had its whole state. No run lost a healthy lease, and the present version lost no confirmed write. The VM's cores waited 17 s for their host in the first run of `f716d47a`, and under 5 s in the others.

| `handovers.yaml`, riding | `f716d47a` | `5e7cb423` |
|---|---|---|
| verdict | **void**, **fail**, pass | pass, pass, pass |
| handovers' median | | 88, 87, 87 |
| handovers' p99 | | 212, 211, 211 |
| longest unled | 935; 1,161; 135 | 266, 272, 273 |
| renewals' median | 6.5, 6.3, 5.8 | 8.5, 8.4, 8.4 |
| renewals' p99 | 26, 18, 12 | 24, 23, 24 |
| renewals' p99.9 | **276**, **502**, 26 | 47, 36, 44 |
| writes' p99 | 39, 19, 20 | 31, 31, 32 |
| longest wait | 957; 1,116; 110 | 155, 108, 118 |
| servers' cores | 8.30, 8.22, 7.80 | 8.37, 8.02, 8.15 |
| a server's memory, MB | 2,448; 2,401; 2,461 | 1,930; 1,959; 1,923 |
| first grant of 2 million shards, s | 10.3, 7.7, 7.8 | 9.0, 9.5, 9.4 |

The first two runs of `f716d47a` missed the limit of 250 ms on renewals, and in the first the lab sent 0.2% of its requests late. The older lab does not report handovers' times.
With positions a handover includes the standby's lag, which the lab moves between 0 and 200 ms.

```
sudo bin/tenure-lab run workloads/handovers.yaml --style riding --sample 100 --positions quorum
```

## The large fleet

The present version is `ee9bfb4e`, with quorums and a replica in each zone. The first run of `f716d47a` was stopped after ten minutes, while the VM's cores waited 998 s for their host, and has no figures.
They waited 23 s in the last run of the present version, and at most 6 in the others. No run lost a healthy lease, and the present version lost no confirmed write.

| `large-fleet.yaml`, riding | `f716d47a` | `ee9bfb4e` |
|---|---|---|
| verdict | none, **void**, **fail** | **fail**, **fail**, **fail** |
| longest unled, s | none, 7.57, 6.87 | 5.89, 5.98, 6.58 |
| longest until routed, s | | 6.15, 6.40, 6.97 |
| the last expiry, s after the fault | | 4.21, 4.14, 4.45 |
| longest wait | none, 1,816, 997 | 646, 570, 764 |
| handovers' p99 | | 724, 808, 1,135 |
| servers' cores | none, 7.94, 7.17 | 8.16, 8.04, 8.76 |
| a server's memory, MB | none, 2,885, 2,875 | 1,995, 2,034, 2,058 |
| routers are filled, s | none, 9.5, 10.8 | 4.0, 4.0, 4.2 |

The limit of 4.5 s was missed each time, and that of 2,000 MB twice. From the first expiry to the last grant took 2.7 to 3.4 s, or 4 to 5 µs a shard, where the target is 1.5.

```
sudo bin/tenure-lab run workloads/large-fleet.yaml --style riding --sample 100 --positions quorum --spread
```
