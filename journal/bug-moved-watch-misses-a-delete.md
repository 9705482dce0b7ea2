# moved-watch-misses-a-delete: a watch that is carried over from etcd can silently lack events

**Open.** It is fixed where the import passes over the watch's revision. Found by a model that tested the fix of the import.

A client watched etcd through a proxy, which was stopped for the move. A lease ended in etcd, the keys were imported, and the proxy was pointed at Tenure. The watch resumed, and was told neither of the delete nor "compacted".

**The cause.** A start inside an import's gap was taken to mean that nothing had happened there. But those revisions are etcd's, and things did happen.

**What is fixed.** A new watcher that starts inside a gap is told "compacted". Watchers that exist go on. So do those that start at either edge, since Tenure gives out those revisions, and Patroni watches from the one that it has read.
That alone would have missed this very case, in which the delete was etcd's last revision, and so the gap's edge. The import therefore raises the revision one further.

**What is open.** If Tenure had itself reached the watch's revision before the import, or come within two of it, the number is valid in both histories. A request to watch names no cluster, so nothing tells them apart.
Emptying the window at each import would cancel other teams' watches that are behind or reconnecting, and was not tried. Restart the programs that watch, as Patroni's steps do.

**The tests.** `TestAWatchThatResumesFromARevisionOfEtcdsIsCompacted` and the marked `TestAWatchThatResumesFromARevisionThatBothIssuedIsCompacted`, in `verify/e2e`.

**The cost.** A watch that starts in the past reads one more page of the window.
