# hooks-kill-a-healthy-database: under hooks, a healthy standby was killed, or a busy primary deposed

**Fixed.** A model tester found it on the real programs.

These are the cases of healthy-database-is-killed that concern hooks.

| how it showed | cause | fix |
|---|---|---|
| A drained node's database was restarted, and was killed 35 to 41 times in 26 s. A lone primary was killed in each recovery. | For `--promote-time` after any reign, a failing demote hook led to a stop. | A standby is stopped only while a promotion is in doubt. Otherwise the shard is declined. |
| A shard was added before its database existed, and removed again. `hold` killed that database when it was started, and did not end at SIGTERM. | The stop at a keeper's start was repeated until it worked. | It ends with the keeper, when a demotion works, or when `--pids` names a process that is younger than the keeper. |
| With 150 clients and `pgrep -x`, each primary was deposed. | More than 128 processes were refused. | There is no limit but the 64 KiB of a pipe. Known workers are not examined again at each check. |

**Cost.** A promotion that a hook has disowned, and that the demote hook cannot undo, is not stopped by force. SIGTERM waits for up to `--check-time` for a database that has never been demoted.

**Tests.** `TestADatabaseThatHasBeenDemotedIsNotStoppedForBeingSlow`, `TestAShardThatWasNeverDemotedDoesNotKeepHoldFromEnding`, `TestADatabaseThatHasStartedSinceHoldIsNotStopped` and `TestNoSessionOutlivesTheKillOfItsServer` in `verify/e2e`. `TestHoldGoesOnDemotingThoughItsStopHookFails` relied on the first rule, and has a promotion in doubt instead.
