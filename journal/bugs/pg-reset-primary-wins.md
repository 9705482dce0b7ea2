# pg-reset-primary-wins: a primary whose WAL had been reset was promoted, and the sound standbys cloned it

**Fixed.** Such a node is cloned. A model that tested e5991674 found it.

**How it showed.** After a power cut the primary's checkpoint was damaged, and [the other two waited for it](pg-damaged-node-never-rejoins.md). It was mended with `pg_resetwal` and a reindex under `postgres --single`. It was then promoted, and none of 200 committed rows was left.

**The cause.** `hasWrittenAlone` excuses the last reign's own primary, as if a hand could only add to its WAL. A reset moves the end a segment ahead, so the node covered its peers and the mark. `contradicts` had no segment to compare, and took that for agreement.

**The fix.** `wasReset` knows the record that `pg_resetwal` writes, which follows no other, and the data is then unknown. A long reindex may recycle that segment. So a reign's own primary that cannot show the bytes at the mark when it seals now counts as lacking it (`missesMark`).

We first put that rule in `contradicts`. A running primary uses that too, and `TestAcceptancePostgresClonesAStandbyThatCannotFollow` caught a sound one shutting down because it had recycled its mark's segment.
It would also have held a peer's end against the holder, and so stopped a database that has a new shard and a standby far behind. So a reset whose record has been recycled still passes if the shard has no mark of that reign.

We considered holding every node to that. But a new clone rightly lacks the segment of a mark that is a second old, and would not have counted. `replication.has` was left as it is: where the upstream lacks the segment, it can write nothing over the standby's.

**The test.** `TestAcceptancePostgresPromotesNoPrimaryWhoseWALWasReset` has a case for each rule. `TestAPrimaryThatHasRecycledItsMarkLeadsOn` is for the first attempt.

**The cost.** A former primary that has recycled the mark's segment, as with a very small `wal_keep_size`, yields to a standby that has it, or waits for the third node.
