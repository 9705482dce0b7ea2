# restarted-member-never-counts: a restarted member never counted again

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A member stood again in the batch that granted its shard by auction, or the holder withdrew and stood again. The loss of one member then stopped the shard.

**Cause.** Questions depended on each event being noticed. A holder that stood again passed for one that had restarted.

**Fix.** The count of risks, which passes every shard after any change, asks whatever the state calls for. A holder that has kept its lease has not restarted.

**Cost.** One more look at each record in that count.

**Test.** `TestAQuestionThatNoEventHasRaisedIsAskedAllTheSame`, `TestAHolderThatStandsAgainHasNotRestarted` in `internal/core/placement`.
