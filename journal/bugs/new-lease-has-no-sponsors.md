# new-lease-has-no-sponsors: an outage stops a lease that has yet to get its sponsors

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Move a shard that has the failsafe, and stop all servers as soon as it is granted. The new holder stops at its ttl. Fifteen leases lapsed so on real machines.

**Cause.** [Only the holder's own call](../leases/failsafe.md) logs the sponsors, after the grant.

**A cure to try.** Name the sponsors in the grant.

**Test.** `TestANewLeaseOutlastsAnOutage` in `verify/sim/outages` is expected to fail.
