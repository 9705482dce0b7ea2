# pg-sound-primary-is-condemned: an index build passed for damage, and a standby that lagged was promoted

**Partly fixed.** The rows are no longer lost, but the false verdict of damage remains. It was found by a model that tested the fix for [dead pages](bug-pg-damaged-wal-keeps-dead-pages.md), 055bbf6d, which brought it.

**How it showed.** One standby was stopped, and 100 rows committed. The other two nodes were killed during `CREATE INDEX` or `VACUUM FULL`, and that standby's disk was lost. The primary came back with all that it had written, and condemned itself.
The operator removed `doubt` from both survivors. In the same shard there was no primary. In a new one the standby that lagged was promoted with 0 of the 100 rows, and the primary cloned it, in 3 of 3 runs. e5991674 kept them all.

**The cause.** There are two. Those commands write a new file without first flushing its WAL, so its pages are rightly ahead, and `examine` takes that for damage.
And a condemned node promises the mark for its position, but was in doubt only while the file `doubt` was there. Without the file that was a full second promise, and a new shard's mark is zero.

**The fix.** A condemned node's promise is always in doubt, so it counts only as the third. `data/damaged` names the file that is ahead, and the example's README says how an operator overrules the verdict.
That step first kept `promise`, and left no primary in 2 of 3 runs. By reading, a crashed primary that has since promised is taken to have written alone.

| what else was considered | why not |
|---|---|
| pass over files whose creation did not commit | it is the real cure, but not a small one: the creation may be before the checkpoint or in a subtransaction, and the commit may be in the WAL that was lost |
| pass over files whose first page is zeros, as an unfinished B-tree's is | that misses a rewritten table, and a live table's first page may be unwritten too |

**The test.** `TestACondemnedNodeDoesNotVouchForAStandbyThatLags` fails without the fix. `TestAcceptancePostgresTakesNoIndexBuildForDamage` shows what remains, and is run by `make known`.

**The cost.** With one node condemned and another empty, there is no primary until an operator acts, even if the third has every row and `doubt` has been removed. The README has a step only for the false verdict.
