# late-is-called-revoked: a restarted server blamed an operator for a lease that was revoked for lateness

**Fixed, from version 9 on.** Found by a model that tested 6091f358. e5991674 has it too.

**How it showed.** A follower restarted before the lease ran out. Once it led, `lease failovers` said `REVOKED`, and not `TOO_LATE`, in 3 of 3 runs.

**Cause.** The store had that the lease was revoked, and not why. Such a leader would also have counted no failure of the node's.

**Fix.** The shard's `Succession` has it until the lease ends.

**Test.** `TestARestartDoesNotTakeLatenessForAnOperatorsRevocation` in `internal/core/state`.
