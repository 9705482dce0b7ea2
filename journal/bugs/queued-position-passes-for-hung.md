# queued-position-passes-for-hung: a sound standby declined, and a laggard won

**Fixed** in the Go and Python clients. A model that tested the clients found it. e5991674 has it too.

**How it showed.** The primary of 1,000 shards was killed. The standby with every write read each position in 40 ms, over one guarded connection. A standby far behind got over half of the shards.

**The cause.** A client begins all readings at once, and counted the 15 s after which one has hung from its own start. So the time behind the client's other calls counted.

**The fix.** Readings that begin within a second are a *round*. None has hung until 15 s after the last success in its round or an earlier one (`client/readings.go`, `positions.py`).
A later reading counts too if it took over a second itself, but only once for each shard.

| what else was considered | why not |
|---|---|
| count from the node's last reading of any shard | a shard with a `max_lag` is read every second, so a hung one would be waited for without end |
| count no later reading at all | Tried first. A pool need not serve in order, so a reading that was overtaken for 15 s passed for hung |
| count failures as progress too | a hung database whose queries time out one by one would be waited for for hours |
| read a few at a time | a few hung shards would hold up the rest |

**The tests** are `TestAPositionThatWaitsItsTurnIsNotTakenToHaveHung`, `TestAHungPositionIsGivenUpThoughLaterOnesAreRead`, `TestAPositionThatLaterOnesOvertakeIsNotTakenToHaveHung`, and the stories `positions_that_queue` and `positions_that_overtake` of `TestThePythonClientCopesWithItsProgram`.

**The cost.** A failover waits for the whole queue: 40 s for the last shard above. The context of Go's `Position` has no deadline any more, though it still ends. A call that the same shards overtake again and again for 15 s cannot be told from one that has hung.
