# slow-disks-prolong-a-dead-lease: on slow disks, each election prolongs a dead node's leases

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Syncs take 0.3 s, and some node writes steadily. A holder with a ttl of 10 s dies, and Tenure's leader changes 7, 14 and 21 s later, as in a rolling restart. The lease lasts 33 s, against 10.1 s with quick disks.

**Cause.** The next leader knows of a silence only by a suspicion in the log, and `lease/sweep.go` proposes none while commits take over 250 ms. It is the mistake of [suspicion-has-one-threshold](suspicion-has-one-threshold.md).

**A cure to try.** On a slow log, suspect after a longer silence instead of never. With 2 s more, a trial patch ended the lease after 11.7 s.

**Test.** `TestElectionsOnSlowDisksProlongNoDeadNodesLease` in `verify/sim/world` is expected to fail.
