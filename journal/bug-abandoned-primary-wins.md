# abandoned-primary-wins: a primary whose writes were given up came back and won

**Open for a failover, and partly fixed for planned work.** Found by a model that tested the first version of [the five rules](five-rules-of-choosing.md).

**How it showed.** A primary died at 1,000,000, and its successor wrote from 5 to 5,000. The first came back, drained, and won the next move.

**Cause.** Position now counts for more than a drain or a move, and a position need not say which history it is of.

**What was done.** An offer beyond the last holder's final position is left out if its node is drained, or has been away while a move's target bears the holder out. Leaving out every such offer would lose writes wherever a primary understates its position. After a crash there is no final position, and a drained replica that is rightly ahead looks the same. Before the five rules a drain kept the node out, so this is their cost. Positions that begin with an epoch avoid it.

**Test.** `TestPlannedWorkDoesNotEndAtAHistoryThatWasGivenUp`, and `TestAFailoverDoesNotEndAtAHistoryThatWasGivenUp`, which is expected to fail, in `internal/core/placement`.

**What is left of planned work.** A second tester found that a move still promotes the drained node if the demoted holder takes over 5 s to come up. A drain or a stop ends at one that is not drained, as it did before the five rules.
