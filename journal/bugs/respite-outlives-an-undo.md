# respite-outlives-an-undo: a new drain did not offer a shard that had come back from the last

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** A drain was stranded because the other candidate declined. The operator undid it, mended that node, and drained again. The command said that nobody could take the shard, which moved 33 s later.

**Cause.** A shard that has come back is [left alone for a time](drain-leaves-a-shard-unled.md), of up to an hour, and only a grant or a new candidate ended that.

**Fix.** An undo ends it too, and the command's message says so. A drain that is only repeated does not, since callers repeat it to learn the counts, and each would cost a failover.

**Test.** `TestADrainThatFollowsAnUndoOffersAShardThatHadComeBack` in `internal/core/placement`.
