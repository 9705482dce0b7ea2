# furthest-is-taken-for-abandoned: a drain passed over the furthest replica

**Fixed.** Found by a model that tested [the cure](abandoned-primary-wins.md) that had brought it in. No release had it.

**How it showed.** The primary's hook gave only what it had replayed, and a standby had been left behind just there. A drain promoted that standby, at 1,000, past a restarted one at 1,000,000.

**Cause.** An offer beyond the holder's last position was left out if its node had been away, and any other had just the holder's position.

**Fix.** Only a move's target can bear the holder out, since an operator has named it. The two situations look alike, so the test that expected the opposite for a stop now plays a move.

**Test.** `TestTheFurthestIsNotTakenForAbandoned` in `internal/core/placement`.

**A second fix.** Another tester showed the same loss by a move. So the rule is gone, and [doubts](../leases/floors-and-doubts.md) have taken its place.
