# acceptance-has-gaps: `accept-loss` let nodes in beside the leases of the lost history

**Fixed.** Found by a model, by reading, while it built [epochs](epochs.md).

**How it showed.** A node that was cut off held a lease of 60 s from the lost history. Just after `accept-loss`, a readmitted node could win the same shard. A promotion whose intent had been lost could likewise land beside the next.

**Cause.** A restore waits out both, and an acceptance waited for neither.

**Fix.** The command waits for the longest ttl, and only then accepts. So when it returns, no lease of the lost history runs. The leader tells `hold` of an acceptance as it does of a restore, and `hold` asks again in each incarnation.

| other ways | why not |
|---|---|
| A restore's embargo, from the acceptance | It stops every failover and etcd's keep-alives for a minute, even if only one node had lied. And leases that the kept history has granted would run beside the lost ones after the command had returned |
| Keep only the bars for that minute | A node that was never barred could still win such a shard after the command had returned |
| Count from the first bar, or from the servers' start | An old majority may have served beside the real cluster until the operator stopped that, a moment ago |

**Tests.** `TestNodesThatKnowOfLostHistoryWaitForTheOperator` in `verify/e2e`, and `TestAPromotionThatARestoreHasLostIsWaitedOut` in `internal/cli/sidecar`.

**Cost.** Barred nodes wait a minute more. Only the operator knows when the lost history stopped, so `--stopped-for` can shorten that. A program that calls `AcceptLoss` itself must wait itself.

**What is left** belongs to lost-history-goes-unseen. A `hold` that was never barred, and has promoted before, waits out no lost promotion. Nobody is barred if the lost history replaced every server.
