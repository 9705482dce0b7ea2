# rival-censuses-race: two servers that cannot hear each other keep undoing each other's census

**Fixed,** in the two cases that have tests. The 232 situations below were not kept, and have not been played again. Found in a review, under `--restart majority`. No answer was wrong.

**How it showed.** Of 232 simulated situations that were built to be hard, 25 had no leader within 2 s, and some none in 8 s. Each has reboots, a one-way cut, and a server that gossips but cannot send entries. We traced only one.

**Cause.** Each of the two opens a census with the server between them, whose answer ends the run that the other was counting. Whichever asks last wins the term, even if it can commit nothing.

**What was tried.** [Four rules](leader-crosses-its-seat.md#a-server-that-could-not-win). The one that was kept helps only if a voter refuses the loser.

**Fix.** A server that has led by a census, and has yet to be seated, gives a rival its turn. It steps down, and waits as one that is refused does. Meanwhile its gossip says which of its entries it has abandoned, as an answer would.

| tried | outcome |
|---|---|
| Only the wait | Neither test passes, and `abandoned_tail_outside_the_census` fails: the voter between them still follows the sick leader |
| And it steps down | The second test passes. The voter still holds its vote for the sick server's longer log |
| And it says what it has abandoned | All pass |

It costs such a server 0.1 to 0.2 s before its next census, and more after each that has closed in vain. The planted bug is `failed-leader-asks-again-at-once`.

**Test.** `TestASickServersCensusesLeaveASoundRivalTimeToWin` and `TestRivalCensusesEndPromptlyOnASlowNetwork`.
The second has a round trip of 80 ms. It passed while a new leader caught its voters up from their gossip, which saved a round trip. That was not kept, since it is suspected of a regression, and the figures above were taken with it.

**Under the default rule,** a review also saw 5 to 8 s without a leader after faults had ended. One of three voters had a hung disk, appends were dropped, the other two rebooted, and one of them did so five times more. The doubling in `weighCensus` is suspected. That is untraced, and has no test.
