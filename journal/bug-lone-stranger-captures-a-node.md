# lone-stranger-captures-a-node: a node with no id joins another cluster if no server of its own answers

**Open.** Found while mending [restarted-node-joins-another-cluster](bug-restarted-node-joins-another-cluster.md), of which it is the remainder. It can make two primaries.

**How it shows.** A node has neither an id nor a state file. One address in its list has gone to another cluster that accepts its certificate. It starts while the rest of the list refuses it, or is silent for 1.2 s.

**Why the answers cannot settle it.** The node sees one live cluster and some dead addresses. A node of that other cluster, whose other servers have been replaced, sees exactly the same, and is promised that one live address is enough.

**What would.** Something that the node brings: an id, or a state file. Either prevents it today. To require one would stop every program that follows the README. `hold` could keep a state file unasked, if it had a folder that outlasts a reboot; that has not been built.

**Test.** `TestALoneStrangerDoesNotCaptureANode` in `client` is expected to fail.
