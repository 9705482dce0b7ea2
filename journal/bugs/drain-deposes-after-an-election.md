# drain-deposes-after-an-election: a primary is demoted though no standby can take over

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** With its only standby down, a primary was drained under a new leader. It was demoted, and got the shard back after 5 s. A move does so under any leader. No write is lost.

**Cause.** The standbys are sounded out only if the leader has seen them give positions, or the shard has a `max_lag`. A move's target never is, since a holder may bring it up to date only once asked to yield.

**Fix.** The log notes once for each process that it gives positions, so a new leader knows. A move's target must make an offer, at any position, before the holder is asked. To sound out every shard would have added a canvass to each handover of a fleet with no positions.

**Cost.** One entry for each such process, and a round trip before a move.

**Test.** `TestANewLeaderDeposesNoHolderForNobody` in `internal/core/placement`.
