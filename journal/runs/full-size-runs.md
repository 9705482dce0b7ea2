# Full-size runs after the redesign

Many workloads had been run only cut down, or before the last changes to the loop and the client. These are all the runs of one sweep, with the files and their seeds unchanged, on VMs of 32 EPYC cores that ran nothing else.
Each VM had up to 60 GB of its memory touched first. **No run that reached its timed period lost a lease or gave a wrong answer, but five workloads failed their limits.** None of the failures has been traced.

"Given up" is the count in the lab's last line of progress. It includes requests that the judge does not time. Where the longest wait is "endless", a timed one was given up.

## The largest sizes, at `69ddf734`

These had `--style riding --sample 100`. The host withheld under 4 CPU-seconds from each.

| workload | verdict | unled, s | longest wait, s | renewals' p99.9, ms | given up | |
|---|---|--:|--:|--:|--:|---|
| `three-regions.yaml` | **fail** | **9.68** | **endless** | **1,106** | 9 | four changes of leader, where the timeline calls for two |
| `large-restart.yaml`, with `--tls` | **fail** | **16.16** | 1.62 | 65 | 810 | a rejoin of 4.3 s |
| again | **fail** | **16.51** | **2.21** | 92 | 667 | 5.4 s |
| again | **fail** | **15.80** | 1.64 | 74 | 981 | 4.5 s |
| `large-state.yaml` | pass | 0.34 | 0.38 | 97 | 0 | a server replaced in 29.3 s |

In each restart the lab's cores were nearly full for 3 or 4 s, though it was not late enough to void the run. An earlier commit had passed with 10.6 s on a Xeon. We have not run the two in turn, so the cause may be the code or the machine.

`bench/narrow-large-fleet.yaml` ran once at each of this page's commits, and [never reached its fault](../bugs/full-links-lose-leases.md).

## The scenarios, at `b56ff466`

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

## Planned work

One run each, apart from the sweep, on a Xeon of 32 cores that had other work, with `state_mb` cut to 1.

| workload | verdict | | longest wait, s |
|---|---|---|--:|
| `dense-waves.yaml` | pass | 0.78 s unled for stops, and 0.34 s for drains | 0.26 |
| `handovers.yaml` | pass | a longest renewal of 35 ms | 0.11 |
