# paused-holder-returns-empty: a pause gave a shard back to an empty disk

**Partly fixed.** Found by a model that read e5991674. [The five rules](five-rules-of-choosing.md) have the design and the options.

**How it showed.** By reading: the manual said that the last holder gets its shards at any position.

**Cause.** Only that node was asked.

**Fix.** The others are asked too. If one is further, the shard stays unled and says why. To give it to that one would have broken the pause.

**Test.** `TestAPausedHolderThatReturnsBehindDoesNotGetItsShardBack` in `internal/core/placement`. The trial `paused-primary-returns-empty`.

**Cost.** A restarted holder waits for its standbys' answers, as in a failover.

**What is left.** With no `max_lag`, the empty holder still gets the shard back if every standby is stopped or down. Its last position ends or lengthens a wait, and is no floor. That has no test.
