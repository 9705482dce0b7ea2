# orderly-stop-is-never-doubted: a former primary that had stopped with no position beat the replicas that had later writes

**Fixed.** Found by a model that tested 41697541. [The new rules of doubts and floors](../leases/floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** A `hold` of e5991674 was stopped at 1000, and its successor led from 900 to 950. It came back unrebuilt, and won at the next failover or drain.

**Cause.** A handover at the floor raises only a slight doubt. A holder that gives no position leaves a floor of zero, which every replica had reached.

**Fix.** A doubt is slight only if there was a floor. Since a floor may be an old reading, a slight doubt also counts while the replica stays where it stood still ahead of the holder. So a rolling restart of such nodes can wait for the stopped holder to return, if that was stopped within seconds of its predecessor's return.

**Test.** `TestAHolderThatStopsWithNoPositionIsDoubted` and `TestAHolderThatStoppedBeyondItsFloorIsDoubtedOnceItStandsStillAhead` in `internal/core/placement`.
