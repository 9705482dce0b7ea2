# loosened-tests: several fault tests were loosened after they had failed

**Fixed.** A reviewer who had not written the code read the history, and found limits that had been raised, and searches that had been narrowed, to suit the code.

| test | what had been loosened | now |
|---|---|---|
| the simulator's limit on an unanswered call | 2 s and six freezes, not three | restored |
| `make squeeze` | leases had to be kept with the CPU for 20 heartbeats, not 6 | restored |
| `TestNoMinorityCostsAHealthyHolderItsLease` | it was skipped | it runs, and passes since [node-stays-with-a-bad-server](node-stays-with-a-bad-server.md) was fixed |
| the simulator's newcomers, and its healing of a retired server | they hid two bugs | see [early-vote](early-vote.md) and [own-old-disk-retires](own-old-disk-retires.md) |
| `lossy-leader.yaml`, `throttled-leader-lost.yaml`, and the three workloads of slow disks | they allowed waits of 2.5 to 8 s | 2 s. All five are [expected to fail](full-size-waits.md) |
| the audit's `lease-expires` | after one heartbeat of its node, every election excused a lease | the node's silence since its last heartbeat is timed as well, whatever elections follow |
| the audit's `completed-in-2s` | a write could be given up under a revocation that was only sent | the revocation must have been answered or shown by a read, or the token have been stale before its holder's time was up |
| the audit's collector | it was switched off after the audit had stalled | the stall is traced to the audit, below. It stays off |

**Tests.** `TestScenariosHoldWaitsToThePromise` in `verify/lab/workload` holds every workload's limits to 2 s, but for two that lie outside the promise. The audit must find `forgeUndyingByElections` and `forgeIdleRevocation` in each run.

## Why the audit stalled

One run on two cores had the collector on and traced, and probes beside the audit's own watch for stalls: one that allocates, one that takes the record's lock, and one that sends a byte round loopback.

- **The record is hundreds of megabytes of pointers,** so a mark took 0.1 s at first and seconds later. Go then gives a quarter of the cores to marking and has allocating goroutines help, and the rest no longer keep up.
  Through one mark of 2.7 s the byte took 0.14 to 0.46 s, ten times running, and the watch saw nothing. A goroutine that a timer wakes goes to the head of a run queue, and one that the network wakes to the tail. A call has several such turns.
  Over the run's 27 s of marking the byte was late for 57% of the time, against 21% otherwise, and a probe like the watch for 22%.
- **The list of calls grew under its lock,** which held every caller for 0.3 s, with or without a collection. The watch takes no such lock. The list is now made large enough at the start.

Neither is the servers' doing. The run passed, so the failures themselves were not seen again. To turn the collector on, the watch would have to excuse those seconds, and the servers' own faults in them. With it off, that time is judged.

## What was never strict

Some end-to-end tests have an election timeout of 1 s, and the lab's own tests ignore its limits. The simulator's ordinary search mends lossy links before it times anything, which the hostile search does not.
So in CI only the audit holds real processes to 2 s, or to their leases.
