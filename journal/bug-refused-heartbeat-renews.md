# refused-heartbeat-renews: a heartbeat that a follower refuses may have renewed its leases

**Open, with a fix left to finish.** Found by reading, and shown in the simulator. It makes no second holder: a holder counts only the heartbeats that succeed, so the lease only lasts longer than it thinks.

**How it shows.** A session's heartbeats go by way of a follower, and the leader's answers to it are lost. Each is refused as `NO_QUORUM` or `OVERLOADED`, which say that it had no effect, and the lease outlives its ttl.
A Go node goes to another server, or says that it is late and is revoked. Unary calls are never relayed.

**Cause.** A relay takes only logged calls and [bids](bug-refused-bid-counts.md) to be in doubt.

**What has been tried.** One more case in `Table.giveUp`: a renewal that has a ticket is `OUTCOME_UNKNOWN`. That passes the test and the others of `verify/sim/world` and `verify/sim/squeeze`, and the first 68 squeezes fare as without it.
It was not kept, because it has not been run on real processes, and it takes from every client the word on which it decides whether to leave a server or to hold back. That has cost leases before ([squeezes](squeezes.md)).
A whole fix would carry that word beside the doubt, and do the same in `Table.RefuseAll`.

**Test.** `TestAHeartbeatThatIsRefusedRenewsNothing` in `verify/sim/world`.
