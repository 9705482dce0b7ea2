# final-stop-waits: a process that the promote hook had left delayed a failover by a minute

**Fixed.** Under `--stop-is-final`, `hold` runs the stop hook and releases.

**How it showed.** Found by a tester who had not written the code. PostgreSQL was restarted within its promote hook, to lower a limit, and its `archive_command` hung. A crash or a move in the next minute stopped commits for 51 s.

**The cause.** What a promote hook leaves running may be the rest of the promotion, so `stepDown` waited for it, while it had the lease, until `--promote-time` was up. The flag says that a stop makes that needless.
The watchdog knew that, and so did a keeper whose lease had ended.

**The fix** (`keeper.stepDown`). The wait ends after half a second. To have PostgreSQL's parent kill the orphans would have cured only that database, and only a command that can die.

**The test.** `TestAFinalStopSparesTheWaitForWhatAPromotionHasLeft` in `verify/e2e`.

**The cost.** With the flag, a database that the promote hook has started is stopped, and not only demoted, if its reign ends within `--promote-time`.
