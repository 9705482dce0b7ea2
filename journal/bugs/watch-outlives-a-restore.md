# watch-outlives-a-restore: a Router went on showing the holders of a cluster that had been restored

**Fixed.** A tester who had not written the code suspected it, and a test confirmed it. After a restore at the same addresses, a `Router` kept its old table for ever with no error, and `Conn.Watch` and `tenure lease watch` fell silent.

**Cause.** A restored cluster has a new id, and a `Conn` rightly stays off it. But `WRONG_CLUSTER` was only a reason to look elsewhere, like an outage.

**Fix.** If a search finds no server of its own cluster, and another cluster at most of their addresses, a watch ends with `ErrSupplanted`. A `Router` empties its table, has that error, and goes on looking, since its cluster may only have moved.
`tenure cluster publish` keeps its last list, as it does through any trouble, and its warning now gives that reason.

**Test.** `TestNoWatchOrRouterGoesOnShowingAClusterThatHasBeenSupplanted` in `client`.

**Cost.** A watcher that missed a whole swap, and whose old addresses went to another cluster, must watch again.

**What nobody can tell.** After a restore at other addresses the old cluster is merely silent. `Router.Age` shows that, and [the page](../../docs/operate/disasters.md#moving-the-nodes) says to restart routers with the nodes.
