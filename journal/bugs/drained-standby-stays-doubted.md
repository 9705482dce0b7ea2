# drained-standby-stays-doubted: a sound standby that was drained and away at a failover loses to a laggard

**Fixed.** Found by a model that tested [doubts](../leases/floors-and-doubts.md). `e5991674` has it too after a crash. Its run was not made for an orderly stop under a `max_lag`, where it also shows.

**How it shows.** The standby returns at 900, below the failover's 1000, and follows the holder to 1390 without ever being level. The holder dies, and a replica at 1100 is chosen. It showed in 3 of 3 runs.

**Cause.** Its positions look like those of [a former primary that replays its own log](abandoned-primary-wins.md) from a checkpoint, which a drain must keep out. To clear the doubt of both lost all of the successor's writes, which is worse.

**Fix.** A replica that twice reaches where the others were is following, drained or not. Until then the shard waits for it. We did not go by whether it had been the holder: a standby that is lost with its primary has given-up writes too.

**Test.** `TestADrainedStandbyThatMissedAFailoverIsBelievedOnceItFollows` in `internal/core/placement`.
