# election-before-suspicion: an election just after a node's death prolongs its leases

**Open.** It was fixed by [a count that outlives its leader](../leases/last-seen.md), which was taken out because it could [give two holders](resumed-server-forgets-renewals.md). Changes of leader are not to prolong the leases of a node that has fallen silent. In the simulator a lease of 10 s ended 10.1 s after its node's death, but 10.8 and 11.1 s after it if the leader was lost 0.6 and 0.9 s
after the node. From 1.2 s on, the election cost nothing. Found by a reviewer who compared the guarantees with their earlier wording: the page had been changed to suit the code.

**Cause.** Renewals were kept only in the leader's memory. Until it has missed two heartbeats and logged a suspicion, its successor cannot know when the last renewal was, and must count the whole ttl from its own election.

**What has been tried.** Suspecting a node once one heartbeat is 50 ms late. That passes the test, but only halves the window: with the leader lost 0.2 and 0.4 s after the node, the lease still lasted 10.4 and 10.6 s. And a healthy node's every
late heartbeat would be logged, and its next renewal wait for a disk. It was undone. No threshold can close the window, since a node that has just died looks like any other until its next heartbeat is due.

**Test.** `TestOneElectionProlongsNoDeadNodesLease` in `verify/sim/world`, which is expected to fail.
