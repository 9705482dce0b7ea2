# pause-uses-up-promote-time: after a pause, a lease was released while its promotion could take effect

**Fixed.** Found by a tester who had not written the code.

**How it showed.** The hook asked a daemon and waited, which took 4 s of a `--promote-time` of 6 s. `tenure promoter` was paused for 4 s before it began the hook. There were two primaries for 0.1 to 0.2 s, in four runs of four.

**Cause.** `hold` counted the time from its order to the promoter. When that was up it killed the hook, took its doubt to be over already, and released. The watchdog counted from its own abort.

**Fix.** A promotion has one deadline, which `hold` and the watchdog both use: `--promote-time` after the promoter has reported the hook's end, which for a failure it does once it has sent the SIGKILLs.
What a success has left is watched for as long, from the same moment.

**What would not have been enough.** To count from the hook's start. A hook can itself be paused before it asks, and so may hand work on at any moment until it is killed.

**Test.** `TestAPromotionThatIsCutShortIsGivenItsWholeTimeFromThen` in `verify/e2e`. `promote-time-counts-from-the-start` is the planted bug.

**Cost.** The wait after a promotion that was cut short is longer by as long as the hook had run. So a hook that hangs leaves the shard unled for twice `--promote-time`, where it was once. `--stop-is-final` spares the second.
