# flaky-tests: five tests failed by chance under the race detector

**Fixed.** Found by a reviewer of `e249da6`.

One of the five was the system's fault. Three were the tests', and have been replaced. The last was a limit that nobody had chosen.

| test | how it showed | the cause | the fix |
|---|---|---|---|
| `TestManyLargeReadsAtOnceBreakNoSession` | `ErrOverloaded` or `ErrNoAnswer`, in up to 8 runs of 15 | One slow call narrows the node's credit. Reads that then wait for a second are refused, as documented. The test required 64 MiB to be read faster than that | A read that has been given up is made again |
| `TestEachOfManyLargeReadsGetsItsOwnValue` | "context deadline exceeded", 1 in 15 | One context of 30 s covered 80 MiB of reads | The same, with a context for each round |
| `TestHoldEndsOneReignBeforeTheNextBegins` | a node that nobody had touched stepped down, 1 in 19 | [The system](hold-paused-briefly.md) | The test is unchanged |
| `TestHoldLetsNoPromotionOutliveItsLease` | the successor never led | The promotion took a fixed 3 s, and could be over before the fault. To find its victim the test read all of `/proc` once for each process | The promotion waits until the faults have struck, and `/proc` is read once |
| all of `verify/e2e` | "test timed out after 10m0s" | Go's default, of which a good run used two thirds | The Makefile sets a limit that only a hang reaches |

**They are as strict.** Each of the large reads must still come back with its value, no server may hang up, and the lease must be held. A read may be given up only after
`timing.HeldBack`, and only with one of those two errors. The second test used to pass if every read was refused, and no longer does. With `Policy.AtOutbox` made to refuse
nothing, the first test fails 5 times of 5, before and after; `reads-share-their-answers` is still found by the second. The test of promotions passed without testing anything when a
fault came late. Now none can, and a fault that finds no process to kill is a failure.

**The evidence.** With four copies on one CPU under the race detector, the first test failed 5 times of 20 before, and 0 of 20 after.

**A sixth, in the system.** On crowded cores and under the race detector, `TestHoldEndsAReignThatAnAbandonedDemotionHasStruck` once gave up. While a stray lived, `hold` parsed the whole `stat` of every process on the
machine twice a second, for each shard, and kept its turn meanwhile, so it gave leases back as "late". It now asks each process only for its session. The test is unchanged, and has passed since.

**The first test failed once more,** at its one put of 1 MiB, before any read. On 32 cores the client's tests ran 96 servers at once in one process. The race detector maps fresh shadow memory for each large buffer,
and the faults that follow interrupt every core on which the process is running: a sixth of the profile was that alone. One commit then took longer than a call may stay open, and
[each retry sent the value again](large-write-on-thin-links.md). The package now runs four tests at a time, and the three with large values alone. No test's limits or workload changed.
With 32 threads on three cores it failed 4 times of 5 before, when the put took 6 s or more, and 0 of 5 after, when it took 0.3 s.

**Two tests relied on a write riding out an outage,** which it has not done since [a node refuses after 2 s](no-hint.md). In `TestANodeOutlivesWhatHappensToTheLeader` the one server in reach can be behind a dead connection,
which is kept for 2.5 s: writes took up to 1,895 ms of the 1,900 on a calm run, and failed on a crowded one. `TestLeasesAndWritesOutliveKilledServers` restarts every server, in up to 1.6 s. Both now repeat a write
that was refused in that way, and no sooner, within the 10 s that it always had. The client's tests also listen on a loopback address of their own, since two runs at once could keep meeting at the same ports.

**The lab could park a sync for ever.** On a crowded machine `TestSlowServersAreSlow` once failed because a founder did not start in 30 s. The lab holds each sync of a server that is to have a slow disk, and lets it go with an ioctl.
That fails with `EINTR` if the lab gets a signal, as Go's threads often do, while another thread has the kernel's lock. Under a storm of signals one sync in two million was left so. The lab now repeats the ioctl
(`TestASyncGoesOnThoughASignalInterruptsItsRelease`), and the test that failed is unchanged. Its logs were not kept, and the next paragraph may be the true cause.

**CI itself could stall the disk.** Two more tests of the lab then failed as if syncs took many seconds, about when the simulated tests beside them were being compiled in the kernel's idle class. That class applies to the disk too, where `mq-deadline` holds a
write for up to 10 s, and a sync of another process can need the same block. In a trial of 8 s, the longest sync beside two idle writers took 430 ms, and beside two at `nice 19` 75 ms. CI now uses the latter. The machine was crowded, so this is not proved either.

**Left as they are.** Others have limits on the wall clock, or assume that no needless election happens: those of a cluster with no majority, a dead node's shard, a removed server, rolling restarts, slow links and late ticks.
Thirteen were run five or six times each under the race detector, on three cores of a busy machine, and none failed. Most of those limits are the promises themselves.

**The cost.** The first test no longer shows that 64 MiB can be read within a given time. That depends on the machine.

**The simulator lacked one case of its exception for `--restart=majority`** (seed 2388 at 88ee41c). A disk was rolled back to before term 4, and met only a voter that had been down since term 2. It led term 3 with that one, and committed
an entry where term 4 had another. Had it *followed* a leader of term 3, that would have counted as the risk which the flag accepts. A leader acknowledges its own entries with no message, so nothing was noted. Its appends now count, on the same
conditions. Nothing is excused by default, as before.

**The simulator's record lacked a kind of release** (seed 2924). A node that closes may now end its incarnation with `release_all`, which ends a revoked lease too, once its holder has stopped. That call was not recorded, so the judge
took the node to hold the shard for the rest of its ttl. It is now recorded as a release of each of that node's leases, from when it was sent. The world's own check of who acts had found nothing.
