# restored-cluster-is-healthy: a restored cluster is healthy though no node has returned

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Restore a backup of a cluster with led shards, found the cluster, and start no node. `health --strict` passes and `lease list --unled` is empty, during the embargo and after it, while `lease get` says that the shard is unled. So a node that was not given the new id raises nothing.

**Cause.** A shard counts as unled by its candidates, standing or kept (`StrandedBy`). A backup has no nodes, so a restored shard has neither.

**A cure to try.** Count each record that is `Restored` and not retired.

**Test.** `TestARestoredShardWhoseNodesHaveNotReturnedIsListedAsUnled` in `verify/e2e` is expected to fail.
