# positions-run-out-of-time: a laggard could win if a sound replica's position was not read in time

**Fixed.** It was what was left of [close-omits-last-positions](close-omits-last-positions.md) and [queued-position-passes-for-hung](queued-position-passes-for-hung.md), and was found by the models that fixed those.

| case | cure |
|---|---|
| The context of Go's `Close` was too short for the readings, so the rest were released with none. | The node bids `{last, decline}`, which says that the replica is sound and unread. The shard then waits for that node. A reading that fails is not that. Python does the same for one that has hung. |
| A pool let the same shards overtake one reading for 15 s, so the replica declined. | A reading's time runs only from the first gap between other readings. |
| 1,024 of a Python node's readings hung, so its sound shards had no thread, and were declined too. | A reading's time runs only once it has a thread, and a thread that has hung no longer counts towards the 1,024. |

## Telling a starved reading from a hung one

The client cannot see the program's pool. We had thought that the two could not be told apart, and had let each other shard overtake a reading once. What tells them apart is a gap. While readings overlap without one, the
pool may be busy, in any order. When all that will return have returned, a connection is free, and whoever still waits has had its turn. So the client keeps the stretches of time that returned readings cover, and a reading's
15 s begin at the end of the stretch in which it began. That replaced the rounds, the time of each shard's last success, and Go's timer for each reading.

These options were weighed and not built, so they have no numbers.

| option | why not |
|---|---|
| Never give a reading up. | A frozen standby would stop every failover of a program that relies on the context's end. |
| Bound the readings under way, and queue the rest in the client. | A smaller pool behind that queue can still starve one. |
| Hold new readings back until an old one has had the pool to itself. | One hung shard would delay the failovers of all the others. |

**What it costs.** On a node whose readings never leave a gap, a hung one is waited for without end. That is the safe side, and a time limit on the query cures it.

**A hung reading may hold the only connection.** Go gives up the oldest by itself, and the rest a second later unless the queue has begun to move. Python cannot end a reading, so those behind a hung one's lock are declined with it.

**A wrong guess.** In Python we first took the moment between two readings on one thread for a gap. `positions_that_queue` failed: such a thread can take a lock again before any waiter wakes. A thread's run of readings is now one stretch.

**The tests.** In `client`, they are `TestCloseReleasesNoShardWithoutItsLastPosition`, `TestAPositionThatIsOvertakenAgainAndAgainIsNotTakenToHaveHung` and `TestPositionsThatWaitBehindAHungOneAreNotGivenUpWithIt`.
For Python, they are `python_bids.py` and the story `sound_positions_behind_hung_ones` in `verify/e2e`.
