# quorum-is-not-undone: a quorum that was taken out of the file stayed in the database

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A first quorum with a mistyped member shut the standbys out, and was refused by the cluster. Putting the old file back did nothing. And a former Redis primary kept `min-replicas-to-write` after its quorum was removed, and refused every write when it led again.

**Cause.** The sidecar compared the wish with the last change that had succeeded, though one that fails may be made in part. A promotion with no quorum left the setting alone.

**The fix.** After a failure nothing is taken to be in force, so any wish is carried out. Every promotion sets the setting.

**Tests.** `TestAcceptanceAPrimaryKeepsAQuorumThatItIsIn` in `verify/e2e`, and `TestAFormerPrimaryDoesNotKeepAQuorumThatWasRemoved` in `internal/database/redis`.
