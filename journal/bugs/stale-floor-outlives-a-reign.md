# stale-floor-outlives-a-reign: a shard waited for the position of the holder before last

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** Positions started again at a promotion, and a `hold` of e5991674 then stopped without giving one. The shard stayed unled.

**Cause.** A planned release kept the floor, whichever lease that was of.

**Fix.** It keeps only its own, except [in the first minute](old-successor-drops-the-floor.md) of a holder that tells of no promotion.

**Test.** `TestAFloorDoesNotBindPositionsThatStartAgainAtAPromotion` in `internal/core/placement`.
