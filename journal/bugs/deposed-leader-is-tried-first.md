# deposed-leader-is-tried-first: after an election, a node's calls go to the old leader first

**Open.** A node has sessions with only the leader and one follower. The leader gets stuck, and the follower is elected. The node's calls used to go to the new leader within 10 ms. In the same simulated story a write now waits 80 ms.
[A review of the changed tests](../proof/changed-tests.md) found that the limit had been raised to 100 ms.

**Cause.** [Calls go through a follower](../serving/routing.md), to keep sessions' work off the leader. The deposed leader is now the node's only follower, and the node has to find out that it is stuck.

**Why it stays.** To meet the old limit, such nodes would have to send their calls to the new leader after every election, when it is busiest. We have not built that.

**Test.** `TestASuspectedSessionIsTriedAgainInANewTerm` in `internal/core/holder`. Its limit of 10 ms is expected to fail. Its limit of 100 ms must hold.
