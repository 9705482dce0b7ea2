# loosened-tests: several fault tests were loosened after they had failed

**Partly fixed.** A review of the history found limits that had been raised, and searches that had been narrowed, to suit the code.

| test | what had been loosened | now |
|---|---|---|
| the simulator's limit on an unanswered call | 2 s and six freezes, not three | restored |
| `make squeeze` | leases had to be kept with the CPU for 20 heartbeats, not 6 | restored |
| `TestNoMinorityCostsAHealthyHolderItsLease` | it was skipped | it runs, and passes since [node-stays-with-a-bad-server](bug-node-stays-with-a-bad-server.md) was fixed |
| `lossy-leader.yaml` | it allowed a wait of 3 s | restored to 2 s, which its last run would have failed |
| the simulator's newcomers, and its healing of a retired server | they hid two bugs | see `early-vote` and `own-old-disk-retires` in [the index](README.md) |
| `throttled-leader-lost.yaml`, and the two workloads of slow disks | they allow waits of 2.5 and 8 s | **open** |
| the audit | its collector is off, since it stalled the audit's clients. It takes any heartbeat for a sign of life, and excuses a write that was given up under a revocation that was only sent | **open** |
| end-to-end tests and the lab's own | some have an election timeout of 1 s, and the lab's ignore its limits. The simulator mends lossy links before it times anything | **open** |

So in CI only the audit holds real processes to 2 s, or to their leases.

**Test.** `TestScenariosHoldWaitsToThePromise` in `verify/lab/workload` shows the workloads' limits.
