# stopped-database-delays-a-move: a move or a drain leaves a shard unled for 5 s more if the demotion stops the database

**Open.** The wait is the price of a loss that was cured. `TestAMoveEndsThoughTheOldHolderGivesNoPosition` in `internal/core/placement` is expected to fail.

**By design.** The wait was too short, and [lost writes](stopped-database-loses-its-tail.md), so it now has no limit. It was a lead, which a model that tested 1d5d43a1 confirmed. A move under `hold` took 5.4 to 6.1 s in four runs in which the position hook failed after the demotion, and 0.5 s in one in which it did not.

**The cause.** The old holder gives no last position, and declines. The cluster waits 5 s for any replica that declines and may be further ahead.

**Why it stays.** It may indeed be. `hold` reads the position before it demotes, but the database takes writes until the demotion has ended. One that is restarted as a follower tells of them within those 5 s, and the move then waits for its target to have them.
Until it does, it cannot be told from one that stays down. To take the earlier reading for the last would save the wait, and lose those writes.

Have the position hook work on a stopped database, as `pg_controldata` does, or have the demote hook restart it as a follower.

**The test.** It asked for that loss, and `TestAMoveWaitsForADatabaseThatItsDemotionHasStopped` has taken its place.
