# foreign-snapshot: nothing kept a server from installing another cluster's state

**Fixed.** Found by reading. It has not been seen on real servers.

**How it could show.** A greeting names the cluster, so a server is never *connected* to a source of another. But a source offers a checkpoint for 3 s after making it, and keeps it when it changes clusters, as a learner can whose change is cancelled.
And a download outlasts a restart, while the invitation may not have reached the disk, so the same spare could be invited by another cluster and resume it. Either way a newcomer would start from another cluster's leases and metadata.
A restored cluster has a new id, so the cluster before it is such another.

**Cause.** An install checked only the snapshot's index against the log.

**Fix.** `Dir.checkCluster` compares the cluster in the snapshot with that in the identity, at every install and mend. A snapshot that is refused for any reason now takes its list of files with it, or the next fetch would have asked for the same again.

**Test.** `TestAStateOfAnotherClusterIsNotInstalled` in `internal/storage/datadir`, with the planted bug `foreign-snapshot-installed`.

**Cost.** A snapshot is opened once more.
