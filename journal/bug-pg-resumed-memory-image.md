# pg-resumed-memory-image: a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL

**Partly fixed.** An image from before the primary's last mark in Tenure is told. A later one can be told only if every commit waits for a write to Tenure. That has been tried, and is not finished.
Found while [pg-old-copy](bug-pg-old-copy.md) was being mended.

**How it shows.** One standby is down. The other's machine is imaged while it runs, and then acknowledges a commit. The primary is lost, that machine is resumed from the image, and the first standby starts. One of the two is promoted without the row.

**The fix** (`mark.go`). The witness is in the image, but Tenure is not. Once a second the primary commits an empty record, and then writes there where that ends. That is on two nodes, so the further of any two has it, unless one has lost WAL.
A peer reads the mark as it seals, and a holder that falls short of it waits for all three promises. We had [rejected such a mark](bug-pg-old-copy.md) in place of the witness, since it lags. Beside the witness, it covers every image but the freshest.

The mark was at first what a standby had *replayed*. A tester who had not written the code held up replay with a reader, and lost 15 s of rows. The test now pauses replay.

**Why nothing less will do.** Take an image from after the last mark, and the run in which the machine is merely paused at that moment, and the primary dies just then. Tenure and both standbys are the same in either run, and in that one they must fail over.
To doubt a node that has been paused would not do, since an image can be resumed sooner than any limit. Only a write to Tenure before each commit is confirmed would tell the two apart.

**What was tried.** We had held that PostgreSQL waits for nothing but a standby. Since [each answer waits for the server's parent](bug-pg-frozen-postmaster.md), it can be made to. In a trial the parent held each answer until the mark had passed
what the server had confirmed, and the mark was written as often as it could be. These are single runs of `pgbench`, with three nodes and three Tenure servers on three cores of a crowded machine. The trial was not run under any fault.

| | as it is | the trial |
|---|---|---|
| commits a second, one client | 134 | 51 |
| the same with eight | 398 | 122 |
| reads a second, beside one writer | 1,829 | 561 |
| writes to Tenure a second, under load | 1 | about 50, one after the other |

It was not kept. It makes Tenure a part of every commit: no query would be answered, not even a read, while Tenure elects or refuses writes, and the check hook would then depose a sound primary. A fleet's commits would also be limited
by Tenure's 20,000 writes a second. And it was not yet safe. What a standby has confirmed may end within a record, and such a mark would block a failover; a write that had timed out could land late, and lower the mark.
A stand-in for a standby, which acknowledges only what has been marked, would spare the reads, and has not been built.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.

**The tests.** `TestAcceptancePostgresDoesNotCountAnImageFromBeforeTheLastMark` lost a row without the fix. `TestANodeThatIsResumedFromAnOldImageOfItsMemoryIsInDoubt` in `examples/postgres` is expected to fail.

**The cost.** A read and a write of Tenure each second, for each database, and a read in each failover. To remove `doubt` no longer promotes two nodes that are known to lack rows; that takes a new shard.
