# lost-answers-lose-the-shard: the furthest replica was passed over after two lost calls

**Fixed for up to three lost calls of a Go node with two sessions. What is left is a limit.** It was the remainder of [one-second-chance](bug-one-second-chance.md).

**How it showed.** The primary dies, and a relay loses two of the next replica's bids or accepts. In the simulator the shard went to a replica at position 5, past a live one at 900.

**Cause.** The leader asks six times in 2.4 s, but the node answered only twice. It has one bid and one accept open at a time, and a relay takes 1.5 s to refuse a call that it has lost.
Pings did not help, since none travels with the grants. The second copy also went by the same relay as the first.

**Fix.** A node that is asked again while its answer is late sends that call by its other session too (`Node.answerAgain`). That is at most one copy for each session. It is paid from the retry budget, and is not sent while a server asks for a gap.

| calls lost, by their place among the node's | before | now: from the first bid until the shard is led, at most |
|---|---|---|
| 1, or 2 | 1.54 s | 0.44 s |
| 1 and 3 | 2.53 s | 0.85 s |
| 1 and 2, or 2 and 3 | passed over | 1.54 s |
| any three | passed over | 2.44 s |

| other ways, none built | why not |
|---|---|
| A third round of asking | Each failover beside a candidate that never answers takes 3.6 s in place of 2.4, and it forgives one more call |
| Wait for as long as the node renews | One hung position hook would leave the shard unled for good |
| Hedge every late bid and accept | In a lost zone they are late because of the log, so the load would double. The leader does not ask again for what is in its own queues |

**Cost.** We ran the last fault of `fast-failover.yaml` alone, with little state, on 16 cores of a shared machine. Seven runs without this change left a shard unled for 1.19 to 1.21 s.
Nine with it, and with [the sum of gossip](bug-resumed-server-forgets-renewals.md), took 1.19 to 1.23 s but for one of 1.41 s, in which all writes stalled for 0.23 s and renewals did not. The medians differ by 7 ms.

**Wrong guess.** The copy at first obeyed every retry hint. A second refusal sets one, so the last notice of a canvass drew nothing, and three lost calls were still enough.

**What is left.** Take a node whose every answer is lost for 2.4 s while its heartbeats pass, and one whose position hook has hung. The leader hears the same from both, and must go on without the second.
So some wait has to end, and only a `max_lag` bounds the loss then. A node with one session, or an earlier client, still needs only two lost calls.

**Tests.** `TestTheFurthestIsNotPassedOverForAFewLostCalls` in `verify/sim`, with the planted bugs `lost-bid-is-awaited` and `lost-accept-is-awaited`.
`TestTheFurthestIsNotPassedOverWhileAllItsAnswersAreLost` in `internal/core/placement` is expected to fail.
