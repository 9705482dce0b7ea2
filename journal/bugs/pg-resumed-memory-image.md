# pg-resumed-memory-image: a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL

**A resumed primary answers stale reads, which is [an assumption](../consensus/assumptions.md#pg-resumed-memory-image).** One node that is resumed from an image, however fresh, no longer costs a row, even if it is the primary. What is left is under [What remains](#what-remains).

**How it showed.** One standby is down. The other's machine is imaged while it runs, and then acknowledges a commit. The primary is lost, that machine is resumed from the image, and the first standby starts. One of the two is promoted without the row.

**The mark** (`mark.go`). The witness is in the image, but Tenure is not. The primary writes there how much WAL is on two nodes. The further of any two has that, unless one has lost WAL.
A peer reads the mark as it seals, and a holder that falls short of it waits for all three promises. We had [rejected such a mark](pg-old-copy.md) in place of the witness, since it lags.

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
| a standby that reconnects counts twice | [its old sender is ended first](pg-standby-counts-twice.md) |
| whatever counts streaming standbys takes it for one, and a machine is serviced too soon | its sender is given the state `stopping` in the server's memory, which PostgreSQL counts all the same. When it is not needed it withdraws, and is `async` |

**The tests.** `TestAcceptancePostgresDoesNotCountAnImageFromJustBeforeACommit` lost a row in three runs of three without the stand-in, as `TestAcceptancePostgresDoesNotCountAnImageFromBeforeTheLastMark` did without the mark.
See also `TestAcceptancePostgresCommitsWaitForTenureOnlyWhileAStandbyIsMissing`, `TestAcceptancePostgresMarksNoTornRecord`, `mark_test.go` and [the storms](../proof/each-search.md#postgresql).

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

## A resumed primary

The mark covered a resumed standby. A resumed *primary* leads on under the same token, and writes other WAL at positions that it has used before. Every rule took a token and a position to name one WAL, and that no longer held.

**How it was shown.** There is no hypervisor in the tests. `postgres_forks_test.go` freezes the primary, runs a copy of it on the same timeline, has that commit rows with the real standbys, and thaws the original.
On the old code the nodes ended with different rows, or never had two standbys again, or committed nothing. One case passed there by luck: a primary that died with the longer branch was not chosen, and its rewind mended it.

**The fix** is to compare bytes, in three places (`fork.go`). A position now has a checksum of the last 8 to 16 KiB before it.

1. *Before each connection of a standby's.* PostgreSQL reconnects by itself and streams from the start of the segment, over what it has, so a check from the supervisor's loop would come after the rows had gone.
   The server's parent already sees each send, so it holds a new receiver's first until it has fetched the same bytes from the upstream. If they differ, it logs in under a name that makes the primary's parent shut that server down.
   If the upstream is of a later reign, the fault is the standby's own, and it is cloned. That is the commonest case, an image that is resumed long after its lease.
2. *The primary, against the mark.* The only standby that could tell may be away. The other then follows in good faith, but each commit waits for the mark, whose revision has moved on.
3. *At a promotion.* To end the reign is not enough, since the new branch may be the longer and be on two nodes. `promise.outranks` prefers the branch with the mark.

| what else was considered | why not |
|---|---|
| the hypervisor's generation counter | few have one, and we cannot test it |
| compare only lengths | the check goes quiet once the primary has written enough, as by one bulk load |
| fetch the bytes by SQL | a session may wait for a catalog that a commit has locked, and that commit for this standby. Or the server is full |
| have the standby revoke the lease | only operators may, and it would wait out the ttl |
| keep a suspect receiver waiting | it could not end, and a seal waits for it |

**Wrong guesses.** We first only failed the receiver's send. libpq then waits for the server to say why, for ever, so the receiver is sent SIGTERM as well.
The test first read its mark's bytes before they were flushed. All three nodes then contradicted the mark, which counts as a restore of all three, and the longest branch won.

**The cost** is one more login for each connection of a standby's, and reading two pages for each mark. No query or commit waits for anything new.

## What remains

- A resumed node cannot know that it is one, since all that it could consult on its machine is in the image. The expected failure that asked for that has been replaced by the tests above, which ask that no row is lost.
- So a resumed primary answers stale reads until a standby or the mark tells on it, or its own clock ends its lease. Only asking another machine before each answer would cure that, which was the first trial.
- Two nodes that are resumed at once are a lost majority. While both standbys keep up the mark is a second old, and the commits of that second can be lost.

One gap was reasoned and not run. A TCP connection that outlasts the resume drops the primary's bytes as duplicates, but might accept those beyond what it has had. TLS rejects such a splice.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.

## A second trial against the stale reads

A commit within the same reign may be on all three nodes and not yet under the mark, so to ask Tenure alone is not enough. A commit asks everybody who could know. In this trial the server's parent held each answer to an application
until an empty commit, begun after the answer was ready, had been confirmed. One commit served all the answers that were waiting.

It cured the stale read in `TestAcceptancePostgresAnswersNoStaleReadWhenItIsResumed`, in the one run that was made. These are one client's `select 1` a second, in three runs of 2 s each, on three overloaded cores with the data in memory.

| as it is | with the trial |
|---|---|
| 3,205, 5,748 and 10,114 | 525, 548 and 756 |

It was not kept, and the speed was the lesser reason. A primary that cannot commit then answers nothing, not even a login, and `TestAcceptancePostgresCommitsWaitForTenureOnlyWhileAStandbyIsMissing` failed.
That holds the example to its promise that reads go on while a standby is down and Tenure is electing. No design can keep both: a primary that reaches one standby and nobody else cannot tell that case from one in which
it was resumed, and the other standby and the mark have later commits. The promise for the ordinary fault was kept, and the test of the stale read is marked as expected to fail.

## A stall that probably was none

`TestAcceptancePostgres` once failed on a crowded machine with its data on a shared disk, and the primary's log was silent for 21 s. That was taken for commits that waited for the mark. But PostgreSQL logs the stand-in only when it
comes back from a rest, so steady commits leave the same silence. No mark failed, and the stand-in rested just after the application had stopped. The test wants 200 commits from one client in what the failover leaves of 30 s.
With a standby away each takes three syncs in a row, so syncs of 35 ms are enough to fail it, and the servers were reported to be 35 ms behind.

This is inferred from the logs. An attempt to repeat it with syncs slowed by `strace` was void, since the harness did not see a traced server freeze. CI keeps this test's data in memory, so its limits are unchanged. It now logs how many commits it has seen.

The check for lost WAL raised no false alarm in 180 rounds of segment switches, checkpoints, records of up to 6 MB and killed senders, with nine crashes of standbys and two failovers.
