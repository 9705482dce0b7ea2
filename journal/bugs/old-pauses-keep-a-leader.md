# old-pauses-keep-a-leader: a follower's past pauses keep a failed leader in office

**Partly fixed.** Found by a tester who had not written the code. It costs time, and no data.

**How it showed.** A follower is paused 12 times for 2 s, and all is then well for 3 s. The leader's disk hangs, and no write succeeds for 16 s. If all three servers had pauses of 7 s and the leader is then lost, nothing is served for 10.5 s,
and a lease with the default ttl lapses.

**Cause.** Pauses that recur are taken for a CPU quota, and were believed for ten times their length after the last (`pauses.shortest`). A leader is allowed eight of them for a commit, and one and a half for a silence.

**Fix.** A server also remembers how long it ran between its pauses. It ceases to expect one when it has run for twice that long, and half a second more (`pauses.over`). The longest run is left out, since it may be the one before the pauses began.

**Test.** `TestPausesThatHaveEndedKeepNoLeaderWithAHungDisk` in `verify/sim/hostile`.

**Cost.** If a quota's pauses stop for a moment and then come back, the first of them is not expected, and may cost an election.

**The second fix.** Until the next pause was overdue, a leader with a hung disk was still allowed for them. But a follower's pause explains only a wait for that follower. A leader whose own disk keeps it waiting for half a second
and four of its usual syncs is now compared with the others' disks alone (`Health.excuses`). `TestPausesThatMayGoOnKeepNoLeaderWithAHungDisk` failed without that. The cost is that such a leader may give way to a server that runs in slices.

**What is left.** If the leader has itself been paused a dozen times, its loss cannot be told from its next pause until that would have ended.
A leader that loses its entries is still allowed for the pauses of a follower that it needs. `TestPausesThatMayGoOnKeepNoLeaderThatLosesItsEntries` shows that, and is expected to fail.
