# failed-pids-hook-proves-a-death: after a restart in a promotion, the end of the old processes passed for the database's

**Fixed.** A model tester found it on the real programs.

**How it showed.** Under `--promote-restarts` the new process could not write its pid file. The pids, demote and stop hooks all failed, `hold` released, and both databases took writes.

**Cause.** A failing pids hook was believed once the processes that it had last named were gone. Those were from before the promotion. A stale pid file misled in the same way.

**The fix.** The end of processes proves something only if they were seen running after the last moment at which a promotion could restart the database. Their descendants must have ended too. Otherwise only a stop is believed. Each order tells the watchdog whether that is so.

**Cost.** If a database dies in its promotion and its stop hook fails too, the lease is kept until that hook works.

**Rejected.** Never to believe a failing hook would keep the lease of every primary whose volume has gone with its pid file.

**Test.** `TestOnlyTheEndOfAllThatAPromotionHasLeftProvesADeath` in `internal/cli/sidecar`.
