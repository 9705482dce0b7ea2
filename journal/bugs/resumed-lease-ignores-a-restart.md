# resumed-lease-ignores-a-restart: a lapsed lease resumed on a replica that had lost its tail

**Fixed.** Found by a model tester on 699a9561.

**How it showed.** Tenure was away for over a ttl, and a holder with a quorum of 2 of 3 demoted. Its replica restarted without 19 confirmed writes, which the node reported. The lease resumed, and that replica led.

**Cause.** A resumption is a promotion that no choice has checked. The manual asked a node to release a restarted replica's shard only if it led.

**Fix.** A token under which a restart has been reported is never given to the program again. Where it would resume, the client releases it, once the margin has passed and `OnLease` has returned. That covers a restart before the lapse,
and a lease that is still waiting for its turn at `OnLease`. A lease that has already resumed ends too, since the report may have come just after `OnLease` began, and just before its promotion. Python does the same, and has `release`, without which it could not keep the manual's rule at all.

**Not chosen: refusing a restarted holder's renewals at the server.** It would cover nodes in other languages and of older builds. But a promotion may restart its database on purpose, and the server cannot tell that from a lapse.

**Cost.** A holder whose promotion restarted its replica goes through a choice after an outage, where it would have resumed.

**Tests.** `TestALapsedLeaseResumesOnlyIfItsReplicaHasNotRestarted` in `client`, and three stories in `python_bids.py`.
