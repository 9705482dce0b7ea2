# restarted-database-is-a-stray: a database that a follow hook had restarted passed for an abandoned demotion

**Fixed.** A model tester found it on the real programs.

**How it showed.** `hold` was killed while a follow hook restarted the standby with `nohup`. The next `hold` declined the shard for as long as that database ran.

**Cause.** Everything in the session of an earlier hook counted as a stray.

**The fix.** What `--pids` names is left out, with its descendants.

**Test.** `TestADatabaseThatAHookHasStartedIsNoStray` in `internal/cli/sidecar`.
