# sound-standby-is-abandoned: a rebuilt replica with every write was passed over

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** The holder's hook gave what it had replayed, and its promotion replayed one more record than it had bid. The rebuilt former primary followed it far beyond that, and lost the next failover.

**Cause.** Any position beyond the holder's bid was taken to show that its position was true.

**Fix.** That now takes a rise between two readings. So an idle shard proves nothing.

**Test.** `TestAFormerHolderThatFollowsIsBelieved` in `internal/core/placement`.
