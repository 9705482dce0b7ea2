# Long searches and scenarios on earlier commits

[Testing](../docs/evidence/testing.md) describes these tests. Each result below is of the commit that it names. [A later sweep](full-size-runs.md) repeated most of the scenarios.

## The last long runs

| | commit | what it covered | result |
|---|---|---|---|
| `make sim SEEDS=100000` | 37c8fe4, c3501e3 | | one seed, and then two, did not serve in time; [both causes are fixed](bugs.md) |
| the same | f9a5942 | 182 simulated hours, 138,472 reshapes, 22 million answers; every fault met every phase. A fifth of the seeds again, with the fleet spread | no promise broken; service at most 1.5 s after healing |
| the same, with rollbacks at any moment and slow servers | a735d50 to 5bb515c, four times | | 34, 21, 8 and 2 seeds failed; see [slow-servers](slow-servers.md) and [recovery](recovery.md) |
| the same | c3e55c3 | 195 simulated hours, 137,898 reshapes, 22 million answers, 29,572 disks rolled back | no promise broken; 13 runs excused, as described below; service at most 1.7 s after healing at ordinary speeds. They pass at 8166764 too |
| the same, with laggards, witnesses and strict restarts | da55d72 | 145,139 reshapes, 52,082 disks rolled back | nothing lost by default; 130 runs excused under `--restart=majority`. Five seeds missed a limit of time: four where only some servers had accepted the risk, and one by a slip of the simulator's. Both are mended, and those five pass |
| `tenure-lab hostile --seed 6000000` | 52de664 | stopped after at least 37,000 seeds, which is over 50,000 clusters | five had no write for 2.06 to 2.1 s: the zoned 6012449, 6013444, 6022033 and 6030096, each with [two lossy leaders in a row](bug-sick-leaders-in-a-row.md), and [6037665](bug-runs-of-terms.md), beside two hung stores |
| `tenure-lab campaign --seed 22 --for 8m --parallel 7` | 34e4b31 | 49 runs; 367 faults, 156 reshapes | 47 passed, one was void, and **one failed**: a write waited 3.2 s |
| the same with `--for 7m30s --parallel 5`, on 20 cores | 82f51f0 | 31 runs; 235 faults, 92 reshapes; 33 of the 36 pairs of fault and phase | all passed |
| `make powercut`, seeds 1000 to 1599 | 0380f1d | 4,542 power cuts, 168,477 more imagined, 2,575 snapshots installed, 893 disks spoilt, 1.3 million answers | no promise broken |
| `make mutants` | e6020b3 | 135 hunts: 37 by the simulator, 18 by power cuts, 80 by named tests | all found, in 5 min 17 s with `GOMAXPROCS=16` on a busy machine |

The failed run (2200027) gave no wrong answer. Three of its five voters were slow from the moment that they started, while using little CPU. The lab had probably seated them
on one core, and its share of cores may have included the one that takes all of that machine's disk interrupts. That was not proved, and nothing in Tenure was changed for it. The same workload
passed when replayed alone, and in the second campaign, which kept off that core and ran fewer at a time. Those are easier conditions, and do not cancel the failure.

## Hostile clusters

Of 100,000 clusters at e249da6, from seed 100,001, 10 broke a rule, and [all of those now pass](accusations.md). The whole search has not been repeated on this code. Of 22,000 later clusters, from seed 4,000,000, [12 broke a rule](bug-runs-of-terms.md), and those are known issues. `stories_test.go` has troubles that it seldom or never draws.

## PostgreSQL

`make acceptance` has [the example's tests](postgres-safety.md#what-is-tested). These are the last runs by hand, each on five cores of a machine that was shared with much other work. The scripts are a tester's who had not written the code,
and are not in this repository. The data was in memory, except in the last row.

| | commit | result |
|---|---|---|
| the 55 acceptance tests of PostgreSQL and `hold` | 9556681 | 54 passed, two of them as expected failures. **One failed**, for [a fault of `hold`'s](bug-hold-paused-briefly.md) that is fixed, and passes since. While the host was taking half of the machine's CPU, most that were tried timed out |
| 33 scripts that reproduce 17 bugs | 9556681 | 30 passed. One missed its moment, and passed on bfb7d7f with its data on a disk. **Two fail**: both are [hold-and-watchdog-gone](bug-hold-and-watchdog-gone.md), with a database that has no process to kill |
| 23 new seeds of a storm, 3101 to 3123, of a minute each | 6528b8b, five on bfb7d7f | all 22,262 acknowledged rows were kept, and the nodes ended the same. 378 faults were drawn, with 159 reigns, 34 rewinds and 25 clones. Two seeds were run again, since Tenure's `init` had timed out |
| `make failover`, without Patroni | bfb7d7f | [the first row](../examples/postgres/README.md#how-long-commits-stop); no row lost. Minutes later the medians for a kill and a switchover were 0.79 s and 0.75 s, and those of 1ab1ba1, which has no mark and no parent process, 0.78 s and 0.86 s |

The storm crashes, freezes and wipes nodes and moves the shard, also in the middle of rewinds and promotions. Twenty of its seeds put back old copies, 44 in all, of a node's directory or its data. Each time another node had first been left behind,
and as a rule the third was then lost. It cut no power.

These are of [the stand-in](bug-pg-resumed-memory-image.md), by its author, on four starved cores. The data was in memory, and the runs were of 4428631 or of the same example just before it was rebased.

| | result |
|---|---|
| the 66 acceptance tests of PostgreSQL | 65 passed. `TestAcceptancePostgresByOneCommand` timed out before its script had printed anything, and passed alone. An earlier run on a saturated disk was stopped after four tests had timed out; all four passed in memory |
| 32 of the 33 scripts | 30 passed, and the two of hold-and-watchdog-gone fail as before. That of a hung disk was not run |
| 20 new seeds of the storm, 7301 to 7320, of a minute each | all 20,271 acknowledged rows were kept, and the nodes ended the same. 190 faults were drawn, with 137 reigns, 34 rewinds and 5 clones. A standby was put back 35 times as the primary was lost, 21 times with its witness and without falling into doubt. Five seeds were run again, since Tenure's `init` had timed out |
| seeds 7201 to 7211, with plain copies only | nine kept all 6,066 rows. In two, `init` timed out, and they were not run again |
| before the stand-in, on ea29f3c | seeds 7101 to 7106, of 40 s, kept all 6,116 rows. Seeds 7309, 7313 and 7318 kept all 4,772, through five images. So the storm does not show the bug that the stand-in mends; its acceptance test does |

## Scenarios

Each workload in `workloads/reshaping` and `workloads/fleet` opens with what it shows and its command. `make scenarios` runs
them all, as root on 32 cores; `SCENARIOS=FILE` runs one. These are single runs on one machine, which other work shared.
No run had a wrong answer, and none in these tables lost a lease. They are of earlier code, and `narrow-links` failed twice before [its latest runs](figures-later.md) passed: on real machines
[one run of two](topology.md#the-numbers) had a wait of 4.8 s, and at 8166764 its only run had a write that waited 2.9 s.

The fleet's have 4,000 nodes, 120,000 shards, the rates of `main-job.yaml` and 2 GB of state. `flood` has 100 MB, and half the usual writes outside its surge.

| `fleet/`, on f9a5942 | figures (limit) | longest renewal | verdict |
|---|---|---|---|
| `rediscovery` | rejoined in 1.5 s (5), all led in 8.4 s (15), no election | 54 ms | pass |
| `stale-record` | from the mending, rejoined in 1.7 s (5) and all led in 2.8 s (15); no election | 229 ms | pass |
| `third-lost` | led in 10.2 s (12) | 21 ms | pass |
| `third-and-leader-lost` | led in 10.8 s (15) | 164 ms | pass |
| `restless-leaders` | 8 leader changes, led in 11.5 s (15) | 169 ms | pass |
| `majority-away` | no grants (0) | 16 ms | pass |
| `narrow-links` | 100 MB of state; longest wait 1.6 s (2), at the loss of the leader | 1,595 ms | pass |
| `overload` | 50,000 writes of 16 KB a second offered; longest wait 0.35 s (2); at most 802 MB | 331 ms | pass |
| `flood` | 350,000 small writes a second offered to two cores; longest wait 0.71 s (2); at most 643 MB | 346 ms | **void**: the lab was late |
| `drain` | 400 nodes drained in 0.5 s, longest unled 0.28 s (1) | 110 ms | pass |

All ten passed on 04a7319, where `flood`'s longest wait was 0.43 s. On 82f51f0 it had missed, with 2.17 s; [the journal](overload.md#writes-that-may-not-be-shed) has the cure.
In `stale-record` a read that falls due before its node has rejoined waits for that, up to 2.0 s here.

Earlier commits missed in `stale-record` (renewals of up to 3.3 s, and elections), `overload` (3.5 s), `flood` (101,597 leases lost) and `drain` (60 shards never led again).

Those for reshaping have 200 nodes, 6,000 shards and 1,000 writes a second. Waits while no majority can meet are excused.

| `reshaping/`, on f9a5942 | longest wait, ms (limit 2,000) | longest catch-up, s | verdict |
|---|---|---|---|
| `leader-killed` | 203 | 3.4 | pass; on 805eecd a restarted server had panicked |
| `split-while-joint` | 117 | 2.6 | pass |
| `learner-killed` | 292 | 17.6 | pass, with no election |
| `removed-unawares` | 134 | 2.6 | pass, with no election |
| `old-disk` | 125 | 1.2 | pass |
| `empty-disk` | 135 | 1.2 | pass |

[journal/bugs.md](bugs.md#found-by-the-scenarios) has the cause and the fix of each miss.
