# death-in-a-promotion-drops-the-floor: a laggard won after an orderly stop and a death in the next promotion

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). e5991674 has it too.

**How it showed.** The next holder was killed before it had led, and a replica far below the floor was promoted.

**Cause.** Only a release that said `NEVER_LED` kept the floor.

**Fix.** A node that tells of its promotions leaves the floor in force until it has said that it leads. That costs two entries and a reading for each planned handover.

**Test.** `TestAFloorOutlastsADeathUntilTheNextHolderHasLed` in `internal/core/placement`.
