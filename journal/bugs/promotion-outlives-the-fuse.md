# promotion-outlives-the-fuse: with `hold` and its watchdog frozen, a promote hook went on and made a second primary

**Fixed.** With `--pids`, the watchdog's death aborts the promotion.

Found by a tester who had not written the code. Both were frozen during a promote hook. [The fuse](hold-and-watchdog-gone.md) killed the watchdog and the database, whose supervisor restarted it as a follower.
The hook then promoted the new process, after the lease had ended. The promoter aborts on SIGTERM or at the end of its input, and a frozen `hold` keeps that open.

Two more pipes in the watchdog have the kernel send the promoter SIGTERM and SIGCONT (`abortWithUs`). SIGKILL would have ended only the hook's group, where the promoter finds every descendant.

The same tester read that SIGCONT does not thaw a cgroup, where the hook would later thaw with its promoter, and race it. So the promoter also ties the hook's group to a pipe of the watchdog's (`lifelineFD`), and the kernel kills that group by itself.
In such a freeze, what has left the group is killed only on thawing.

Each part of the fix has a case of `TestAPromotionDoesNotOutliveTheFuse` that fails without it. The cost is that, with `--pids`, the death of the watchdog alone cuts a promotion short, and so waits out `--promote-time` unless the stop is final.
