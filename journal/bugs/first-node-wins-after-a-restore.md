# first-node-wins-after-a-restore: a restored shard went to whichever node stood first

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A laggard that started one second before two whole replicas won, and 900 writes were lost.

**Cause.** A backup has no nodes, so nobody was known to be missing.

**Fix.** A backup names each shard's replicas, and without a quorum all must answer. Where it names none, as in an earlier release's backup or for a shard that is newer, the choice waits for 10 s.

**Tried, and wrong.** To wait only for the backup's holder would let that one win after a failover that the backup has missed.

**Cost.** A replica that is gone for good needs `lease accept-loss`. A backup holds those names in memory while it is written.

**Test.** `TestABackupNamesTheReplicasThatARestoredShardWaitsFor` in `internal/core/state`, and `TestAShardOfWhichALostHistoryNamesNoReplicaWaitsAWhileForOthers` in `internal/core/placement`.
