# pg-sound-primary-is-condemned: an index build passed for damage, and a standby that lagged was promoted

**Fixed.** It was found by a model that tested the fix for [dead pages](pg-damaged-wal-keeps-dead-pages.md), 055bbf6d, which brought it.

**How it showed.** One standby was stopped, and 100 rows committed. The other two nodes were killed during `CREATE INDEX` or `VACUUM FULL`, and that standby's disk was lost. The primary came back with all that it had written, and condemned itself.
The operator removed `doubt` from both survivors. In the same shard there was no primary. In a new one the standby that lagged was promoted with 0 of the 100 rows, and the primary cloned it, in 3 of 3 runs. e5991674 kept them all.

**The cause.** There are two. Those commands write a new file without first flushing its WAL, so its pages are rightly ahead, and `examine` took that for damage.
And a condemned node promises the mark for its position, but was in doubt only while the file `doubt` was there. Without the file that was a full second promise, and a new shard's mark is zero.

**The fix.** A condemned node's promise is always in doubt, so it counts only as the third. That ended the loss, and left the false verdict.

Now a file that is ahead is only a suspect (`suspects.go`). A server recovers the data on a private socket, and `pg_filenode_relation` says whether any table has the file. If none has, the file is blanked, and the node starts as usual.
It is still cloned if the next primary has more of its reign than it has itself, since its WAL was then damaged after all, and the rest may commit the file.

| what else was considered | why not |
|---|---|
| read from the WAL whether the creation committed | the creation may be before the checkpoint or in a subtransaction, and its record may be among those never flushed |
| pass over files whose first page is zeros, as an unfinished B-tree's is | that misses a rewritten table, and a live table's first page may be unwritten too |
| start the server at its own address, behind the gate, and ask at the seal | it was built. The standbys streamed the damaged WAL from it, and the test of dead pages failed |

The first form asked about the database's default tablespace, in which no shared catalog is. A model that tested it had `pg_auth_members` blanked, and lost 100 of 100 grants. The question now names the file's own tablespace.

**The tests.** `TestAcceptancePostgresBlanksNoFileThatIsInUse`, `TestACondemnedNodeDoesNotVouchForAStandbyThatLags` and `TestAcceptancePostgresTakesNoNewFileForDamage`.

**The cost.** A primary with a suspect recovers twice, and heeds no SIGTERM the first time. With one node condemned and another empty, there is no primary until an operator acts.
[A few sound nodes are still condemned](pg-suspect-cannot-be-cleared.md).
