# rolling-restart-keeps-a-lease: a quick run of leaders keeps a dead node's lease

**Open.** In a rolling restart in which the leader changed every 0.7 s, a silent node kept a lease of 2 s for 6.1 s. Its shard is unled meanwhile. The guarantees say that changes of leader do not prolong such a lease.

**Cause.** Each leader counts a node's silence from its own election, and logs a suspicion only after two missed heartbeats. None lasted that long.

**What has been tried.** [The unreleased work](unreleased-work.md) lets a new leader go on with a count that a majority remembers, and still had this fault.

**Test.** `TestARunOfLeadersKeepsNoDeadNodesLease` in `verify/sim/world`.
