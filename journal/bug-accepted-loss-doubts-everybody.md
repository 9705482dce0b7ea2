# accepted-loss-doubts-everybody: after an accepted loss, the next failover waited for an operator

**Fixed.** Found by a model that tested `671975ec`. `41cb1156` has it too, and `e5991674` does not.

**How it showed.** An operator accepted a loss, and named a node at 800. When that crashed, the shard stayed unled, though nothing had been written, or though positions began with an epoch. Each showed in 3 runs of 3.

**Cause.** An heir is invited without an offer, so every other replica was [doubted](floors-and-doubts.md) from position zero.

**Fix.** They are doubted beyond the heir's offer in the canvass before.

**Test.** `TestAnAcceptedLossDoubtsTheOthersOnlyBeyondTheHeir` in `internal/core/placement`.

**What is left.** If the leader has had no offer from the heir, as when the lease was revoked or the heir declined, the others are still doubted from zero until they are seen to follow. That is [doubt-stops-a-failover](bug-doubt-stops-a-failover.md).
