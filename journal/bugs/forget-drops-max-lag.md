# forget-drops-max-lag: forgetting a node lifted its shards' bounds

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A primary at 1,000,000 and a standby at 5 were stopped, and the primary was forgotten. The standby was then promoted, against a `max_lag` of 100.

**Cause.** The known position was the property of the node that gave it. A forget shares its code with eviction, which dropped the position if no candidate stood just then.

**Fix.** The position belongs to the shard. Its node only says to whose share of the table it counts, and may be nobody. We rejected passing it to a kept candidacy, since that can be forgotten too.

**Test.** `TestWhatEachKindOfRecordSurvives` in `internal/core/state`, and the simulator's trial `operator-tidies-up`.

**Cost.** Eviction no longer frees such a shard's place in the table. The change takes effect at version 9.
