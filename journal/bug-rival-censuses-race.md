# rival-censuses-race: two servers that cannot hear each other keep undoing each other's census

**Not fixed.** Found in a review, under `--restart majority`. No answer was wrong.

**How it showed.** Of 232 simulated situations that were built to be hard, 25 had no leader within 2 s, and some none in 8 s. Each has reboots, a one-way cut, and a server that gossips but cannot send entries. We traced only one.

**Cause.** Each of the two opens a census with the server between them, whose answer ends the run that the other was counting. Whichever asks last wins the term, even if it can commit nothing.

**What was tried.** [Four rules](bug-leader-crosses-its-seat.md#a-server-that-could-not-win). The one that was kept helps only if a voter refuses the loser.

**Test.** `TestASickServersCensusesLeaveASoundRivalTimeToWin`.

**Under the default rule,** a review also saw 5 to 8 s without a leader after faults had ended. One of three voters had a hung disk, appends were dropped, the other two rebooted, and one of them did so five times more. The doubling in `weighCensus` is suspected. That is untraced, and has no test.
