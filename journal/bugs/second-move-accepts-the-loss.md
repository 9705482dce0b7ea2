# second-move-accepts-the-loss: a move that was typed twice promoted a laggard

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** The first move left the shard vacant while its target was behind, and the second found it so.

**Cause.** To move a vacant shard accepts the loss.

**Fix.** The leader refuses to repeat a planned move for a minute. Any other move that happens to meet a vacancy still accepts the loss. A flag for accepting would end that, and would break the command that the runbook has always given.

**Test.** `TestAHolderThatYieldedIsWaitedForWhileTheOthersLackWhatItHad` checks that the repeat is recognised, in `internal/core/placement`.
