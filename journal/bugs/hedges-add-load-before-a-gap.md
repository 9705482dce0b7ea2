# hedges-add-load-before-a-gap: nodes send more when their followers are first starved

**Fixed.** Found by `make squeeze`, whose seed 6 began to fail when other changes redrew it.

**How it showed.** Both followers of three servers drop to a fiftieth of their CPU. In the next second nodes sent 1.58 times their calm rate of messages, and the limit is 1.5.

**Cause.** A starved follower cannot ask for a gap until it gets to answer something. Meanwhile 100 nodes added about 150 probes, 140 heartbeats and 45 repeated messages to their usual 770, and held nothing back.
The busiest sent each of 60 calls a second alone, though their writes were taking 200 ms. So this squeeze was near its limit whatever the seed.

**Fix.** While a node's oldest write has been unanswered for 50 ms, further writes leave together, at most every 50 ms. Renewals already had such a rule. A read, a heartbeat or a full batch takes them along at once.

| the same squeeze, with 24 seeds | times the calm rate | over the limit |
|---|---|--:|
| before | 1.31 to 1.58 | 3 |
| 25 ms | 1.22 to 1.36 | 0 |
| **50 ms** | 1.11 to 1.29 | 0 |

We did not try fewer pings, since those are what moves calls from a dead server. Nor do reads wait, since a slow disk does not hold them up.

**Test.** `TestWritesBehindALateOneShareMessagesUnasked`. The search is unchanged.

**Cost.** Where writes take over 50 ms, as on slow disks or between regions, one that overlaps another can take up to 50 ms longer.
