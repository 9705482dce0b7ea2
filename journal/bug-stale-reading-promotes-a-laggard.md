# stale-reading-promotes-a-laggard: a rebuilt standby can pass for one whose writes were given up

**Open.** Found by a model that tested [doubts](floors-and-doubts.md), which brought it. `e5991674` does not have it.

**How it shows.** A former primary has been rebuilt, and stands at 1300. The holder's own figure is about 3 s old, and rises from 1200 to 1280. If the holder dies before its figure reaches 1300, a replica at 1100 is chosen. If it is stopped, the shard waits for that one. It showed in 3 of 3 runs.

**Cause.** A doubted replica that stands still ahead of a rising holder is taken to have another history.

**Why the rule stays.** Without it, any former primary that returns undrained wins the next failover, [as at `e5991674`](bug-abandoned-primary-wins.md), and all of its successor's writes go.
This loss needs a cached position, a pause in the writes, and a second failure within seconds of the return.

**Test.** `TestAHoldersOldReadingCondemnsNoSoundStandby` is expected to fail.
