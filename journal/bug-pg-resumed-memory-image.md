# pg-resumed-memory-image: a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL

**Partly fixed.** One standby that is resumed from an image, however fresh, no longer costs a row. What is left is at the end of this page.

**How it showed.** One standby is down. The other's machine is imaged while it runs, and then acknowledges a commit. The primary is lost, that machine is resumed from the image, and the first standby starts. One of the two is promoted without the row.

**The mark** (`mark.go`). The witness is in the image, but Tenure is not. The primary writes there how much WAL is on two nodes. The further of any two has that, unless one has lost WAL.
A peer reads the mark as it seals, and a holder that falls short of it waits for all three promises. We had [rejected such a mark](bug-pg-old-copy.md) in place of the witness, since it lags.

The mark was at first what a standby had *replayed*. A tester who had not written the code held up replay with a reader, and lost 15 s of rows. It was then written once a second, after the commit, which left that second open.
Take an image from after the last mark, and the run in which the machine is merely paused at that moment, and the primary dies just then. Tenure and both standbys are the same in either run, and in that one they must fail over.
So a third witness must know of each commit before it is confirmed.

**The first trial** had the server's parent hold each answer until the mark had passed it. Commits fell from 134 to 51 a second and reads from 1,829 to 561, every query depended on Tenure, and the check hook would have deposed a sound primary. It was not kept.

**The stand-in** (`standin.go`). The third witness need not be Tenure: as a rule it can be the other standby. So a commit waits for any two of the standbys and a stand-in, a replication client that keeps no WAL. When the second standby is missing or 20 ms behind,
that marks what the first has flushed, and then acknowledges it. It never acknowledges what no standby has, so a commit is on two disks as before.

| the trap | what is done |
|---|---|
| a standby's flush may end within a record, which a seal leaves out, so two sound nodes would fall short of the mark | such a flush ends with a page. The stand-in then reads the primary's WAL, and marks the end of the last whole record |
| a write that has timed out lands late, and lowers the mark | each write names the revision before it |
| a new primary shows rows that were never confirmed | its gate opens when the server would confirm its first record, and no longer when one standby has that |
| `tenure-postgres run` is frozen or restarted while the primary goes on | the stand-in is in the monitor hook, without which the primary answers nothing anyway |
| an outsider acknowledges | the stand-in's name is made from the alias, and it logs in as the standbys do. Its writes need the live token |
| a shutdown waits until each client of the WAL has acknowledged all of it | the stand-in hangs up when the server asks for a last reply |
| a standby that reconnects counts twice | [its old sender is ended first](bug-pg-standby-counts-twice.md) |
| whatever counts streaming standbys takes it for one, and a machine is serviced too soon | its sender is given the state `stopping` in the server's memory, which PostgreSQL counts all the same. When it is not needed it withdraws, and is `async` |

**The tests.** `TestAcceptancePostgresDoesNotCountAnImageFromJustBeforeACommit` lost a row in three runs of three without the stand-in, as `TestAcceptancePostgresDoesNotCountAnImageFromBeforeTheLastMark` did without the mark.
See also `TestAcceptancePostgresCommitsWaitForTenureOnlyWhileAStandbyIsMissing`, `TestAcceptancePostgresMarksNoTornRecord`, `mark_test.go` and [the storms](../docs/evidence/testing.md#postgresql).

**The cost.** These are single runs of `pgbench` for 4 s, with three nodes and three Tenure servers on four cores of a crowded machine. The data was in memory, so a disk would add to every figure's latency, and to a write to Tenure too.

| commits a second | before | with the stand-in |
|---|---|---|
| both standbys up, one client | 1,285 | 984 |
| the same with eight | 4,179 | 3,470 |
| one standby down, one client | 1,499 | 208 |
| the same with eight | 6,182 | 1,081 |

With a standby down, commits stop while Tenure elects or refuses writes, and each such database writes to Tenure about 200 times a second under load. A hundred of them would take all of Tenure's 20,000. Reads do not wait, so the check hook is as it was.
A standby that stalls holds commits up for about 45 ms. A failover with a node lost waits for one write to Tenure more.
To remove `doubt` does not promote two nodes that are known to lack rows; that takes a new shard.

**What is left.** These were reasoned, and not run. A resumed node still does not know that it is one, so `TestANodeThatIsResumedFromAnOldImageOfItsMemoryIsInDoubt` in `examples/postgres` is expected to fail.

- The *primary* is resumed before its lease has ended. It leads on under the same token without its last rows, and its standbys take its WAL for theirs. Tenure assumes that a holder's clock does not stand still.
- Two nodes are resumed at once. While both standbys keep up, the mark is a second old.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.
