# lone-stranger-captures-a-node: a node with no id joins another cluster if no server of its own answers

**Open.** Found while mending [restarted-node-joins-another-cluster](bug-restarted-node-joins-another-cluster.md), of which it is the remainder. It can make two primaries.

**How it shows.** A node has neither an id nor a state file. One address in its list has gone to another cluster that accepts its certificate. It starts while the rest of the list refuses it, or is silent for 1.2 s.

**Why the answers cannot settle it.** The node sees one live cluster and some dead addresses. A node of that other cluster, whose other servers have been replaced, sees exactly the same, and is promised that one live address is enough.

So no rule that sees only the list and the answers can be right for both. Nor can the cluster tell it more:

| what the lone cluster could be asked | the two nodes that it cannot tell apart |
|---|---|
| whether the dead addresses were once its own | a list of one address, or one name, has no others. And a rightful list may name spares, or aliases that no configuration had, so such nodes would never start |
| whether it knows the node's name | a stranger's node and a new node of its own are both unknown. Two fleets that both have a `db-1` are both known |
| whether it has signed the node's certificate | it has, or the bug would not show. An authority for each cluster prevents it |

**What would.** Something that the node brings: an id, or a state file. Either prevents it today. To require one would stop every program that follows the README. `hold` could keep a state file unasked, but a container has no folder that outlasts it, and after a restore such a hidden file would keep every node from the new cluster.

**Test.** `TestALoneStrangerDoesNotCaptureANode` in `client` is expected to fail.
