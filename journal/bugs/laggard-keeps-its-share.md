# laggard-keeps-its-share: a replica that never catches up leaves the other nodes uneven

**Fixed.** Found on real processes, in a check of the promises. It costs balance and time. No lease is harmed, and the lagging node is given none.

**How it showed.** Four nodes stood for 1,200 shards, and one held them all. Another always reported a position far behind. `tenure lease rebalance` gave the two sound nodes 300 each within 10 s, and left 600 on the first.
It was still running when it was stopped after 100 s.

**Cause.** A plan knows nothing of positions, which are asked for only as each move begins. So it allots the lagging node a share like any other. When a move fails, the next plan picks another shard for the same node,
and never another node for that shard. A single run ends only when every shard is resting after a failure, and the first rests are shorter than one pass over the shards.

**Fix.** A node that was behind for eight moves in a row is left out of plans, until one of the retries succeeds or an operator asks again. The first round still tries its whole share.

**Test.** `TestAReplicaThatNeverCatchesUpLeavesTheOthersEven` in `internal/core/balance`.
