# pg-resumed-memory-image: a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL

**Open.** No fix is possible in the node, for the same reason as in [a server](bug-resumed-memory-image.md).

**How it shows.** One standby is down. The other's machine is imaged while it runs, and then acknowledges a commit. The primary is lost, that machine is resumed from the image, and the first standby starts. One of the two is promoted without the row.

**Why there is no fix.** The witness is in the image. Take the run in which the machine is merely paused at the moment of the image, and the primary dies just then. Both standbys have the same memory and disks in either run, and in that one they must fail over.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.

**The test.** `TestANodeThatIsResumedFromAnOldImageOfItsMemoryIsInDoubt` in `examples/postgres`.
