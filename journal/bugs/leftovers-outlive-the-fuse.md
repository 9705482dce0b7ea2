# leftovers-outlive-the-fuse: what a promote hook had left made a second primary, in spite of `--pids`

**Fixed.** Found by a tester who had not written the code. It is what [promotion-outlives-the-fuse](promotion-outlives-the-fuse.md) left.

**How it showed.** The hook succeeded, and left the rest of the promotion running. `hold` and its watchdog were both killed, or both frozen. The kernel killed the database, its supervisor restarted it as a follower,
and the leftover promoted that beside its successor, for good.

**Cause.** After a success the promoter untied the hook's group and ignored SIGTERM, since what is left may be the database, which must outlive a demotion in good order. It could not tell a watchdog that had been dismissed from one that had died.

**Fix.** With `--pids`, one more pipe has the kernel send the promoter SIGUSR1 when the watchdog dies, and the watchdog takes that out when its work is done. The promoter then kills its descendants. It says no farewell, so a `hold` that lives
takes the promotion to be out of sight: what was killed may have asked a daemon for it. The hook's group also stays tied to the promoter until `--promote-time` is up, in case that is killed with the other two.
A process that has left the group, when all three are killed, is beyond us, as [before a success](hold-and-watchdog-gone.md).

**Test.** `TestWhatAPromotionHasLeftDoesNotOutliveTheFuse` in `verify/e2e`. `fuse-spares-the-leftovers` is the planted bug.

**Cost.** With `--pids`, and within `--promote-time` of a success, the watchdog's death kills all that the hook has left, and the promoter's death what is in the hook's group. That may be the database.
