# old-server-captures-a-node: after a restore, a client with no id stays with an old server that answers first

**Partly fixed.** Found by a tester who had not written the code. It needs an old server to run after a restore, which [the page](../docs/operate/disasters.md#recovering-from-a-survivor) forbids. It loses nothing.

**How it showed.** A cluster was restored at the same addresses, and one machine then started on its old directory. Of six nodes whose state files had been removed, two saved the old id and never registered.
Two runs of `tenure cluster status` in eight failed with `WRONG_CLUSTER`.

**Cause.** A client with no id takes that of the first server to answer, even a lone one with no leader.

**Fix.** Until its first call, a `Conn` that was told no id gives up its guess for the leader of a cluster that has most of the same addresses (`mistook`). That mends the commands, routers and watchers.
The page now says to give nodes the new id.

**What is left.** A node has its own rule, in `internal/core/holder/routing`, which has not been changed. The same cure should serve until it has sent its registration, but has not been tried.
A `Conn` too stays with the old server if the new leader does not answer its first search. Stop the old server, and restart the client with the new id.

**Tests.** `TestAnOldServerThatAnswersFirstDoesNotKeepAConnFromTheRestoredCluster` in `client`. `TestAnOldServerThatAnswersFirstDoesNotKeepANodeFromTheNewCluster` in `verify/e2e` is expected to fail.

**Cost.** None was found.

**Not taken.** To take the id only from a leader. In an outage a client would then always join some other cluster that has been given one of its addresses.
