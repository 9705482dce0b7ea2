# watch-stays-at-a-sick-server: a watch stayed with a slow server that no longer led

**Fixed.** Found by a model that tested b901e3b0, which caused it.

**How it showed.** The way from the leader to `tenure lease watch` narrowed to 64 kbit/s, the lead was moved, and 5,000 shards changed. The next grant was printed after 33 s. 6091f358 took 2.0 s. Nothing was lost.

**The cause.** [Any full packet put off the silence](routers-never-catch-up.md) that ends a stream, and `Conn.Watch` had no other reason to leave a server.

**The fix** (`client/watch.go`). Packets no longer put it off once another server is known to lead. The grant was then printed after 1.8 s.

**The test** is `TestAWatchLeavesASlowServerThatNoLongerLeads` in `client`.

**The cost.** If the thin link is the watcher's own, a change of leader makes it ask again for the page or list that was on its way.
