# failed-grant-ends-a-doubt: a grant whose promotion fails ends its node's doubt for good

**Open.** Found by a model that tested `41cb1156`. `6091f358` has it too, and `e5991674` does not.

**How it shows.** A primary crashes at 1000. Its successor writes from 800 to 900. The former primary is drained, and returns without a rebuild. The successor crashes, so the former primary, now alone, is granted the shard. Its promotion fails, and by then the successor is back.
The former primary is granted the shard again, and the successor's writes are lost, in 3 runs of 3.

**Cause, from reading the code.** `Table.succeed` drops the holder's [doubt](floors-and-doubts.md) at the grant, and `judgeDoubts` exempts the last holder though that never led.

**What to do.** Rebuild a former primary before it returns. No fix has been tried. The doubt could last until the holder has led, as the floor does, which changes what a grant's entry does.

**Test.** `TestADoubtOutlastsItsNodesFailedPromotion` in `internal/core/placement` is expected to fail.
