# large-read-pins-a-bad-follower: one large read kept a node's writes at a server with a bad link

**Partly fixed.** Found by a model that tested `23c12483`. It came with the fix of [own-reads-cost-the-lease](bug-own-reads-cost-the-lease.md).

**How it showed.** One follower's link to the nodes narrowed to 2 Mbit/s. Nodes that were reading a value of 1 MiB from it made no write for 5 to 10 s, though the other servers were well. At `6091f358` they had waited 0.5 s.

**Cause.** A session kept all reads and writes for as long as parts of a large message came, since the narrow link might be the node's own.

**Fix.** One message keeps them for a second at most. In the finder's script the longest wait is now 1.1 s, and so it is on a link that loses 15% of its packets.

**Cost.** A node cannot tell whose link is narrow. If its own needs over a second for one value, its reads fill both sessions as they did at `e5991674`, and a short lease can lapse.

**Test.** `TestALargeReadThatTricklesKeepsNoWriteFromAnotherServer` in `internal/core/holder`.

**What is left.** Each whole message starts that second again, so a queue of answers that each take less still keeps the writes. With six readers in each node and a link of 20 Mbit/s, `19d87751` made no write for 3.9 and 4.4 s in two runs, and small calls failed. `6091f358` took 0.41 and 0.26 s, and none failed.
`TestSeveralLargeReadsKeepNoWriteFromAnotherServer` in `internal/core/holder` is expected to fail.
