# retire-drops-the-promotion-record: a retirement and its undo made two primaries

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A shard was retired by force while a daemon was promoting its holder, and that was undone. The next holder was promoted at once, and both led for half a second.

**Cause.** The record of the promotion is an ordinary key, and was erased with the rest.

**Fix.** A retirement leaves that key. The leader lists the keys to erase, so the log needs no new rule.

**Test.** `TestWhatEachKindOfRecordSurvives` in `internal/core/state`.

**Cost.** One small key may stay for a shard that was retired during a promotion.
