# slow-read-of-the-log: one read of a log that hung stopped every write

**Partly fixed.** The simulator met it once its reads could [straggle](stale-page-of-the-log.md).

**How it showed.** A leader began to read its log for a follower that had been away, and the read hung. With two of five then dead it stayed, though another could have served that follower. Of three it was replaced, but when its successor died it gave no vote.
Either way nothing was written until the read ended.

**Cause.** A read counted as a wait for the disk, like a sync. A leader is allowed four times the wait of the quickest majority, so one that the majority needed earned time faster than it used it. And a server whose log is stuck does not vote.

**Fix.** A read counts only against a leader (`Gauge.Stalled`). Its server can still vote and store.

**Tests.** `TestALeaderThatHangsInAReadOfItsLogGivesWayThoughItsDiskIsNeeded` and `TestAServerThatHangsInAReadOfItsLogStillVotes` in `verify/sim/hostile`.

**Cost.** Such a server may be elected again, and is then tried for half a second. Where every disk is slow to read but quick to sync, that is learnt by elections.

**What is left.** If no other server that runs has the entries, and the follower is needed, writes wait for the read. `TestWritesGoOnThoughTheOnlyLogWithWhatAVoterLacksHangsInARead` shows it. A second read would cure that in the simulator
alone: on a real disk it waits for the same page. A snapshot in its place takes longer than the promise, and comes from the same disk. Just after an outage, such a leader also has [the doubled limit](patience-outlasts-its-cause.md).

No rule of elections can cure that case. A commit needs the lagging voter, which can take no entry before those that it lacks. It may not lead, since they are committed. Their only copies are on a dead server and behind the read that hangs.
To keep them in memory would only move the fault to a voter that is further behind.
