# reaped-process-runs-again: a process that had ended counted as running while it was being reaped

**Fixed.** A model tester saw `TestAKillEndsEveryProcessThatTheDatabaseHas` fail once, with a process left after a kill.

**Cause.** Between a zombie and its removal, the kernel shows the state `X`. Only `Z` counted as an end. That would explain the failure, which 43 more runs did not repeat, so it is not proved to be its cause.

**The fix.** Both states count as an end. It costs nothing.

**Test.** `TestAProcessThatHasEndedDoesNotRunAgainWhileItIsReaped` in `internal/process/procstat` met that state within 30 ms in each of five runs.
