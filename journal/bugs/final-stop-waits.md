# final-stop-waits: a process that the promote hook had left delayed a failover by a minute

**Fixed.** Under `--stop-is-final`, `hold` kills what is left, runs the stop hook and releases.

**How it showed.** Found by a tester who had not written the code. PostgreSQL was restarted within its promote hook, to lower a limit, and its `archive_command` hung. A crash or a move in the next minute stopped commits for 51 s.

**The cause.** What a promote hook leaves running may be the rest of the promotion, so `stepDown` waited for it, while it had the lease, until `--promote-time` was up. The flag says that a stop makes that needless.
The watchdog knew that, and so did a keeper whose lease had ended.

**The fix** (`keeper.stepDown`). The wait ends after half a second. To have PostgreSQL's parent kill the orphans would have cured only that database, and only a command that can die.

**What a tester then found: two primaries.** The first fix ran stop and left those processes alive, so one that was the rest of the promotion took effect beside the successor. The watchdog, and a keeper whose lease had ended, had always done the same.
Now each final stop is preceded by a SIGKILL to whatever has the promotion's brand (`finalStop`). Their death is not waited for.

**And a third tester: two primaries for 0.6 s.** The watchdog of a frozen `hold` ran one stop first, and only then killed and stopped again. The lease has time for one stop, and was not renewed, so a leftover that took effect in between
led beside the successor. The killing now begins before the first stop, and the lease is renewed until that has ended (`TestAWatchdogKillsWhatAPromotionHasLeftBeforeItsFirstStop`, with its planted bug).

**The test.** `TestAFinalStopEndsWhatAPromotionHasLeft` in `verify/e2e` moves the shard, kills `hold` and freezes it. `final-stop-spares-the-leftovers` is the planted bug.

**The cost.** With the flag, a database that the promote hook has started is killed, and not only demoted, if its reign ends within `--promote-time`.
