# abandoned-primary-wins: a primary whose writes were given up came back and won

**Fixed for a replica that was drained before it returned, or stands still ahead of a successor that is being written to.** Found by a model that tested the first version of [the five rules](five-rules-of-choosing.md).

**How it showed.** A primary died at 1,000,000, and its successor wrote from 5 to 5,000. The first came back, drained, and won the next move.

**Cause.** Position now counts for more than a drain or a move, and a position need not say which history it is of.

**The first try.** An offer beyond the last holder's final position was left out if its node was drained, or if a move's target bore the holder out. That did nothing after a crash, and lost writes where a primary understates its position.

**Fix.** Each grant logs [a doubt](floors-and-doubts.md) of the replicas that may have been ahead, and those are compared with the holder when they return. That page has the options and the cost.

A model that tested this found two ways for a drained one to win. Its crash recovery began below the failover's position, which cleared the doubt. Or it stood between the best standby and the floor, and was compared only with the floor. Both are mended.

**Test.** `doubts_test.go` in `internal/core/placement`, and the trial `abandoned-primary-returns`.

**What is left.** If the holder dies before the two have been compared, and the replica is not drained, it looks just like one that has been mended and is rightly the furthest. So does one that the holder had already overtaken, or that stands beside an idle holder. It is believed, since to wait for an operator would stop failovers after each ordinary rejoining. `TestAFormerHolderThatHasJustReturnedIsNotBelieved` is expected to fail.
Nor is a replica doubted if its writes were given up before version 9, or before a restore.
