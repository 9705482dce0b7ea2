# dead-sponsor-stops-the-shard: one dead sponsor stops a shard in an outage

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Kill a standby's node, and stop all servers within 10 s. The holder stops at its ttl. One check lost 803 leases so.

**Cause.** Any one sponsor can end a lease, so the holder needs promises from all of them, and a dead one stays listed for 10 s.

**A cure to try.** Drop dead sponsors sooner. One that dies during the outage needs another rule, such as a majority of sponsors, which would slow some failovers.

**Test.** `TestAHolderOutlastsAnOutageSoonAfterAStandbysDeath` in `verify/sim/outages` is expected to fail.
