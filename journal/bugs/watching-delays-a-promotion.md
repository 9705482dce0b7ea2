# watching-delays-a-promotion: the watching of standbys made a failover wait for the demote hook up to three times

**Fixed.** A model tester found it on the real programs. [An earlier fix](hand-promotion-stays.md) had caused it.

**How it showed.** With a demote hook of one second, six moves left the shard unled for 0.6 to 2.3 s. Before standbys were watched, twelve took 0.2 to 1.3 s.

**Cause.** A reading tries the demote hook with the keeper's turn. The next periodic demotion waited for that turn, and so took it just ahead of the next reading or of the lease.

**The fix.** A periodic demotion is left out if the hook was tried within the last half second, unless a promotion may be in doubt. Twelve moves then took 0.6 to 1.2 s.

**Cost.** A standby that is promoted by hand just after a reading stays so for up to half a second longer.

**What is left.** A reading or a lease still waits for a periodic demotion that is under way. To count that one as the trial was rejected, since it may have begun before the hook broke.

**Test.** `TestAStandbyIsNotDemotedAgainBetweenItsReadingAndItsLease` in `internal/cli/sidecar`.
