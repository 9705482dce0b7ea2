# undo-loses-the-charter: a PostgreSQL database whose retirement was undone could not fail over

**Fixed.** The holder puts the charter back. A model that tested e5991674 found it.

**How it showed.** The shard was retired with `--force`, and that was undone. A standby that was restarted later streamed, but was never admitted, and so never sealed. When the primary was lost, nothing was promoted.

**The cause.** A retirement deletes the metadata. Only a node that was starting wrote a charter, and it needs the lease for that, which a peer had.

**The fix.** The holder looks for the charter every 2 s, and writes its own if there is none. To look once a reign would miss a key that is deleted by hand.
We considered admitting a node by its own file, but an empty node has none, and a second database could take the shard. The primary already writes the mark again.

**The test.** `TestAcceptancePostgresPutsBackACharterThatWasDeleted`.

**The cost.** Each database reads from Tenure once more every 2 s.
