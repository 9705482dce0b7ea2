# parted-server-revokes-nothing: a lapsed lease resumes, though a server shows lost history

**Open.** [The cure of lapsed-lease-resumes-beside-a-bar](lapsed-lease-resumes-beside-a-bar.md) admitted it, and a model tester showed it on real processes. `699a9561` revokes nothing either.

**How it shows.** A lease runs out, and the shard goes to another node. That history is lost by an old disk and `accept-risk`. The one server that has it returns, so the status shows another history and nothing is granted. The first node then comes back. Its lease is renewed and its write is taken, 3 s into the second node's lease of 60 s. If the second node calls first, it is barred and the old lease is revoked.

**Cause.** Only a bar or an acceptance revokes the leases whose holders are unheard. A parted server is not logged, so each new leader would take it for news, when it has heard nobody yet.

**What would cure it.** Logging the parted server as a bar is logged, so that leases are revoked only once. It was not tried.

**Test.** `TestNoLapsedLeaseResumesBesideAServerOfAnotherHistory` in `verify/sim/world` is expected to fail.
