# drain-at-8-keeps-nobody-out: before the upgrade, a drained former primary won

**Fixed.** Found by a model that tested the second version of [floors and doubts](../leases/floors-and-doubts.md). e5991674 does not have it.

**How it showed.** On new servers at version 8, a drained replica whose writes had been given up won a failover, a drain and a stop.

**Cause.** A drained node that is furthest wins, and no doubt can be logged at that version.

**Fix.** Every drained standby counts as doubted until the upgrade, so it comes last, as at e5991674, even if it is rightly the furthest.

**Test.** `TestADrainedStandbyComesLastWhileNoDoubtCanBeLogged` in `internal/core/placement`.
