# full-mailbox-promotes-laggards: the leader held its own losses against a node

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Of 40,000 shards, up to 8,192 went to laggards. The furthest node was never asked about them.

**Cause.** A polling node's mailbox kept the first 4,096 names, and three unanswered notices passed a node over.

**Fix.** A live node is not passed over. The mailbox is a queue too: with the first change alone, probes early in the alphabet could have kept other questions out for ever.

**Test.** `TestRepeatedQuestionsKeepNoOthersOutOfAMailbox` in `internal/core/replica/leader`, and `TestALiveCandidateThatMayBeAheadIsWaitedForUntilItAnswersOrDies` in `internal/core/placement`.

**Cost.** A mailbox can name as many shards as its node stands for. The 40,000 failed over in 2.0 s.
