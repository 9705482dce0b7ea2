# learner-is-ready: `/readyz` said yes for a server that had no vote

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Disks were replaced one server at a time, waiting for every `/readyz`. The first server came back empty, and said yes while it was a learner. The second then lost its disk, and the majority was gone for good.

**Cause.** Readiness asked whether the server had a seat and kept up. Learners have seats too.

**Fix.** A server is ready only if it was a voter before any change in flight, by the state that it has applied itself.

| other ways | why not |
|---|---|
| Ask only whether it is a voter | In the joint configuration the newcomer votes, but the old majority is needed too, and has no server to spare |
| Make every server unready while none may fail | A load balancer would then drop the two that serve, as soon as the third was down |

**Cost.** A replaced server is ready about 2 s later, which is its probation. An orchestrator must still ask every server, since one that is ready says nothing of the others.

**Tests.** The story `readiness`, with the planted bug `learner-is-ready`, and `TestWhileADiskIsReplacedAllAreReadyOnlyIfOneMayFail`, which looks at every step.
