# drained-standby-is-never-chosen-at-8: before `cluster upgrade`, a shard with only drained standbys stayed unled

**Fixed.** Found by a model that tested 41697541. [The new rules of doubts and floors](../leases/floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** The holder died. Its one standby was drained and there was a `max_lag`, or both were drained and a write apart.

**Cause.** At version 8 every drained standby is doubted, and nothing can end that. The bound disputed it, and so did another drained standby.

**Fix.** There it is disputed only by a standby that is not drained and is within the bound, so it comes last, as at e5991674.

**Test.** `TestADrainedStandbyGetsWhatNoOtherCanTakeWhileNoDoubtCanBeLogged` in `internal/core/placement`.
