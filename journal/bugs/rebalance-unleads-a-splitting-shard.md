# rebalance-unleads-a-splitting-shard: rebalancing took a retired shard from its holder

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** During a split, `lease rebalance` demoted the holder, and nobody could succeed it.

**Cause.** Rebalancing had its own idea of who may be granted a shard.

**Fix.** It asks `Chooser.Eligible`.

**Test.** `TestARetiredShardStaysWithItsHolder` in `internal/core/balance`.

**Cost.** None.
