# draining-standbys-deposes-an-old-hold: asking whether it led deposed an earlier `hold`

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A standby was drained under each of three leaders. Each asked the primary, whose hook failed, and it [stepped down](rebalance-deposes-a-primary.md).

**Cause.** A new leader does not know which nodes tell of their promotions, and asked them all.

**Fix.** It asks such a node only about a lease that is younger than the drain. So a drain that is typed again after an election does not wait for a promotion that began before.

**Test.** `TestADrainOfAStandbyAsksNothingOfAnOldLease`, in `internal/core/placement`.
