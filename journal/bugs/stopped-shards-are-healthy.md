# stopped-shards-are-healthy: with every node stopped, nothing reported an unled shard

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** `health --strict` said healthy, and no alert fired.

**Cause.** An orderly stop was taken for the end of the shard.

**Fix.** A shard counts as unled if a node that stands for nothing is kept for it, unless it is retired.

**Cost.** A shard that is no longer wanted must be retired, or its nodes forgotten.

**Test.** `TestAShardWhoseNodesHaveAllStoppedIsStranded` in `internal/core/registry`.
