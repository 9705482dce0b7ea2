# unreachable-sponsors-count: a shard counts as covered though its holder cannot reach a sponsor

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Block the failsafe's port between a holder and one standby. The status goes on counting the shard as covered, and the next outage stops it. Only the holder's log says so.

**Cause.** The leader knows who is listed, and not who answers.

**A cure to try.** Have a holder name, in its heartbeats, the sponsors that do not answer its probes.

**Test.** `TestAShardWhoseSponsorCannotBeReachedIsNotCalledCovered` in `verify/sim/outages` is expected to fail.
