# saturated-leader-stays: a saturated leader that cannot commit stays for a second

**Open.** The promise is half a second, or a little more under load. In the simulator, with pulses that had been 230 ms late, no write succeeded for 1.1 s, against 0.6 s in a calm cluster.
Found by a reviewer who compared the guarantees with their earlier wording: the page had been changed to suit the code.

**Cause.** It is the price of [overload-elects](bug-overload-elects.md). A server is allowed three times its lateness, up to half a second, on top of the half second for its work.

**What has been tried.** Allowing that for its silence alone. A leader that was merely busy was then deposed in four runs of seven, which breaks the other half of the same promise. For half a second the two look alike
to the followers, and nothing that tells them apart has been built.

**Test.** `TestASaturatedLeaderThatCannotCommitIsReplacedInHalfASecond` in `verify/sim/hostile`.
