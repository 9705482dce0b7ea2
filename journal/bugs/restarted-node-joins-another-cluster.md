# restarted-node-joins-another-cluster: a node with no id joined whoever answered first

**Fixed,** and later for [a stranger that is the only one to answer](lone-stranger-captures-a-node.md) too. Found by a model that tested e5991674.

**How it showed.** A swapped-out server's address went to a second cluster under the same authority. A standby whose list had that address and two right ones restarted, joined the other cluster, and was promoted there:
two primaries, within three restarts in each of seven runs. A backup with such a list could succeed with the other cluster's data.

**Cause.** A node and a `Conn` each took the id of the first answer, by rules of their own.

**Fix.** One poll, `client/poll.go`, comes before either does anything, and one rule, `client/claims.go`, judges it. Every given address is asked, and no cluster is used while they disagree.
A claim is dropped only if most of its cluster's own addresses answer for another, as after a restore. A node also needs a sign that the cluster lives: a leader, or most of its servers.
The Python package has a like rule, and a way to name its cluster.

| option | |
|---|---|
| take the majority of the list | no. After two swaps most of a list can be another cluster's |
| wait for every address | no. A replaced server is silent for ever, and one live address has always been enough |
| put the rule in the node's core, and keep the sessions | not built. It saves two handshakes, but a `Conn` would need a second copy of the asking |

**Tests.** `TestAClientWithNoIDTakesOnlyTheClusterThatItsServersAgreeOn` in `client`, and `TestAListThatLeadsToTwoClustersIsRefused` in `verify/e2e`.

`TestAnotherClustersDirectoryIsLeftAlone` gives a command such a list too. By reading, it used to pass only if the stranger was not the first to answer, so it could have failed the gate by chance. Forty runs of it on e5991674 did not.

**Cost.** A client with no id makes one more handshake with each given address as it starts. A silent address that is no member's delays it by 0.3 s, or by 1.2 s if most of its list is stale. A client with an id or a state file pays nothing.

**Wrong guess.** That a session's first message always has a view. A banned node's has a refusal, and the first draft called such a server a spare.
