# elections-depose-an-old-hold: each new leader asked a healthy primary once more, until it stepped down

**Fixed.** Found by a model that tested [floors and doubts](../leases/floors-and-doubts.md). Those had brought it in, and no release had it.

**How it showed.** A `hold` of e5991674, whose hook fails on a primary, demoted it after three elections beside a doubted standby.

**Cause.** Only the leader's memory had that the holder gives no position.

**Fix.** The log has it, for as long as the lease lasts.

**Test.** `TestAHolderThatGivesNoPositionIsAskedOnlyOnce` in `internal/core/placement`.
