# hung-spare-holds-up-healing: a spare that answers and never catches up keeps the others from being tried

**Open.** The dead voter is not replaced, so the cluster goes on with one failure fewer to spare. Nothing is lost. Found by striking each phase of a healing with pairs of faults in the simulator.

**Cause.** The leader gives a spare up when it has been silent for 5 s, or has been ready for a minute to no effect. One whose disk hangs is neither: it gossips, and is never ready.

**What to do.** Name the spares again without that one. The leader then takes the next at once, with no rest.

| option, none of them built | why not |
|---|---|
| a limit on the time to catch up | a large state on a thin link may take any time, and each spare would then be given up in turn |
| go by the spare's word that its disk hangs | that tells only of a late save of its identity, which a download on a slow disk can cause. A cancelled healing then rests for half an hour |
| give it up after a minute with no byte fetched and no entry stored | this is the one to build. The leader would have to follow each learner's progress over time, through downloads that start again |

**Test.** `TestASpareWhoseDiskHangsGivesWayToTheNext` in `verify/sim/world`, which is expected to fail.
