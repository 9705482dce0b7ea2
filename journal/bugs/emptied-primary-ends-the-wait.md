# emptied-primary-ends-the-wait: a database that restarted empty was taken for the furthest

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** It failed its check under the same `hold`, and was promoted again at position 0, past a standby whose hook took 2 s.

**Cause.** The process that had led was believed after a release with no reason.

**Fix.** It is believed only if nothing has failed. So a failover after a failed check now waits for the standbys like any other.

**Test.** `TestAHolderThatHasFailedMayHaveLostItsWrites`, in `internal/core/placement`.
