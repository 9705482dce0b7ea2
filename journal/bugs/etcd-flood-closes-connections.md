# etcd-flood-closes-connections: hundreds of large requests at once cost their connections

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

Found in [the flood of etcd's port](../../docs/evidence/etcd-compatibility.md#a-flood).

**The cause.** Connections are read in turn, so 300 requests of 1 MiB are all nearly whole before any is. That passes the 384 MiB that callers may hold, and the caller that has most loses connections.

**No fix was built.** To stop reading near the bound would leave every request unfinished. To let only a few large ones be read at once would let a few slow senders stop everybody's large writes, where today only the flood pays.
Such places for each caller would do under TLS, but not in plain text, where each connection is a caller.

**The test.** `TestMoreLargeRequestsThanThereIsRoomForCloseNoConnection` in `internal/server/callers`, which is marked.
