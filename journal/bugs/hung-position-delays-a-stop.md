# hung-position-delays-a-stop: with a hung position hook, `hold` demotes 6 s after it is told to stop

**Fixed.** A model that tested the fixes of choosing found it. e5991674 demoted at once.

**The cause.** Before a planned demotion `hold` reads the position, so that the cluster knows which replicas are behind (`keeper.tellPosition`). It waits for that as long as for a check hook to fail three times. The database leads meanwhile, under a lease that is renewed.

**Why it stayed.** Until a hook answers, a hung one cannot be told from a slow one. So each cure costs more than the wait does:

| option | what it costs |
|---|---|
| wait for 1 or 2 s | before this reading, when only a second was allowed after the demotion, a hook of 1.3 s gave the shard to a laggard. Any lower limit does that to some hook |
| demote at once, and await the reading before the release | a demotion may stop the database, which ends the reading. And a hung hook leaves the shard unled for those 6 s, where it is now led |

**The fix.** A shard now [waits for its holder's last position](stopped-database-loses-its-tail.md), so this reading matters only if the demotion empties the database or `hold` dies in it.
It is given a second, and twice the time of the slowest reading so far, up to those 6 s. A hook that is always slow is still waited for.

**The test.** `TestHoldStopsAtOnceThoughItsPositionHookHangs`.
