# dispute-names-the-wrong-node: the reason for a wait called the wrong node the furthest

**Fixed.** Found by a model that tested f76ffb45. [The new rules of doubts and floors](../leases/floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** With two doubted replicas, `tenure lease get` advised stopping the one that was behind, and sound.

**Cause.** It named the first disputed offer.

**Fix.** It names the furthest.

**Test.** `TestADisputeNamesTheFurthest` in `internal/core/placement`.
