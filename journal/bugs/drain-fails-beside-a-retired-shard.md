# drain-fails-beside-a-retired-shard: a drain waited for a shard that nobody may have

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Each drain of a node that still stood for a retired shard failed, though the node held nothing.

**Cause.** Every shard without a holder was counted.

**Fix.** One that is retired, or that a pause keeps for another node, is not.

**Test.** `TestADrainDoesNotWaitForARetiredShardOrOneThatIsKeptForAnother` in `internal/core/placement`.

**Cost.** None.
