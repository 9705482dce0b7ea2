# old-server-captures-a-node: after a restore, a client with no id stayed with an old server that answered first

**Fixed.** Found by a tester who had not written the code. It needs an old server to run after a restore, which [the page](../../docs/operate/disasters.md#recovering-from-a-survivor) forbids. It lost nothing.

**How it showed.** A cluster was restored at the same addresses, and one machine then started on its old directory. Of six nodes whose state files had been removed, two saved the old id and never registered.
Two runs of `tenure cluster status` in eight failed with `WRONG_CLUSTER`.

**Cause.** A client with no id took that of the first server to answer, even a lone one with no leader.

**Fix.** A first cure let a `Conn` change its mind before its first call, and left nodes as they were. [The poll](restarted-node-joins-another-cluster.md) has replaced it for both.
A command that reaches only the old server still talks to it, as it must to a lone survivor.

**Tests.** `TestAnOldServerThatAnswersFirstDoesNotKeepAConnFromTheRestoredCluster` in `client`, and `TestAnOldServerThatAnswersFirstDoesNotKeepANodeFromTheNewCluster` in `verify/e2e`.
The second used to hide the new servers until the node had saved an id, which a cured node never does. It now hides them for 1.5 s.

**Not taken.** To take the id only from a leader. In an outage a client would then always join some other cluster that has been given one of its addresses.
