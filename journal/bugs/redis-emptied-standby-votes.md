# redis-emptied-standby-votes: a standby that a failed copy had emptied answered for the quorum as if it had lost nothing

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** One standby alone had confirmed some writes. It then needed a full copy, which emptied it and failed, and the primary crashed. It answered `0:0` as a member that had not restarted, and so elected the laggard.

**Cause.** Only a new process counted as a restart.

**The fix.** [The sidecar's guard](../databases/one-contract.md) remembers the furthest that it has seen a standby, and tells the cluster of a restart when one falls below that. An empty replica then answers as a lost disk does.
One that has fallen to other data, as after `FUNCTION FLUSH` or an old dump, does not answer at all until it has followed again, since it may have writes that its position does not show.
That memory ends with `hold`, so the cluster also never takes an empty offer for an unrestarted vote.

**Wrong first.** The guard first compared each observation with the one before. Two looks can overlap and end in the other order, and a false restart in a failover would make the shard wait. A look is compared with the floor from before it began.

**The cost.** One more look at the database in each reading.

**Tests.** `TestAStandbyHasFallenUntilItIsBackOrBeginsAnew` in `internal/cli/sidecar`, and `TestAcceptanceAnEmptiedStandbyElectsNoLaggard` in `verify/e2e`.
