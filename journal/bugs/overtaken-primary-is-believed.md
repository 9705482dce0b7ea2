# overtaken-primary-is-believed: a drained former primary won once its successor had overtaken it

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** It came back unmended at 1,500, beside a holder at 1,600 and a standby at 1,400. The holder died, and it won.

**Cause.** A doubt ended as soon as the replica was not ahead of the holder, so the drain no longer counted.

**Fix.** One that is behind the holder must have been seen to move. Until then it is asked once a second. If it is the furthest at a failover, [the shard waits](../leases/floors-and-doubts.md#a-doubt-is-a-reason-to-wait).

**Test.** `TestADrainKeepsOutAFormerHolderThatHasBeenOvertaken` in `internal/core/placement`.
