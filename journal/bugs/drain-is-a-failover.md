# drain-is-a-failover: a release that had been asked for was recorded as unasked

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** `lease failovers` listed a Python node's drains and rebalancing as `released`.

**Cause.** The node gave no reason, and the log knows only of moves.

**Fix.** The Python node gives one. For any client, the leader fills in `PLANNED` before it logs a release that it has asked for, so every server records the same. Deciding when the entry is applied would have missed rebalancing, which only the leader knows of.

**Test.** `TestAReleaseForADrainIsRecordedAsAHandoverThoughItGivesNoReason` in `client`.

**Cost.** None. A call that also releases shards which nobody asked for is recorded as it came.
