# lapsed-promotion-vouches-for-a-fork: a promotion that lapsed or was revoked let a former primary beat its successor

**Fixed.** Found by a model that tested `671975ec`. `41cb1156` has it too, and `e5991674` does not.

**How it showed.** As [failed-promotion-vouches-for-a-fork](failed-promotion-vouches-for-a-fork.md), but the laggard's `hold` was paused for longer than its ttl, or an operator revoked its stuck promotion. The drained former primary won in 11 runs of 11.

**Cause.** That fix went by how the lease had ended. But that the last holder wrote nothing says nothing of the holders before it, however its lease ends.

**Fix.** A holder that wrote nothing bears out only the doubts that no earlier reign has outlasted, which the table marks as each lease ends. Nor is a doubted replica passed over on such a holder's word.

**Test.** `TestAPromotionThatLapsesDoesNotShowThatEarlierHoldersNeverWrote` in `internal/core/placement`.

**Cost.** A field in the record of a doubt. The shard [waits](doubt-stops-a-failover.md), as it does when nobody was granted it in between.
