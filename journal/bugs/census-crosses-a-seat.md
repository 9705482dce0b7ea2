# census-crosses-a-seat: a server that wakes opens a census on wishes that were already withdrawn

**Fixed.** Found by the simulator, in one of 1,300 seeds. No answer was wrong, and nothing was lost.

**How it showed.** In seed 990216 the leader of five voters was dead, and another voter had rebooted. Every voter had just begun to run for only 25 ms in each 121.
The three seated ones elected a leader, which proposed a SEAT and answered a census in the same instant. All then [waited for the dead voter](../../docs/design/restarts.md#what-waits-for-an-operator), though they had not needed it.

**Cause.** Each of the three woke, found that it had been without a leader for 240 ms, and gossiped a wish for a census. It then read of the election, and withdrew the wish at once.
The rebooted server woke with both kinds of gossip waiting. It read the wishes, had the first turn, and opened a census before it read the rest. The new leader was frozen meanwhile, and proposed its SEAT before it read of the census.

It is a case of what [leader-crosses-its-seat](leader-crosses-its-seat.md) left. The seed also fails with the census and elections of `e5991674`.

**What was tried.** Making even the first turn last one tick mends this seed, and passed 2,000 seeds of `TestEveryCensusEndsInALeader`.
But two stories then fail, `abandoned_tail_outside_the_census` and `witness_of_a_disk_that_was_left`. We did not trace why, and did not keep the change.

**Fix.** Each earlier cure kept one more needless census from opening. The missing rule was that a needless census should cost nothing. A run that begins with an answer has forgotten nothing, so it is the *heir* of the run that ended.
A majority of heirs of seated runs closes the next census (`membership/heirs.go`). Where a seat is passing, an heir must descend from both runs.

| other ways | why not |
|---|---|
| A seated run keeps its seat when it answers | The model loses a write: `answer_keeps_run` |
| Any majority of heirs will do | The first census may have closed with a copy, whose original then makes a majority with an heir: `heirs_doubt_nobody`. So an heir doubts a server if an earlier census asked a run of it that is no forebear of the present one |
| An heir remembers only the servers that it doubts, and not the runs | Safe, but the model showed that a server which missed one census was then doubted for good |

**Tests.** `TestAVoterThatHearsLateOfACensusKeepsItsSeat` plays [another way](leader-crosses-its-seat.md#a-census-that-was-over-elsewhere) to the same wait, and `TestAnHeirMakesNoMajorityWithAnOriginalWhoseCopyWasCounted` the danger.
The planted bugs are `answer-leaves-no-heir` and `heir-doubts-nobody`. The model now checks that a majority which no fault has befallen can always close a census (`TestAWholeMajorityCanAlwaysElect`), and fails that without heirs.
The simulator no longer accepts the risk for an heir.

**Cost.** A few dozen bytes of gossip, while a server has no seat. A server of version 8 has no heirs. Each answer is saved with the identity, so that a restart forgets no forebear. What is left is in [census-waits](census-waits.md).
