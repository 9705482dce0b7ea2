# quorum-omits-a-stopped-replica: `lease quorum` left out a replica, or a whole shard, that was stopped

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** Run while one of three nodes restarted, it logged 2 of 2. With `--prefix`, it said nothing of a shard whose nodes were all stopped.

**Cause.** The command saw only standing candidates, and only listed shards.

**Fix.** A lease names its stopped nodes, and they are members by default. A stopped shard is named as left alone.

**Cost.** None.

**Test.** `TestAQuorumCountsStoppedReplicasAndNamesStoppedShards` in `verify/e2e`.
