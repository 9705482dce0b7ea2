# Full-size runs

These are all the runs behind [the manual's figures](../docs/evidence/performance.md), the latest first. Unless stated they had a VM of 32 EPYC cores that ran nothing else, with 60 GB of its memory touched first, and `--sample 100`.
Its host had other tenants, and "withheld" is the CPU time for which the VM waited.

## The largest fleet, at `c9171e98`

The files and their seeds were unchanged, with `--style riding`. No run lost a lease.

| workload | verdict | unled, s | routers' lag, s | longest wait, ms | rejoin, s | replacement, s | cores | memory, MB | given up | withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `large-fleet` | pass | 5.61 | 0.41 | 954 | 1.8 | 12.1 | 6.96 | 2,561 | 0 | 3 |
| again | **fail** | 5.52 | **1.23** | 319 | 1.9 | 15.9 | 6.84 | 2,646 | 0 | 2 |
| again | pass | 5.12 | 0.49 | 532 | 2.0 | 13.6 | 7.00 | 2,525 | 0 | 3 |
| `large-restart`, with `--tls` | **fail** | **20.02** | | **endless** | 5.7 | | 7.10 | 3,743 | 2,416 | 12 |

None of the following is traced. The late router was a small one, 4.9 s after the fault, and the lab had kept routers from running for at most 0.24 s. In the first run a shard was unled for 4.9 s around the replacement, nearly all of it in choosing a holder.
In the restart, timed reads were given up, and the lab's cores were nearly full for 4 s. That run is 6 s slower than [is usual](fleet-restart.md), and one run cannot tell a regression from chance.

## Beside etcd, at `00bc6a3b`

These are rows of `make bench`, unchanged but for the sampling. No run lost a lease. All passed but etcd's three of `leader`, which broke its limits.

| `riding`; seeds 817890, 321045, 855818 | Tenure | etcd |
|---|---|---|
| cores | 1.085, 1.051, 1.033 | 1.896, 1.857, 2.080 |
| median, ms | 1.59, 1.61, 1.60 | 0.88, 0.88, 0.88 |
| p99.9, ms | 3.44, 3.46, 3.42 | 5.4, 95, 56 |
| first grant, s | 0.45, 0.41, 0.43 | 4.63, 4.72, 4.64 |
| memory, MB | 491, 479, 511 | 1,136, 1,167, 1,118 |
| renewals counted a second | 36,000 | 40,000 |

| `leader`: the longest wait of any request at each fault, ms | loss of power | kill | clean stop, until the process ends |
|---|---|---|---|
| Tenure, seed 9291 | 163, 667, 665, 667 | 129, 144, 133, 142 | 103, 103, 103, 67 |
| 585701 | 167, 665, 668, 628 | 116, 103, 141, 103 | 103, 103, 103, 28 |
| 198871 | 169, 659, 642, 651 | 151, 103, 103, 112 | 103, 103, 103, 40 |
| 692880, at `c9171e98` and not in turn | 155, 621, 665, 626 | 103, 145, 103, 103 | 95, 103, 103, 73 |
| etcd, seed 9291 | 2510, 2077, 2079, 1836 | 2082, 2552, 3650, 3061 | 816, 955, 518, 432 |
| 585701 | 1618, 2089, 2502, 1894 | 2167, 2301, 2906, 3164 | 648, 428, 1453, 525 |
| 198871 | 1956, 1916, 2232, 1686 | 3012, 2418, 2663, 2341 | 859, 254, 410, 369 |

**Every loss of power but a run's first costs about 0.46 s more.** That is untraced. Our earlier figure of 186 ms came from runs that were cut to one fault, which hid it.

In `reshape`, the longest renewals were 24 and 31, 22 and 22, and 18 and 15 ms. `batched` had one whole turn. Tenure served 2,400,000 and 3,750,000 renewals a second, on 2.1 and 2.7 cores, each with a p99 of 7 ms.
etcd, which cannot batch them, served 35,400 and 44,900, with p99s of 292 and 884 ms. A second turn repeated the first figure, and was stopped for lack of time during the next.
Every other row ran only with 20 nodes on crowded cores. That showed that it runs to a report, but most of those runs were void or failed.

## The main job, at `09d4ddbc`

Twelve whole runs would have taken most of an hour, so all had this shorter story. Its faults are closer together, which weighs on the percentiles. Each version ran under its own lab and client.

```
sed -e 's/^duration_s.*/duration_s: 50/; s/^state_mb.*/state_mb: 500/; s/at_s: 10/at_s: 2/; s/delay_s: 30/delay_s: 20/' workloads/main-job.yaml > short.yaml
sudo bin/tenure-lab run short.yaml --sample 100 --seed 40721
```

The three turns had seeds 40721, 9356 and 77113. The host withheld 18, 87 and 2 s from the older versions, and 9, 2 and 1 s from the newest. All twelve passed, and none lost a lease or gave up a request.

| | `cd13f83` | `6f57596e` | `09d4ddbc` | the same, riding |
|---|---|---|---|---|
| cores | 5.30, 5.27, 5.17 | 4.70, 4.99, 4.39 | 4.14, 3.99, 3.79 | 2.92, 2.77, 2.67 |
| renewals' median, ms | 23.7, 28.2, 18.3 | 6.47, 7.05, 5.44 | 2.96, 2.96, 2.96 | 2.41, 2.33, 2.29 |
| p99 | 142, 156, 120 | 21.8, 43.5, 18.3 | 9.15, 7.05, 7.05 | 5.88, 5.04, 37.2 |
| p99.9 | 254, 269, 273 | 105, 109, 105 | 91, 80, 94 | 13.5, 9.1, 111 |
| writes' p99, ms | 160, 183, 143 | 30.8, 56.5, 28.2 | 12.9, 12.9, 11.9 | 11.3, 12.9, 10.9 |
| longest wait, ms | 734, 747, 800 | 363, 388, 304 | 159, 156, 163 | 138, 149, 145 |
| unled, s, with a ttl of 10 | 10.24, 10.42, 10.25 | 10.22, 10.29, 10.21 | 10.21, 10.21, 10.20 | 10.16, 10.16, 10.16 |
| replacing a server, s | 5.6, 5.4, 5.1 | 4.4, 4.5, 4.4 | 3.7, 3.7, 3.8 | 3.8, 3.7, 3.7 |
| first grant, s | 3.44, 2.00, 1.98 | 0.76, 0.90, 0.65 | 0.46, 0.44, 0.42 | 0.43, 0.50, 0.40 |
| memory, MB | 953, 949, 929 | 535, 583, 564 | 710, 706, 751 | 803, 731, 791 |

The riding p99 of 37 ms is untraced. `go run ./verify/peak` ended each turn, with 408,654, 403,286 and 400,900 writes a second. Its longest heartbeats were 46, 50 and 47 ms.

## Routers, lookups and rebalancing, at `23dc79b5`

The files and their seeds were unchanged. All but `fleet/rebalance` had `--style riding`. No run lost a lease or gave up a request.

| workload | verdict | unled, s | longest wait, ms | renewals' p99.9, ms | | withheld, s |
|---|---|--:|--:|--:|---|--:|
| `routers` | pass | 3.11 | 172 | 71 | routers 0.41 s late, and filled in 6.0 s | 161 |
| again | pass | 3.12 | 169 | 47 | 0.39 s; 6.3 s | 71 |
| again | pass | 3.10 | 164 | 36 | 0.36 s; 5.0 s | 2 |
| `bench/lookups`, before each of those | pass | 3.23 | 365 | 106 | 3.09 s for the rack that is lost in calm; lookups' p99 214 ms | |
| again | pass | 3.19 | 500 | 106 | 3.10 s; 268 ms | |
| again | pass | 3.18 | 307 | 71 | 3.10 s; 205 ms | |
| without its surge | pass | 3.11 | 62 | 15 | 3.09 s; 8 ms | |
| `fleet/rebalance` | pass | 0.09 | 104 | 20 | done in 29.4 s, within 3.4% of the shares | 8 |
| `large-rebalance` | **fail** | **0.61** | 503 | 32 | done in 167 s, within 2% | 13 |
| `large-fleet` | pass | 5.83 | 334 | 105 | routers 0.75 s late | 2 |

These scenarios followed, at `ec60835b`, while the host withheld three to eleven cores. None lost a lease. The requests that were given up are ones that the judge does not time.

| in `fleet` | verdict | unled, s | longest wait, s | renewals' p99.9, ms | given up |
|---|---|--:|--:|--:|--:|
| `third-lost` | pass | 10.21 | 0.05 | 24 | 0 |
| `stale-record` | pass | 1.74 | 1.53 | 122 | 11,316 |
| `lagging-voter-leader-lost` | pass | 0.62 | 0.66 | 285 | 18,063 |
| `healing` | pass | 0.23 | 0.23 | 119 | 0 |

### Why `large-rebalance` failed

Renewals waited over 150 ms in four of its 240 seconds: 307, 343, 168 and 382 ms. The move that took too long fell in the last. In the first and the last the lab itself sent 598 and 952 requests late, and in no other second any.
The leader cannot have stood still for all that time, since some 20,000 heartbeats would then have waited, and the p99.9 was 32 ms.

We suspected the collector of the lab's workers, which have one thread. A quarter of the fleet on eight shared Xeon cores did not bear that out. Collections there took 160 to 460 ms, but no renewal waited over 75 ms,
and no shard was unled for over 0.12 s. That run was void, since its lab was late with 0.4% of its requests. A smaller one found [another bug](bug-start-touches-4-gb.md).

So we ran it whole again, at `fb4eb54e`, with `GODEBUG=gctrace=1` and a process on each core that noted any stall of 150 ms. It **failed again, at 0.53 s**. It was done in 168 s and lost no lease, and its longest wait was 490 ms.
No core stalled. Renewals were slow in seconds 55, 158, 159 and 178, and the slow move began at 178.5 s. We kept only each worker's last collection. Two of the four workers that receive the moves began theirs at 158.9 and 178.4 s, and marked for 657 and 625 ms on one thread.
So the lab's collector is the likely cause of that failure. It holds up 1,667 nodes at once, and the runtime adds no thread while it collects.

**It is not the only cause.** As an experiment we turned off the workers' collector for the timed period, at `c9171e98`. That run **failed too, at 0.81 s**, in second 34. Requests then waited for up to 1.26 s, though the lab was late with only 9.
It was late with 1,205 in second 97. The run gave up 6,580 untimed requests and lost no lease, and the host withheld 18 s. Those stalls are untraced, and the change was not kept.

## The first sweep after the redesign

Many workloads had been run only cut down, or before the last changes to the loop and the client. These are all the runs of one sweep, with the files and their seeds unchanged, on VMs of 32 EPYC cores that ran nothing else.
Each VM had up to 60 GB of its memory touched first. **No run that reached its timed period lost a lease or gave a wrong answer, but five workloads failed their limits.** None of the failures had then been traced.

"Given up" is the count in the lab's last line of progress. It includes requests that the judge does not time. Where the longest wait is "endless", a timed one was given up.

### The largest sizes, at `69ddf734`

These had `--style riding --sample 100`. The host withheld under 4 CPU-seconds from each.

| workload | verdict | unled, s | longest wait, s | renewals' p99.9, ms | given up | |
|---|---|--:|--:|--:|--:|---|
| `three-regions.yaml` | **fail** | **9.68** | **endless** | **1,106** | 9 | four changes of leader, where the timeline calls for two |
| `large-restart.yaml`, with `--tls` | **fail** | **16.16** | 1.62 | 65 | 810 | a rejoin of 4.3 s |
| again | **fail** | **16.51** | **2.21** | 92 | 667 | 5.4 s |
| again | **fail** | **15.80** | 1.64 | 74 | 981 | 4.5 s |
| `large-state.yaml` | pass | 0.34 | 0.38 | 97 | 0 | a server replaced in 29.3 s |

In each restart the lab's cores were nearly full for 3 or 4 s, though it was not late enough to void the run. An earlier commit had passed with 10.6 s on a Xeon. We have not run the two in turn, so the cause may be the code or the machine.

`bench/narrow-large-fleet.yaml` ran once at each of this page's commits, and [never reached its fault](bug-full-links-lose-leases.md).

### The scenarios, at `b56ff466`

Each ran once, by the command in its opening comment. Those of `fleet` also had `--sample 100`. The six of `reshaping` ran side by side, on five cores each.
Over the rows from `follower-lost` down, the host withheld six or seven cores on average.

| workload | verdict | unled, s | longest wait, s | renewals' p99.9, ms | given up |
|---|---|--:|--:|--:|--:|
| `fleet/throttled-leader-lost` | pass | 0.99 | 0.71 | 421 | 0 |
| `fleet/slow-follower-leader-lost` | **fail** | 11.74 | **endless** | **2,066** | 91,900 |
| `fleet/lossy-leader` | pass | 10.11 | 0.87 | 91 | 0 |
| `fleet/slow-syncs` | **fail** | 6.48 | **8.31** | 34 | 143,437 |
| `fast-failover` | **fail** | **1.65** | 0.16 | 69 | 0 |
| `reshaping/empty-disk` | pass | 0.11 | 0.09 | 33 | 0 |
| `reshaping/old-disk` | pass | 0.05 | 0.06 | 25 | 0 |
| `reshaping/split-while-joint` | pass | 0.06 | 0.18 | 109 | 0 |
| `reshaping/learner-killed` | pass | 0.19 | 0.16 | 116 | 0 |
| `reshaping/leader-killed` | pass | 0.24 | 0.26 | 184 | 0 |
| `reshaping/removed-unawares` | pass | 0.58 | 0.67 | 104 | 0 |
| `fleet/follower-lost` | pass | 0.17 | 0.14 | 52 | 0 |
| `fleet/drain` | pass | 0.44 | 0.04 | 20 | 0 |
| `fleet/third-and-leader-lost` | pass | 10.33 | 0.18 | 104 | 0 |
| `fleet/restless-leaders` | pass | 11.49 | 0.58 | 350 | 0 |
| `fleet/majority-away` | pass | 0 | 0.10 | 33 | 210,007 |
| `fleet/rediscovery` | pass | 2.98 | 0.23 | 149 | 0 |
| `fleet/overload` | pass | 0.44 | 1.02 | 113 | 0 |
| `fleet/flood` | pass | 1.04 | 0.83 | 386 | 0 |
| `fleet/narrow-links` | pass | 2.50 | 1.06 | 414 | 0 |

We stopped `fleet/third-lost` while it loaded its state. These were not run: `large-rebalance.yaml`, and from `fleet`, `stale-record`, `lagging-voter-leader-lost`, `rebalance`, `rolling-upgrade`, `healing` and `all-restart`.

### Planned work

One run each, apart from the sweep, on a Xeon of 32 cores that had other work, with `state_mb` cut to 1.

| workload | verdict | | longest wait, s |
|---|---|---|--:|
| `dense-waves.yaml` | pass | 0.78 s unled for stops, and 0.34 s for drains | 0.26 |
| `handovers.yaml` | pass | a longest renewal of 35 ms | 0.11 |

## The many-machine story on narrow links

`machines/new-cluster.yaml` ran once with `--packets 30000`, at `badb8a66`, on 16 cores of a crowded Xeon. It was void, since the lab fell behind. No lease was lost, the longest wait was 2.02 s, and the swap under load took 121 s against 60.
Such a link carries 120 MB/s at most, and one follower serves two of the three newcomers. They took 95 s, where the third took 57. With no load the swap took 54 s, so this limit cannot be met under load unless the leader or a newcomer serves a snapshot too.

## The release's workloads

Each ran whole and by name, on 32 Xeon cores. All four passed. The second pair had other checks beside it.

| workload | commit | cores | renewals' p50; p99, ms | writes' p99, ms | longest wait, ms |
|---|---|--:|--:|--:|--:|
| `main-job.yaml` | `cef9d8cc` | 2.66 | 2.49; 4.6 | 8.4 | 131 |
| | `340879ce` | 2.39 | 2.97; 10.9 | 20.0 | 148 |
| `harrowgate.yaml` | `cef9d8cc` | 3.03 | 2.49; 7.7 | 12.9 | 154 |
| | `340879ce` | 2.76 | 2.49; 10.9 | 16.8 | 143 |

## Why a second loss of power costs more

We suspected the slow pace of views, but with the quick pace the second loss in `bench/leader.yaml` still cost 677 ms, in a run that was void. With 9 s of calm before it, in place of 1.5, it cost 144 ms.
That fits nodes which have yet to dial a restarted server again, and so wait 600 ms before they dial in a hurry.
