# upgrade-reads-no-holder: on a quiet cluster, the upgrade to version 11 had no holder read

**Fixed.** Found by a model tester, who rolled a cluster of `699a9561` and upgraded it.

**How it showed.** Fifteen seconds after `cluster upgrade`, a shard still had no known epoch. Its holder and standby lost power, and a former primary won without 900 writes. If any other node had started meanwhile, the shard waited.

**Cause.** A leader asks what is due when it takes office, and after any change to a shard or a node. The upgrade makes readings due, and changes neither.

**Fix.** The leader surveys its shards again when its rules change, as it does after an accepted loss.

**Cost.** One survey, and one reading of each holder without a quorum, in idle time.

**Test.** `TestAnUpgradeHasTheHoldersReadThoughNothingElseHappens` in `internal/core/placement`.
