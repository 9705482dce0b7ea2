# forget-ends-a-doubt: a former primary that had been forgotten came back undoubted

**Fixed.** Found by a model that tested `41cb1156`. `e5991674` does not have it.

**How it showed.** A primary's machine failed at 1000, and its node was forgotten. After another failover it returned without a rebuild, and was drained. A plain move to a sound standby at 950 then promoted it.

**Cause.** So that names would not pile up, each new [doubt](../leases/floors-and-doubts.md) purged those of forgotten nodes. Nor was a last holder doubted if it had been forgotten before the grant.

**Fix.** A doubt goes by its node's name, whether or not the table has that node. Forgotten ones are dropped only when a shard has more than 64 doubts, the oldest first. A later grant at a lower position lowers theirs too.

**Test.** `TestADoubtOutlastsItsNodesBeingForgotten` in `internal/core/placement`.

**Cost.** A shard whose nodes take new names at each restart gathers up to 64 doubts, which are written with each change to its record. A log of an earlier build of version 9 may replay to more doubts than it had.
