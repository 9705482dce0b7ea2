# move-outlives-a-crashed-database: a move was carried out though nothing was handed over

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A holder was asked to yield, and released with `REPLICA_DOWN`. The target won at position 5, past a live replica at 1,000,000.

**Cause.** Only an expiry or a proof of death called a move off, and a move skipped the canvass.

**Fix.** `REPLICA_DOWN` and `NEVER_LED` call it off too. A failure may give no reason, so that was not enough: a planned move is now canvassed, and its target wins only if none is further.

**Test.** `TestAMoveIsOffIfItsHolderSaysThatItHasFailed` and `TestPlannedWorkEndsAtNoReplicaThatIsBehind` in `internal/core/placement`. The trial `handover-to-a-laggard`.

**Cost.** A move takes a canvass, and waits for the old primary to give its position, for up to 5 s. To move a led shard to a laggard takes a revocation. It takes effect at version 9.
