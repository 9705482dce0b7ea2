# stopped-database-loses-its-tail: a planned handover loses the last writes of a database that gives no position once it is demoted

**Fixed.** Found by a model that tested [epochs and quorums](../leases/epochs-and-quorums.md) on the real programs. f716d47a has it too.

**How it showed.** The demote hook restarted the database, which took 8 s. The position hook failed meanwhile, so only the position from just before the demotion bound the choice.
After 5 s a standby that had reached that one won, without the writes that came after it, and `tenure lease move` reported success.

**Cause.** A last reading that fails said that the replica was down, and that counted as a failure of the holder. One that hung made the shard wait.

**The fix.** A last reading that fails now counts as one that hangs, so the shard waits until that replica gives a position or the loss is accepted. So does one that falls within a restart which the cluster has yet to hear of.
The servers needed no change. A node that knows its replica to have failed says so: a Go program by `ReleaseAs(ReplicaDown)` or `ErrReplicaDown`, `hold` when its checks or `--pids` showed that before the demotion, and a Python program by leaving its `with` on an exception.

**The cost.** With no quorum, a database whose demotion stops it for good cannot be moved unless its position can be read from its files. An orderly stop just after a death that the node has not noticed waits too.

**Rejected.** A longer limit than 5 s only needs a slower restart. To take the reading from before the demotion for the last is the bug. To let Python's `None` mean "failed" would keep the loss for each program that returns it while its database restarts.

**Tests.** `TestAMoveWaitsForADatabaseThatItsDemotionHasStopped` in `verify/e2e` moved the shard to the standby before the fix. `TestCloseReleasesNoShardWithoutItsLastPosition` and `TestThePythonClientBidsOnlyWhatStillHolds` have the clients' part.
