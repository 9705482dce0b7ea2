# leader-reads-slowly: a leader whose store is steadily too slow serves no read, and stays

**Open.** With 30 ms added to each read of the leader's disk, under conditional writes and reads, every call failed for as long as that lasted. Renewals went on.

**Cause.** `Applier.Stalled` counts the time since the store last finished anything, and not how long work has queued. So a store that keeps finishing, ever later, is never held against its leader.
The same line hides a disk that hangs in one read while others are served from memory.

**What has been tried.** A rough trial also counted the age of the store's oldest work, less a second, and no call was then late. It was not run against the storms of grants, which are the reason for the present rule,
and it would let one caller's slow list depose a leader. So it is not in the tree.

**Test.** `TestALeaderThatReadsTooSlowlyIsReplaced` in `verify/sim/hostile`.
