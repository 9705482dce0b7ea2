# redis-standby-counts-twice: under three copies, a standby that reconnected was counted twice

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A standby's connection was reset at its own end while `WAIT 2` was pending. It connected again, and both connections counted. The loss of two members, which that quorum allows, then lost the write.

**Cause.** `WAIT` counts connections, and one login may have several. [PostgreSQL had the same bug](pg-standby-counts-twice.md), and its cure was in that driver alone.

**The fix.** [The one rule](../databases/one-contract.md) refuses more than two copies for every driver.

**Rejected.** Killing the older connection at the next check leaves half a second. A password for each connection needs a call to the primary before each reconnection, which Redis makes by itself.

**The cost.** A Redis shard with `copies=3` must be given `copies=2`. Its application may still send `WAIT 2`.

**Test.** `TestWhatEachReplicaIsAdmittedFor` in `internal/database`. The tester's script now ends at that refusal, and so is void.
