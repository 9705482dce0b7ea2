# rolling-restart-keeps-a-lease: a quick run of leaders keeps a dead node's lease

**Partly fixed.** In a rolling restart in which the leader changed every 0.7 s, a silent node kept a lease of 2 s for 6.1 s. Its shard is unled meanwhile. The guarantees say that changes of leader do not prolong such a lease.

**Causes.** There were two.

1. Each leader counted a node's silence from its own election, and logs a suspicion only after two missed heartbeats. None lasted that long.
2. A server that restarts begins its countdown again, and one that is frozen or cut off stops it, since its clock of service stands still. In the simulator a lease of 10 s outlived a minute of restarts, 1.5 s apart,
   although its node was suspected. With real processes a revoked lease of 10 s lasted 14.8 s, because the next leader had been frozen for 4.5 s.

**Fix.** A leader's gossip names up to 64 nodes that it has never heard from and that have missed a heartbeat, and its successor goes on with that count (`lease/silence.go`). That has no part in safety: a suspicion may be logged at any time, and the time that
it leaves is still counted from its proposer's taking office. A leader that has lasted names none that it has heard, so one ordinary election changes nothing.

When a server has restarted or begins to keep up again, the leader logs a *reminder* for each node with leases that cannot be renewed: the longest that any has left (`lease/remind.go`). That does bear on safety.
It is the count by which the leader would itself expire them, and whoever applies it does so later. It speaks for all that are unrenewable when it is applied, so it is not proposed behind anything that could add to those. `verify/models` has searched it,
and finds two holders without that rule.

**Wrong guesses.** [The unreleased work](unreleased-work.md) lets a new leader go on with a count of the ttl that a majority remembers, and still had this fault. To count a revoked lease on the plain clock mends a frozen server, but not one that heard late or has restarted, nor a suspected node,
whose leases must outlast an outage. To let a follower's clock catch up with the leader's gives two holders, on paper: a count that began just before the jump would end early.

**Tests.** `TestARunOfLeadersKeepsNoDeadNodesLease`, `TestARollingRestartKeepsNoDeadNodesLease` and `TestAFrozenHeirProlongsNoLease` in `verify/sim/world`; the stories `silences` and `reminders` of `lease`.

**Cost.** A field in gossip, and a command in the log: one for each dead node that still has leases, at each election and each return of a server, at most twice a second. A node that misses two leaders in a row is suspected up to half a second sooner.

**What is left.** A leader that does not last for one heartbeat interval has missed nobody. It could only pass on the whole fleet's silences, which do not fit in gossip. `TestARunOfVeryShortTermsKeepsNoDeadNodesLease` shows it.
And a server that has lost count keeps its own if no leader lives to remind it, which costs at most one ttl more.
