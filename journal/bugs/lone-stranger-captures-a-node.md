# lone-stranger-captures-a-node: a node with no id joins another cluster if no server of its own answers

**Fixed for a lone stranger, and open for one at most of a node's addresses.** Found while mending [restarted-node-joins-another-cluster](restarted-node-joins-another-cluster.md), of which it was the remainder. It could make two primaries.

**How it shows.** A node has neither an id nor a state file. One address in its list has gone to another cluster that accepts its certificate. It starts while the rest of the list refuses it, or is silent for 1.2 s.

**Why the answers cannot settle it.** The node sees one live cluster and some dead addresses. A node of that other cluster, whose other servers have been replaced, sees exactly the same, and is promised that one live address is enough.

So no rule that sees only the list and the answers can be right for both. Nor can the cluster tell it more:

| what the lone cluster could be asked | the two nodes that it cannot tell apart |
|---|---|
| whether the dead addresses were once its own | a list of one address, or one name, has no others. And a rightful list may name spares, or aliases that no configuration had, so such nodes would never start |
| whether it knows the node's name | a stranger's node and a new node of its own are both unknown. Two fleets that both have a `db-1` are both known |
| whether it has signed the node's certificate | it has, or the bug would not show. An authority for each cluster prevents it |

**Fix.** The promise was the mistake. A node with no id now joins a cluster only if its list, or its source's, names that whole cluster, or if most of the list is or was that cluster's (`meant` in `client/claims.go` and in `discovery.py`).
A name counts if most of its addresses in one family do, since `localhost` has two and a server listens on one. A list of one address is the operator's word.

The first row of the table was too quick. Former addresses do settle the usual case, a list that was right when it was written, so one retired server is still enough. The Go client asks for them only if the poll
has not ended after 0.3 s, which spares a fleet a second handshake with each server.

**Not built: the id in the node's folder of certificates.** `certs issue` runs with no cluster, so somebody would have to give it the id, who can as well give it to the node. After a restore that hidden file would keep every node from the new cluster.

**Cost.** A node whose list is mostly of addresses that were never the cluster's, or of aliases that do not answer, waits, and says that it needs the id. Commands and routers are as they were, since an operator may need the one survivor.

**What is left.** If most of a list has gone to one other cluster that accepts the node's certificate, the node is exactly like one of that cluster's own. Only an id or a state file tells them apart.
The two nodes have the same settings and get the same answers, so whatever lets the rightful one join lets the other. Requiring the id would stop every node that follows the manual's first examples. Remembering it in a hidden file would not
help a new container, and would keep nodes from a restored cluster. `TestAStrangerAtMostOfANodesAddressesDoesNotCaptureIt` is expected to fail.

**Tests.** `poll_test.go` in `client`, `python_servers.py`, and `TestOneRetiredServerIsEnoughForANodeWhoseListWasItsClusters` in `verify/e2e`.
