# resumed-watches-fill-memory: one reader's resumed watches took gigabytes

**Fixed.** Found by a model that tested e5991674.

**How it showed.** After 60,000 releases, a reader resumed 200 plain watches, each from another revision among those, and read none. The leader grew by 2 GB in 9 s.

**The cause.** Each encoded the whole rest of the batch for itself, and kept that, and the feed's old batches, while it waited to send. The ledger was told only of two messages.

**The fix.** A batch is encoded a page at a time. Plain pages end at multiples of 1,000 revisions, so watchers share all but their first. A watcher takes one portion, sends it, and looks at the feed again.
What is encoded for it is charged to its connection until the next message has been taken, so at the ledger's bound it is that caller which loses connections.

| unread watches | the leader's growth |
|---|--:|
| 200 on one connection, before | over 2,000 MB |
| the same, after, in two runs | 66 and 94 MB |
| 1,000 on each of eight connections, after | 291 MB |

To charge every watcher for the pages that it shares would close the connections of a thousand routers that wait for one page. Smaller batches would have bounded the pages too, but packed pages gain from large ones.

**The test.** `TestWatchesThatResumeWithinABatchKeepAPageEachAndPayForIt` in `internal/server/watch`.

**The cost.** Each plain page makes two passes over its batch's changes. A slow watcher is `REVISION_GONE` as soon as the feed drops the batch that it is in.
