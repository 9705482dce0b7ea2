# planned-work-ends-behind: a drain lost writes if the old primary was slow to come back

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A demoted database took 7 s to start as a standby. The drain promoted one at position 5, and exited with 0.

**Cause.** After 5 s of declines nothing showed that the standby was behind.

**Fix.** The leader keeps the position that a holder last gave. It asks for one before a drain, and `hold` gives one before any planned demotion. While all others are behind that, the holder is waited for as long as it is live. That costs a run of the hook before the demotion, and an unled shard if the demotion stops a database whose standbys lag. At first the position was only in the leader's memory, and a tester had the laggard promoted by an election. It is now logged as a [floor](../leases/floors-and-doubts.md).

**Test.** `TestAHolderThatYieldedIsWaitedForWhileTheOthersLackWhatItHad` and `TestPlannedWorkLosesNothingInAnElection`, in `internal/core/placement`.
