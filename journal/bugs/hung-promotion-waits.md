# hung-promotion-waits: an interrupted promotion leaves a shard unled for a minute

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Freeze the winner's database during its promotion, or kill the promote hook. No other replica is promoted until `--promote-time` is over. A reading that hangs, on a node whose other readings never pause, is also [awaited without end](positions-run-out-of-time.md).

**Cause.** Work that the hook has [handed on](handed-on-promotion.md) may still take effect, and `hold` cannot see whether there is any.

**A cure to try.** `--stop-is-final` ends the wait where it is true. A driver could kill a database that makes no progress.

**Test.** `TestAShardFailsOverSoonAfterItsPromotionIsKilled` in `verify/e2e` is expected to fail.
