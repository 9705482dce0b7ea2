# hung-spare-holds-up-healing: a spare that answers and never catches up keeps the others from being tried

**Open for the last spare,** which is waited for without limit. `TestAHealingEndsThoughItsLastSpareHangs` in `verify/sim/world` is expected to fail.

**Fixed.** A spare that has fetched no byte and stored no entry for a minute gives way to one that is untried. Found by striking each phase of a healing with pairs of faults in the simulator.

**Cause.** The leader gave a spare up when it had been silent for 5 s, or had been ready for a minute to no effect. One whose disk hangs is neither: it gossips, and is never ready.
So the dead voter was not replaced, and the cluster went on with one failure fewer to spare.

| option | |
|---|---|
| a limit on the time to catch up | not built. A large state on a thin link may take any time, and each spare would then be given up in turn |
| go by the spare's word that its disk hangs | not built. That tells only of a late save of its identity, which a download on a slow disk can cause |
| give it up after a minute with no byte fetched and no entry stored | **chosen.** The leader compares each learner's gossip with the last, so a download that starts again counts as work |

**What is left.** The last spare is waited for, however idle. The delay may be its sources', and a healing that is cancelled rests for half an hour. A new leader counts the minute again.
A spare that works for ever and never catches up is kept too: name the spares again without it.

**Tests.** `hung_spare_test.go` in `verify/sim/world`.
