# close-omits-last-positions: an orderly restart gave shards to a laggard

**Fixed** in the Go and Python clients, and in `hold`. A model that tested the clients found it. e5991674 has it too.

**How it showed.** A primary of 200 shards read each position in 20 ms, over one connection. It closed, and was back within 1.4 s. A standby far behind had over half of the shards. One shard whose reading took 1.3 s went the same way.

**The cause.** A shard that is released with no last position has no [floor](../leases/floors-and-doubts.md), or too low a one. That happened in three ways.

- All last positions shared one limit, of 1 s in Go and 2 s in Python.
- Go's release outlives its caller's context, and the reading did not.
- A holder that yielded gave none, since it would be canvassed in a moment. One that was stopped in that moment never was.

**The fix.** Every planned release waits for its own shard's last position, and for the cluster's answer to that. The reading is given up only when it has hung by [the rule for a canvass](queued-position-passes-for-hung.md). Shards that have been read go ahead of the others.

| what else was considered | why not |
|---|---|
| count the short limit from the last reading that succeeded | Tried first. It cured the 200 shards, and not the one. Before there were floors, a node of 1,000 also lost 796 |
| release all together, so that the node has 5 s to start again | the floor waits for longer, and one hung reading would keep every shard unled |
| give a yielded shard's position only if the node then closes | the successor may have been chosen by then |

**The tests** are `TestEachPlannedReleaseWaitsForTheLastPosition`, `TestLastPositionsAreWaitedForWhileTheyCome`, `TestAHoldThatIsStoppedWhileItYieldsGivesItsLastPosition`,
`TestAPythonNodeThatIsDrainedGivesItsLastPositionFirst`, and the stories `last_positions_that_queue` and `slow_last_position` of `TestThePythonClientCopesWithItsProgram`.

**The cost.** Closing takes as long as the readings do: 22 s for 1,000 shards above. One that hangs leaves its shard unled for 15 s, where it was 1 or 2 s. A drain or a move takes one more reading and one more commit for each shard, and in Python 20 ms more.

If the context of Go's `Close` is too short for the readings, it logs a warning shortly before the deadline and releases the rest with none. To let those leases run out would log no floor either.
