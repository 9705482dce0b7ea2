# The gate in two phases

[The gate](gate.md) ran its timed lanes beside 5,900 s of simulation, which was in the kernel's idle class. It refused three changes of nine, each in a lane on the real clock.
Now the lanes that only compute run first, and the timed ones have the machine to themselves.

**The new order has not been timed whole, and it is not proved that the searches caused those refusals.** All figures here are from two to four cores of a machine whose load average was 15 to 280.

## The forecast, on 32 cores

| phase | s | from |
|---|--:|---|
| building | 40 to 90 | 34 s with a warm cache |
| computing | 230 to 270 | 7,100 s of CPU in [the last whole run](gate.md), and the tests that have been added since |
| timed lanes | 330 to 420 | `race` took 370 s beside the searches. `acceptance` took 270 s, and the power cuts follow it in two rounds |

**The forecast was wrong.** The first whole run, from a clean clone, took 1,213 s: 116 to build, 387 to compute, and 709 for `race`, which needs 5,100 s of CPU and has nine cores.
The other timed lanes had ended after 500 s. So the next gain is to give `race` their cores, or less to do.

## What each change gained

| change | gain |
|---|---|
| the power cuts get 16 cores, and not 8 | two rounds in place of four, or about 90 s off the longest path. That is reckoned, and not measured |
| the audit sizes its lists before it fills them, and no longer copies a call to the heap for each grant | judging took 203 s on four cores, and then about 105 s. Growing lists had been a third of its profile, and the collector over half |
| the audit writes its record only if it fails | no time was measured. Some hundreds of megabytes no longer go to the disk beside another lane's syncs |
| `GOGC=400` for the simulated tests | not measured alone |

The searches keep all their seeds. They already collect garbage seldom, and their profile is flat.

## `make test`

With `-short` it still took over 1,500 s of CPU, since only 17 files heeded that flag. Of 1,708 tests, 316 took two seconds or more, and they had nine tenths of the time.

| option | why, or why not |
|---|---|
| **one list of slow tests, given to `-skip`** | It was made from a measured run, and a new test runs until somebody lists it. It must be kept up by hand |
| a check of `testing.Short` in each test | 300 edits, in files that were all being changed |
| more end-to-end tests at once | They also compute: the timed half took 950 s of CPU, which two cores cannot give in five minutes |

On two crowded cores it then took 354 s, with everything compiled. Of those, 30 went to a test that failed by timing out, and 64 to the simulator's 150 seeds. Since then it plays 40 seeds, which took 28 s,
and 39 newer tests are on the list. It then passed in **297 s**, with 417 s of CPU. Compiling from nothing comes on top of that.

## Tests that could hide a bug

| test | now | evidence |
|---|---|---|
| `TestServersThatAreFrozenInTurnElect` | It has no excuse, as at e5991674 | 32 runs of 32 passed, eight at once on two cores, in 14 to 19 turns of the 40 allowed |
| the audit's vacancies | All 16 offered shards have a decliner and a limit of 4 s, as at e5991674 | In four runs the longest vacancy was 0.9 to 1.3 s, and two of those were under the choice by epochs. Three passed. One failed `completed-in-2s`, because other work had filled the disk and the servers refused writes |
| the audit's drained replica | `drained-furthest-wins` fails a new shard over every few seconds, with the drained standby ahead every other time | It won about 30 times a run |
| a refusal within 2 s, and a dead node's shard within a ttl and a second | The simulator holds both, for ten seeds each. The real servers' tests keep every other assertion, and the audit still times real refusals | |

A shard may rightly wait 5 s for a replica that declines, so the old decliner could not simply come back. An excuse that asked the servers why a shard waits would trust the code under test.
So the decliner does what the manual advises, and stands as unfit after half a second at most. **The audit no longer meets a replica that declines for 5 s.**

The drained replica got shards of its own. On the offered shards the last holder is alive and has every write, so a drained replica can at best be level with it.

## Patroni's move

`patroni-move` now runs with both kinds of replication, has a cut-off during an election, and asks every node ten times a second whether it is in recovery.

**A wrong guess.** The first control cut the primary off from Tenure, and left out the tags and the switching off. It made no second primary: the standbys asked the primary's Patroni, heard it, and did not promote.
With that Patroni hung they did, in 3 runs of 3.

Of the other moves, 24 have been played since, and all of those passed: 19 without synchronous replication, and five with it. `make compat` has yet to play them all.

## Planted bugs

CI now checks that each still compiles. To build 700 would take a second or more each, so it checks the edited package's types against the others' compiled exports, and builds only the 14 bugs that edit several packages.
That takes about a minute on a crowded machine. It does not see a bug that changes what another package calls.

## The rig

`verify/rig` starts the servers of the audit, the failovers, `peak`, `unary` and the stand-in for etcd, and cuts the first two's networks. `verify/e2e` and the lab still have their own launchers.
The power cuts run their servers inside one process, on a network in memory, so they have nothing to move.
