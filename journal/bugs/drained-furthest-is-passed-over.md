# drained-furthest-is-passed-over: a drained standby with every write lost to a laggard

**Fixed.** Found by a model that tested the first cure of [abandoned-primary-wins](abandoned-primary-wins.md). e5991674 has it too.

**How it showed.** Ten writes came between the primary's last reading and its demotion. The drained standby that had them was left out, and one at position 5 was promoted.

**Cause.** Any drained offer beyond the holder's last position was taken for abandoned, though that position may be only a lower bound.

**Fix.** Only a replica that a grant may have passed is [doubted](../leases/floors-and-doubts.md). The cost is that a drain does not keep out one whose writes were given up before version 9.

**Test.** `TestTheFurthestIsNotTakenForAbandoned` in `internal/core/placement`.
