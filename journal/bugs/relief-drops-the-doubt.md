# relief-drops-the-doubt: a restarted hold relieved the watchdog and left, and a promotion was never undone

**Fixed.** Who found it was not recorded.

**How it showed.** `hold` was killed while a daemon was promoting its database, and was started again. The new one was then asked to stop, and exited at once. The daemon finished well within `--promote-time`,
and its database led for ever, beside the next holder's. A new `hold` that could not join the cluster, and so exited by itself, could do the same.

**The cause.** The watchdog goes on demoting until the promotion can no longer take effect, but left as soon as any `hold` had the database's post. That one knew nothing of the promotion, unless it won the lease and read the [intent](promotion-outlives-its-lease.md).

**The fix.** The watchdog tells the new `hold`, at its post, until when the promotion may take effect, and leaves only once that has been accepted. A `hold` that is frozen, is already leaving, or is another user's accepts nothing, and the watchdog stays.
The doubt is then the new `hold`'s own, so it goes on demoting until that time before it exits.

**The test.** `TestAHoldThatRelievesAWatchdogDoesNotLeaveBeforeThePromotionIsOver`. The planted bug is `next-hold-drops-the-doubt`.

**The cost.** Such a `hold` takes up to `--promote-time` to exit, as the first would have.
