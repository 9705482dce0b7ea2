# paused-holder-returns-empty: a pause gave a shard back to an empty disk

**Fixed.** Found by a model that read e5991674. [The five rules](five-rules-of-choosing.md) have the design and the options.

**How it showed.** By reading: the manual said that the last holder gets its shards at any position.

**Cause.** Only that node was asked.

**Fix.** The others are asked too. If one is further, the shard stays unled and says why. To give it to that one would have broken the pause.

**Test.** `TestAPausedHolderThatReturnsBehindDoesNotGetItsShardBack` in `internal/core/placement`. The trial `paused-primary-returns-empty`.

**Cost.** A restarted holder waits for its standbys' answers, as in a failover.
