# few-pauses-excuse-a-hung-disk: a leader that had been paused a few times stayed for seconds with a hung disk

**Fixed.** Found by a model that tested `23c12483`. It came with the fix of [runs-of-terms](runs-of-terms.md).

**How it showed.** A majority, the leader included, was paused four to six times, and then the leader's sync hung. Writes stopped for 2.7 to 4.2 s, and for 10.2 s after pauses of 5 s. At `6091f358` they had stopped for 0.6 s.

**Cause.** That fix allows a leader two of its followers' pauses, from their fourth on. It meant to except a leader whose disk falters, but the leader's own pauses hide that.

**Fix.** A leader in office that admits to a delay of over half a second gets no such allowance. In the finder's script writes now stop for 0.53 and 0.56 s.

**What is left.** After a dozen pauses they are a part of each server's delay, the leader's too, as they were before. That is [old-pauses-keep-a-leader](old-pauses-keep-a-leader.md).

**Test.** `TestAFewPausesOfEveryServerKeepNoLeaderWithAHungDisk` in `verify/sim/hostile`.
