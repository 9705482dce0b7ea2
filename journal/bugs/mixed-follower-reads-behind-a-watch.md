# mixed-follower-reads-behind-a-watch: a read was stale during a rolling upgrade

**Fixed.** Found by a model that tested the cure that had brought it in. No release had it.

**How it showed.** The leader's syncs took 150 ms. A watch at a follower of e5991674 showed a put, and a later read at a new follower gave the value before it.

**Cause.** The leader had come to give readers its applied index, since [no follower applies more](leader-answers-behind-a-watch.md). An older follower does.

**Fix.** At version 8 the leader gives its commit index.

**Test.** `TestAtVersion8AReaderWaitsForAllThatIsCommitted` in `verify/sim/world`.

**Cost.** Until `cluster upgrade`, followers' reads wait for the leader's disk, as they used to.
