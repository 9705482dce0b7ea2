# late-accepted-loss-deposes-the-primary: a delayed `move --accept-loss` gave up a later holder's writes

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The shard was granted with nothing lost while the move was on its way. The move then deposed the primary.

**Cause.** A grant did not outdate a move.

**Fix.** A move that accepts a loss is too old if it is dated before the present lease.

**Cost.** It needs version 11.

**Test.** `TestAMoveThatAcceptsALossIsOutdatedByAGrant` in `internal/core/placement`.
