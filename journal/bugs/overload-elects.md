# overload-elects: a leader that was merely busy was deposed

**Fixed.** Offered far more writes than they can carry, servers of one core changed leader in four runs of five. Each election cost 0.2 to 0.3 s. Found by a reviewer of `e249da6`.

**Cause.** The pulse that tells a silent server from a busy one is an ordinary goroutine, and was traced 80 to 227 ms late behind others. Every step of a commit waits in the same way, so work also took just over half a second.

**Fix.** A server measures how late such a timer is heard *while its process has the CPU* (`punctual.Meter`), and says so in gossip. It is allowed three times that, up to half a second, both for silence and for its work (`Table.Saturation`).
One that is starved or frozen has had no CPU, says nothing, and is replaced as before. In three runs of the same workload the leader stayed.

**Tests.** `TestALeaderThatIsAsLateAsTheOthersStays` and `TestASaturatedLeaderThatDiesIsReplacedInTime` in `verify/sim/hostile`, and `TestAMeterTellsOfTimersThatWaitBehindOtherGoroutines`.

**Cost.** A field of gossip. Within ten seconds of being saturated, a leader whose machine is lost is given up after 0.5 s and not 0.1, and a sick one [after 1 s and not 0.5](saturated-leader-stays.md).

**Wrong guess.** That it was only the silence. With that allowed for, the leader was deposed for getting nothing done in four runs of seven.
