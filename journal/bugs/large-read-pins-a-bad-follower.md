# large-read-pins-a-bad-follower: one large read kept a node's writes at a server with a bad link

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

Found by a model that tested `23c12483`. It came with the fix of [own-reads-cost-the-lease](own-reads-cost-the-lease.md).

**How it showed.** One follower's link to the nodes narrowed to 2 Mbit/s. Nodes that were reading a value of 1 MiB from it made no write for 5 to 10 s, though the other servers were well. At `6091f358` they had waited 0.5 s.

**Cause.** A session kept all reads and writes for as long as parts of a large message came, since the narrow link might be the node's own.

**Fix.** One message keeps them for a second at most. In the finder's script the longest wait is now 1.1 s, and so it is on a link that loses 15% of its packets.

**Cost.** A node cannot tell whose link is narrow. If its own needs over a second for one value, its reads fill both sessions as they did at `e5991674`, and a short lease can lapse.

**Test.** `TestALargeReadThatTricklesKeepsNoWriteFromAnotherServer` in `internal/core/holder`.

**What is left.** Each whole message starts that second again, so a queue of answers that each take less still keeps the writes. With six readers in each node and a link of 20 Mbit/s, `19d87751` made no write for 3.9 and 4.4 s in two runs, and small calls failed. `6091f358` took 0.41 and 0.26 s, and none failed.
`TestSeveralLargeReadsKeepNoWriteFromAnotherServer` in `internal/core/holder` is expected to fail.

**What failed: keeping only the reads.** `1e08594f` lets writes leave such a session as they would any other. It passes that test, and keeps the leases of [own-reads-cost-the-lease](own-reads-cost-the-lease.md).
We ran the finder's script five times with each client, side by side on a crowded machine, and then again without its small reads.

| | as it is | only reads are kept |
|---|---|---|
| without small reads: the longest time with no write | 5.2 s | 0.33 s |
| without small reads: writes that failed | 14 | 0 |
| with them: writes that failed | 2 | 0 |
| with them: small reads that failed | 3 | 29 |
| with them: large reads that failed | 17 | 46 |
| with them: runs in which a small call failed | 2 | 5 |

The script reads after each write, so some of the wait only moved from the one to the other. We did not trace the rest, and undid the change.
A whole cure must move small reads too, and a node knows neither the size of an answer nor whose link is narrow.
