# close-omits-last-positions: an orderly restart gave shards to a laggard

**Fixed** in the Go and Python clients. A model that tested the fixes since e5991674 found it. That commit has it too.

**How it showed.** A primary of 200 shards read each position in 20 ms, over one connection. It closed, and was back within 1.4 s. A standby far behind had over half of the shards.

**The cause.** All last positions shared one limit, of 1 s in Go and 2 s in Python. The other shards were released with none, so nothing showed that the standby was behind.

**The fix.** The limit counts from the last reading that succeeded, by [the same rule](bug-queued-position-passes-for-hung.md) as for a canvass. The shards are still released together, so that the node has the whole 5 s to start again.

**The tests** are `TestLastPositionsAreWaitedForWhileTheyCome`, and the story `last_positions_that_queue` of `TestThePythonClientCopesWithItsProgram`.

**The cost.** The shards are unled until the last has been read: 4 s above. Go's `Close` still spends at most half of its context's time on it, and gives up a single reading that takes over a second.
