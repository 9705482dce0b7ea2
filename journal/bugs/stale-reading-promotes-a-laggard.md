# stale-reading-promotes-a-laggard: a rebuilt standby can pass for one whose writes were given up

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). Nothing is concluded from comparing readings over time. The rest of this page is from before that.

Found by a model that tested [doubts](../leases/floors-and-doubts.md), which brought it. `e5991674` has it only for a drained standby.

**How it shows.** A former primary has been rebuilt, and stands at 1300. The holder's own figure is about 3 s old, and rises from 1200 to 1280. If the holder dies before its figure reaches 1300, a replica at 1100 is chosen. If it is stopped, the shard waits for that one. It showed in 3 of 3 runs.

**Cause.** A doubted replica that stands still ahead of a rising holder is taken to have another history.

**Fix.** That alone now [makes the shard wait](../leases/floors-and-doubts.md#a-doubt-is-a-reason-to-wait). `TestAHoldersOldReadingCondemnsNoSoundStandby` shows it.

**What is left.** If an operator has drained the standby too, it is passed over. To wait there would stop every failover beside a drained former primary, which e5991674 handled. `TestAHoldersOldReadingCondemnsNoDrainedStandby` is expected to fail.
