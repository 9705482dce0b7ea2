# paused-machine-leads-again: a primary whose machine was paused wakes beside its successor

**Open.** It was found by reading the code and its manual.

**How it shows.** The machine is paused for longer than the lease, and another replica is promoted. When it wakes, its database is a primary until `hold` has run. If the machine's clock stood still too, that lasts for the rest of the lease.

**What narrows it.** Where the hypervisor counts resumes in `/dev/vmclock0`, the node ends at once and demotes. The shipped unit for `hold` did not let its user read that device, and does now. With a quorum the old primary confirms no write, since its standbys have left it.

No manifest for `hold` is shipped. Those for the servers keep to Kubernetes' `restricted` policy, under which a pod can have neither a host's device nor the privilege to open one. It needs a device plugin, which the cluster's owner must install.

**Why nothing more can be done.** Take two runs that differ only in whether the machine is paused just before a client's request. In the first the primary must answer without asking another machine. In the second its memory, its clocks and its input are the same, so it gives the same answer. Nor can the successor wait for it, since a paused machine looks like a dead one. Only a database that asks another machine before each answer escapes, which is [what a quorum does for writes](../consensus/assumptions.md#pg-resumed-memory-image).

**Test.** `TestAPrimaryWhoseMachineIsPausedDoesNotWakeBesideItsSuccessor` in `verify/e2e` is expected to fail. It freezes `hold` and its watchdog with no fuse, as a pause would.
