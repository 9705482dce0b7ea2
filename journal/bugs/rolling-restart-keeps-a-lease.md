# rolling-restart-keeps-a-lease: a quick run of leaders keeps a dead node's lease

**Fixed.** In a rolling restart in which the leader changed every 0.7 s, a silent node kept a lease of 2 s for 6.1 s. Its shard is unled meanwhile. The guarantees say that changes of leader do not prolong such a lease. Found by a tester who had not written the code.

**Causes.** There were two.

1. Each leader counted a node's silence from its own election, and logs a suspicion only after two missed heartbeats. None lasted that long.
2. A server that restarts begins its countdown again, and one that is frozen or cut off stops it, since its clock of service stands still. In the simulator a lease of 10 s outlived a minute of restarts, 1.5 s apart,
   although its node was suspected. With real processes a revoked lease of 10 s lasted 14.8 s, because the next leader had been frozen for 4.5 s.

**Fix.** A leader's gossip names up to 64 nodes that it has never heard from and that have missed a heartbeat, and its successor goes on with that count (`lease/silence.go`). That has no part in safety: a suspicion may be logged at any time, and the time that
it leaves is still counted from its proposer's taking office. A leader that has lasted names none that it has heard, so one ordinary election changes nothing.

When a server has restarted or begins to keep up again, the leader logs a *reminder* for each node with leases that cannot be renewed: the longest that any has left (`lease/remind.go`). That does bear on safety.
It is the count by which the leader would itself expire them, and whoever applies it does so later. It speaks for all that are unrenewable when it is applied, so it is not proposed behind anything that could add to those. `verify/models` has searched it,
and finds two holders without that rule.

**Wrong guesses.** [The unreleased work](../code/unreleased-work.md) lets a new leader go on with a count of the ttl that a majority remembers, and still had this fault. To count a revoked lease on the plain clock mends a frozen server, but not one that heard late or has restarted, nor a suspected node,
whose leases must outlast an outage. To let a follower's clock catch up with the leader's gives two holders, on paper: a count that began just before the jump would end early.

**Tests.** `TestARunOfLeadersKeepsNoDeadNodesLease`, `TestARollingRestartKeepsNoDeadNodesLease` and `TestAFrozenHeirProlongsNoLease` in `verify/sim/world`; the stories `silences` and `reminders` of `lease`.

**Cost.** A field in gossip, and a command in the log: one for each dead node that still has leases, at each election and each return of a server, at most twice a second. A node that misses two leaders in a row is suspected up to half a second sooner.

## What that left

**A leader that did not last for one heartbeat interval had missed nobody.** It now passes on all the nodes that it has yet to hear, in a bit for each by the order of their names, with one duration for all (`Office.crowd`). Each term takes away those
that it hears, and within half a second only the dead are left, and are named as before. The 250 ms that a node is given to reach a new leader are given once in a run, and not by each leader.
`TestARunOfVeryShortTermsKeepsNoDeadNodesLease` and `TestARunOfVeryShortTermsFindsTheDeadNodeInAFleet` have terms down to 100 ms. It costs 500 bytes in each gossip for the first half second of a term, with 4,000 nodes.
The bits are not sent for more than 16,384 nodes, and are ignored for a term in which a new name has registered.

**A server that had lost count began it again if no leader lived to remind it**, as when all restart together. That could add a whole ttl, and did so each time. The leader now logs a reminder whenever that takes a tenth, and at least 750 ms, off what is stored, and the last one is kept in the node's record.
It is dropped when another of the node's leases becomes unrenewable, since it does not speak for that one. `verify/models` has searched this with restarts, and finds two holders without that rule; the planted bug is `stored-reminder-stands`.
`TestARestartOfEveryServerDoesNotBeginACountAgain` shows the fix. A restart now loses about a second of the count, or a tenth of a long one, and the time in which nobody served. It costs at most a command a second for each dead node that still has leases, and a field in the node's record.
