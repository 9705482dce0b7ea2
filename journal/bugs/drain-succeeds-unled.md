# drain-succeeds-unled: a grant was taken for a reign

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** `node drain` exited with 0 while the successor's promotion was yet to fail. It also did so for a vacant shard whose drained holder had stopped.

**Cause.** Nothing told the leader that a promotion had succeeded, and only shards that the node still stood for were counted.

**Fix.** A bid can say that its replica is `following`. A drain or a move has the new holder asked until it no longer says so. The leader also remembers what a drain has yielded. Taking a decline for "not yet" would have hung drains where a primary gives no position. A logged confirmation would have cost every failover a write.

**Test.** `TestPlannedWorkFailsIfTheNextNodeNeverLeads` in `verify/e2e`. `TestADrainIsOverOnlyWhenTheNextHolderLeads` and `TestADrainCountsAShardThatItsNodeNoLongerStandsFor` in `internal/core/placement`.

**Cost.** The commands last as long as the promotion. A node that never says `following`, as Python's and earlier ones do not, leads when it is granted the shard.
