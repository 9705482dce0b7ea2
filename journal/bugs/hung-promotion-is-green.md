# hung-promotion-is-green: the status called a shard led while its promotion hung

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A promotion that hangs is [tried twice](hung-promotion-is-retried.md), for about 240 s by default, and nothing alerted meanwhile.

**Cause.** The leader asked whether a holder led only when a drain or a move wanted to know.

**Fix.** From 10 s after a grant it asks any holder that tells of its promotions, and the shard counts as unled until that says that it leads. To log each promotion would have cost an entry for every grant.

**Cost.** One more reading of the position for each grant. A promotion that rightly takes long alerts too. A new leader does not ask about grants from before its term.

**Test.** `TestAShardWhosePromotionHangsCountsAsUnled` in `internal/core/placement`.
