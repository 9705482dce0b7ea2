# promoter-gone: under --stop-is-final, a promotion outlived its promoter and its lease

**Partly fixed.** The hook's process group now dies with the promoter. A process that has left that group does not.

**How it showed.** With `--stop-is-final`, `tenure promoter` was killed during a promotion, and the lease was then revoked. The hook ran on, and promoted its database beside the next holder's, until the next demotion.

**The cause.** The flag spares the [intent](bug-promotion-outlives-its-lease.md), because the promotion will have been killed before the lease can end. But only the promoter kills it. Without the promoter, `hold` could only keep the lease, which a node that is revoked or cut off cannot.

**The fix.** The promoter ties the hook's group to a [fuse](bug-hold-and-watchdog-gone.md) until the hook has succeeded, so the kernel kills it if the promoter dies. It needs Linux.

**What remains.** A process in a group of its own, as under `setsid` or `timeout`, is known to be the promotion's only by being the promoter's descendant, and the kernel forgets that when the promoter dies.
An intent would cover it, and is what `hold` writes without the flag. To write one only when the promoter dies does nothing for a node that is already cut off. To find the processes by a mark in their environment, or by a cgroup, has not been tried.

**The test.** `TestAPromotionWhoseStopIsFinalDoesNotOutliveItsPromoter` has both cases. The second is expected to fail.

**The cost.** With the flag, a database that the hook has started in its own group is killed if the promoter dies before the hook has succeeded. The stop hook would have followed anyway.
