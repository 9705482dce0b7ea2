# mended-replica-is-not-waited-for: a replica counted as down after it had been mended

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A primary crashed, was mended, and caught up. At a failover 10 s later its hook took 4 s, and a laggard won.

**Cause.** Only an offer in a vacancy showed that it was up.

**Fix.** See [old-hung-primary-blocks-failover](old-hung-primary-blocks-failover.md).

**Test.** `TestAReplicaThatFailedEarlierIsWaitedForOnlyIfItHasBeenMended`, in `internal/core/placement`.
