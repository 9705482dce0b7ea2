# accepted-loss-promotes-a-laggard: after `cluster accept-loss` an unbarred laggard won, or a fork

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A standby that had been down was not barred, and won with 100 writes of 1,000. With bare numbers, a former primary whose mark was in the lost history won with its fork.

**Cause.** An acceptance doubted only final positions.

**Fix.** Each record without a quorum becomes as one from a backup, until its holder shows that it still leads. All of its replicas must answer, and bare numbers that differ wait for an operator.

**Tried, and wrong.** The first cure trusted each bare number up to the lowest offer. The fork then still won, since it had parted below that.

**Cost.** After a restore or an accepted loss, a shard with bare numbers that differ needs `lease move --accept-loss`. The script of [accept-loss-promotes-laggards](accept-loss-promotes-laggards.md) has such shards, so it was run with a `lease accept-loss --prefix` added, and still requires the furthest to win. Two forks that end level cannot be told apart. It needs version 11.

**Test.** `TestAfterAnAcceptedLossOfHistoryEveryReplicaMustAnswer`, `TestAfterAnAcceptedLossOfHistoryBareNumbersMustAgree`, `TestAHolderThatLeadsThroughAnAcceptedLossFailsOverAsUsual` in `internal/core/placement`.
