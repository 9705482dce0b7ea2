# moved-watch-misses-a-delete: a watch that is carried over from etcd can silently lack events

**Fixed.** Found by a model that tested the fix of the import.

A client watched etcd through a proxy, which was stopped for the move. A lease ended in etcd, the keys were imported, and the proxy was pointed at Tenure. The watch resumed, and was told neither of the delete nor "compacted".

**The cause.** A start inside an import's gap was taken to mean that nothing had happened there. But those revisions are etcd's, and things did happen.

**The first fix.** A new watcher that starts inside a gap is told "compacted". Watchers that exist go on. So do those that start at either edge, since Tenure gives out those revisions, and Patroni watches from the one that it has read.
That alone would have missed this very case, in which the delete was etcd's last revision, and so the gap's edge. The import therefore raises the revision one further.

**What that left.** If Tenure had itself reached the watch's revision before the import, or come within two of it, the number is valid in both histories. A request to watch names no cluster, so nothing tells them apart.
Emptying the window at each import would cancel other teams' watches that are behind or reconnecting, and was not tried.

**The second fix.** From version 9 an import leaves a record of its prefix and of how far its source had got (`keyspace/imports.go`). A new watcher of any such key that starts before then is "compacted", whatever Tenure's own revision was.
Beyond 256 prefixes the records become one, for every key.

**The tests.** `TestAWatchThatResumesFromARevisionOfEtcdsIsCompacted` and `TestAWatchThatResumesFromARevisionThatBothIssuedIsCompacted`, in `verify/e2e`.

**The cost.** A watch that starts in the past reads one more page of the window.
