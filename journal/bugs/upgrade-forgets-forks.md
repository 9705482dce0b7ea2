# upgrade-forgets-forks: what kept a fork out of an older version became no mark

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A fork won if its shard was stopped during the upgrade, if its node was forgotten at version 9, or if it had been kept out by a drain.

**Cause.** A stopped shard got no last token, and passed for new. The other two were never logged.

**Fix.** The step to version 11 gives such a shard a last token, and at version 10 no grant of bare numbers counts as a first. No cluster serves at 9. In a cluster that has been at version 8, a drained standby that the record does not name is unproven.

**Tried, and wrong.** The step to version 10 cannot be mended, since logs that have it must replay as they did.

**Cost.** At version 10, a bare standby that misses the first choice is marked.

**Test.** `TestAShardWhoseNodesAreStoppedInAnUpgradeDoesNotPassForNew`, `TestADrainFromBeforeVersion9StandsForAMark` in `internal/core/placement`.

**Scripts.** They rolled the servers from version 9. They were run with all servers stopped and then started, as that step requires.
