# old-hung-primary-blocks-failover: a database that was left hung stopped the next failover

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A primary hung and was replaced. When its successor died 35 s later, the shard waited for the first for ever.

**Cause.** That a replica had said it was down was believed for 30 s, whatever became of it. That is also the cause of [its opposite](mended-replica-is-not-waited-for.md).

**Fix.** It is believed until the replica gives a position, and the leader asks for one each second meanwhile. A new leader does not know, so the clients also decline once a reading has hung for 15 s. That failover then takes about 20 s.

**Test.** `TestAReplicaThatFailedEarlierIsWaitedForOnlyIfItHasBeenMended`, in `internal/core/placement`.
