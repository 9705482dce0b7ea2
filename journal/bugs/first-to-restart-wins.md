# first-to-restart-wins: a node that is slow to restart counts as dead

**Fixed for an orderly restart.** One that crashes has failed, and only a `max_lag` bounds what that loses. Found by a model that read e5991674.

**How it showed.** To restart only the holder's `hold` was a failover at any lag, a laggard won if the furthest node started 4.5 s after it, and a drained or revoked node came after laggards.

**Cause.** A node that has stopped cannot be told from one that will never start.

**The first try.** Position now comes before a drain and a revocation. A stopping holder gives its position, and is waited for for 5 s if the others are behind that. A tester found that a slow or failing hook, or an election, skipped that wait, so `hold` now reads the position before the demotion too, and a new leader waits anyway. We did not wait without end: to shut a primary down would then leave its shard unled, which is what a `max_lag` of 0 asks for.

**Fix.** The last position is logged as a [floor](../leases/floors-and-doubts.md), so the wait has no limit after all. That page has the options and the cost.

**Test.** `TestAHolderThatIsSlowToRestartLosesNoWrites` in `internal/core/placement`, the trial `slow-restart`, and the audit's `plans-lose-nothing`.
