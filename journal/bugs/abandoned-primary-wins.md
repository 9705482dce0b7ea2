# abandoned-primary-wins: a primary whose writes were given up came back and won

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A primary died at 1,000,000, and its successor wrote from 5 to 5,000. The first came back, drained, and won the next move.

**Cause.** Position now counts for more than a drain or a move, and a position need not say which history it is of.

**The first try.** An offer beyond the last holder's final position was left out if its node was drained, or if a move's target bore the holder out. That did nothing after a crash, and lost writes where a primary understates its position.

**Fix.** Each grant logs [a doubt](../leases/floors-and-doubts.md) of the replicas that may have been ahead, and those are compared with the holder when they return. That page has the options and the cost.

A model that tested this found two ways for a drained one to win. Its crash recovery began below the failover's position, which cleared the doubt. Or it stood between the best standby and the floor, and was compared only with the floor. Both are mended.

**Test.** `doubts_test.go` in `internal/core/placement`, and the trial `abandoned-primary-returns`.

**A third fix.** One that had not been compared with the holder was still believed, and so was one whose writes were given up before version 9 or a restore. Now [the shard waits](../leases/floors-and-doubts.md#a-doubt-is-a-reason-to-wait), and a cluster that was upgraded or restored doubts each drained standby until it has followed.
`TestAFormerHolderThatHasJustReturnedIsNotBelieved`, `TestADrainKeepsOutAFormerHolderOfWhichTheLogKnowsNothing` and `TestNoGrantLosesWritesThatALiveReplicaHas` show it. It costs [a wait](doubt-stops-a-failover.md).
