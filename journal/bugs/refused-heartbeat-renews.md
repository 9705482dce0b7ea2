# refused-heartbeat-renews: a heartbeat that a follower refuses may have renewed its leases

**Fixed.** Found by reading, and shown in the simulator. It makes no second holder: a holder counts only the heartbeats that succeed, so the lease only lasts longer than it thinks.

**How it showed.** A session's heartbeats go by way of a follower, and the leader's answers to it are lost. Each was refused as `NO_QUORUM` or `OVERLOADED`, which say that it had no effect, and the lease outlived its ttl.
A Go node goes to another server, or says that it is late and is revoked. Unary calls are never relayed.

**Cause.** A relay took only logged calls and [bids](refused-bid-counts.md) to be in doubt.

**Fix.** A relay counts the copies that no leader has answered. While there are any, a renewal that it gives up is `OUTCOME_UNKNOWN`, and `Refusal.cause` has the reason that it used to get. The Go node goes by that, and so behaves as before.
A final refusal is left as it is, as it is for a write whose incarnation has ended.

**Test.** `TestAHeartbeatThatIsRefusedRenewsNothing` in `verify/sim/world`, with its planted bug.

**Cost.** One field. A node of an earlier version no longer learns from such a refusal to leave that server, or to hold back, so upgrade the nodes too.

**Wrong guess.** To answer `OUTCOME_UNKNOWN` and no more. That took from every client the word on which it decides those things, which has cost leases before ([squeezes](../proof/squeezes.md)).
