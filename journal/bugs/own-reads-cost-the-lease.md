# own-reads-cost-the-lease: a node's large reads on a narrow link cost it its lease

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

**Fixed where the link brings one value in a second.** [On a narrower one](large-read-pins-a-bad-follower.md) it is open. Found by a model that tested `6091f358`; `e5991674` had it too. A node behind a link of 20 Mbit/s read a value of 1 MiB from three goroutines, and its lease of 2 s lapsed. The cluster was idle.

**Cause.** The core heard of a message only once it was whole, so a session that was bringing large answers looked slow, or dead. Its reads were sent again by the other session, and heartbeats then waited in both.

**Fix.** The client reports the parts of a large message. While they arrive the session is not silent, and keeps the reads and writes, so heartbeats have the other to themselves.
If it falls a second behind, no more reads are sent until it has brought all that it owes: one that was given up had made room for the next, though its answer was still to come. That pause also lets the calls leave a server whose own link is the narrow one.

| Mbit/s, readers, ttl | Before: the lease, and reads served in 25 s | After |
|---|---|---|
| 20, 3, 2 s | lapsed, 5 to 10 | kept, 58 |
| 100, 8, 1 s | lapsed, 168 | kept, 292 |
| 100, 32, 2 s | lapsed in one run of two, about 135 | kept, 298 |
| 50, 32, 10 s | kept, 8 | kept, 91 |
| 20, 32, 2 s | not run | kept, 19 |

| Option | Why not |
|---|---|
| Hold reads back only while the oldest is a second old | 62 in place of 91, and a busy session need never pause |
| A window of 1 MiB, as writes have; not built | the first answers' size is unknown, and a wide link would carry one value to a round trip |

**What it costs.** If a server falls silent in the middle of a message of over 4 KiB, reads and writes leave it after 600 ms, and not 100. Renewals do not wait for that.
Large reads may stay with a server that answers them within a second, though another would be quicker. Reads that the link cannot carry in 2 s are still refused, some as `NO_QUORUM`.

**Tests.** `TestANodesOwnReadsOnANarrowLinkCostItNoLease` and `TestLargeReadsLeaveAServerWhoseLinkIsNarrow` in `internal/core/holder`, and `TestASessionIsNotTakenForDeadWhileALargeAnswerArrives` in `client`. The simulator delivers messages whole, so it cannot show this.
