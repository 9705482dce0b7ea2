# upgraded-drain-deposes-a-primary: after an upgrade, a drain demoted a primary whose only standby was down

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** The primary got its shard back with a new token, in 4 of 4 runs.

**Cause.** The others are sounded out only if some node is known to keep positions. That was learnt only from a bid for a vacancy at version 9.

**Fix.** In a cluster that has been at version 8, the leader asks each node of which it does not know, about one shard that the node does not hold. To sound out every shard instead would strand the drains of nodes that never bid. It costs up to three notices for each such node and leader.

**Test.** `TestADrainDeposesNoHolderForNobodyAfterAnUpgrade` in `internal/core/placement`.
