# saturated-leader-stays: a saturated leader that cannot commit stays for a second

**Open.** The promise is half a second, or a little more under load. In the simulator, with pulses that had been 230 ms late, no write succeeded for 1.1 s, against 0.6 s in a calm cluster.
Found by a reviewer who compared the guarantees with their earlier wording: the page had been changed to suit the code.

**Cause.** It is the price of [overload-elects](overload-elects.md). A server is allowed three times its lateness, up to half a second, on top of the half second for its work.

**What has been tried.** Allowing that for its silence alone. A leader that was merely busy was then deposed in four runs of seven, which breaks the other half of the same promise. For half a second the two look alike
to the followers, and nothing that tells them apart has been built.

That was tried again in the simulator, where the outage is now 0.9 s. Without the allowance it is within the test's 0.8 s, and the two tests of overload-elects still pass. So those do not show what the allowance is for, and only
real servers under overload can judge a change to it. They were not run again, and the rule stays. One sign that might tell the two apart is untried: a busy leader's ReadIndex rounds should be late too, and a sick one's prompt.

**Test.** `TestASaturatedLeaderThatCannotCommitIsReplacedInHalfASecond` in `verify/sim/hostile`.
