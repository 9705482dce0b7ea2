# first-to-restart-wins: a node that is slow to restart counts as dead

**Open for a restart of over 5 s.** Found by a model that read e5991674.

**How it showed.** To restart only the holder's `hold` was a failover at any lag, a laggard won if the furthest node started 4.5 s after it, and a drained or revoked node came after laggards.

**Cause.** A node that has stopped cannot be told from one that will never start.

**What was done.** Position now comes before a drain and a revocation. A stopping holder gives its position, and is waited for for 5 s if the others are behind that. A tester found that a slow or failing hook, or an election, skipped that wait, so `hold` now reads the position before the demotion too, and a new leader waits anyway. We did not wait without end: to shut a primary down would then leave its shard unled, which is what a `max_lag` of 0 asks for.

**Test.** `TestAHolderThatIsSlowToRestartLosesNoWrites` is expected to fail, in `internal/core/placement`.
