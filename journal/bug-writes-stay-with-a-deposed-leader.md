# writes-stay-with-a-deposed-leader: one node's writes waited 3.2 s after a lossy leader was replaced

**Open, and untraced.** `make audit` (seed 1) broke its limit of 2 s in two of four runs, both just after the same fault. No answer was wrong.

**What was seen.** From 76.9 s the leader's large packets to the other servers were dropped. Its successor took office at 77.799 s, and served every other caller at once. One Go node sent a write in that
very millisecond, and another 50 ms later. Both ended at 81.017 s, about when the fault was lifted. A read that it began at 77.800 s failed at 79.706 s for want of credit, and its next took 1.2 s.

In the other run, three nodes each began a read within 25 ms of the change of leader, and gave it up 1.9 s later, in `calls.refuseBacklog`. The one whose record we read had its later writes answered in milliseconds.
So the reads were probably sent to the deposed leader, and never moved when the node's other calls did, or were relayed on a connection that a large packet had blocked.

**Guesses, none of them tested.** The node probably moved to the deposed leader, which was now its follower, and whose link to the new leader still lost large packets. It should then have moved its writes again within half a second.

- Writes do not move to a leader that asks for a gap (`routing.beatenAt`), and the new leader may have asked for one.
- The deposed leader may have kept the narrow window of its last moments, which would explain the read.

**Test.** None shows it at will. The place to begin is a story in `verify/sim/world` in which a node's two sessions are to the lossy leader and its successor.
