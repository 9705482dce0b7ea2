# final-stop-skipped: a quick restart of hold cut out the stop that was to be final

**Fixed.** Who found it was not recorded.

**How it showed.** Under `--stop-is-final`, `hold` was killed during a promotion and restarted within half a second. If the promote hook outlived the watchdog's first stop, no other stop followed, so work that it had handed on could take effect beside the next holder.

**The cause.** The watchdog left as soon as a new `hold` watched the database. That one only demotes, and there is no intent to tell anybody to wait.

**The fix.** A watchdog that owes a final stop is not relieved by a new `hold`. `TestAWatchdogDoesNotLeaveAFinalStopToTheNextHold` shows it.

**The cost.** The new `hold` declines the shard until that stop is over. In 36 restarts at random moments, with and without the flag and a rival, two never led, and under the flag the shard was led again within a second of the last stop.
