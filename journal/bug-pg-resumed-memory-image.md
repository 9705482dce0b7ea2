# pg-resumed-memory-image: a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL

**Partly fixed.** An image from before the primary's last mark in Tenure is told. For a later one no fix is possible, for the same reason as in [a server](bug-resumed-memory-image.md).

**How it shows.** One standby is down. The other's machine is imaged while it runs, and then acknowledges a commit. The primary is lost, that machine is resumed from the image, and the first standby starts. One of the two is promoted without the row.

**The fix** (`mark.go`). The witness is in the image, but Tenure is not. Once a second the primary commits an empty record, and then writes there where that ends. That is on two nodes, so the further of any two has it, unless one has lost WAL.
A peer reads the mark as it seals, and a holder that falls short of it waits for all three promises. We had [rejected such a mark](bug-pg-old-copy.md) in place of the witness, since it lags. Beside the witness, it covers every image but the freshest.

The mark was at first what a standby had *replayed*. A tester who had not written the code held up replay with a reader, and lost 15 s of rows. The test now pauses replay.

**Why the rest has no fix.** Take an image from after the last mark, and the run in which the machine is merely paused at that moment, and the primary dies just then. Tenure and both standbys are the same in either run, and in that one they must fail over.
To doubt a node that has been paused would not do, since an image can be resumed sooner than any limit. Only a write to Tenure before each commit is confirmed would tell the two apart, and PostgreSQL waits for nothing but a standby.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.

**The tests.** `TestAcceptancePostgresDoesNotCountAnImageFromBeforeTheLastMark` lost a row without the fix. `TestANodeThatIsResumedFromAnOldImageOfItsMemoryIsInDoubt` in `examples/postgres` is expected to fail.

**The cost.** A read and a write of Tenure each second, for each database, and a read in each failover. To remove `doubt` no longer promotes two nodes that are known to lack rows; that takes a new shard.
