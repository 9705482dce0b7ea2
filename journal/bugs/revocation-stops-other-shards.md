# revocation-stops-other-shards: a revocation just before an outage stops the holder's other shards

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** A holder leads two covered shards. Revoke one, and stop the servers after a sponsor has retracted and before the holder's next renewal. Both shards stop for the outage.

**Cause.** [A fence is for a whole incarnation](../leases/failsafe.md), and only a renewal gets the other leases past it.

**A cure to try.** Let a retraction name the revoked tokens.

**Test.** `TestARevocationJustBeforeAnOutageStopsOnlyItsOwnShard` in `verify/sim/outages` is expected to fail.
