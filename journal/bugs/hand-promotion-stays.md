# hand-promotion-stays: under hooks, a standby that had never led and was promoted by hand stayed a second primary

**Fixed.** It was found by reading the code and its manual.

**Cause.** To save hooks, [only a database that had led was demoted again](../databases/one-hold-for-a-machine.md), unless `--watch-standbys` was given.

**The fix.** Every standby under hooks is demoted twice a second, and the flag does nothing. The memory of having led went with it. A driver's standby is observed instead.

**Cost.** Up to ten hooks a second on a machine, however many shards it has. With 100 shards a promotion by hand lasts up to 10 s.

**A wrong guess.** These demotions at first counted as the trial of the hook that precedes a promotion. A hook that had broken in the last half second then went unnoticed, which `TestHoldGivesBackALeaseThatComesWhileItsHooksFail` showed.

**Test.** `TestAStandbyThatIsPromotedByHandIsDemoted` in `verify/e2e`. `TestAStandbyThatHasNotLedIsOnlyDemotedAndNeverStopped` replaces a test which required that no hook ran at all.
