# force-comes-from-a-setting: a setting that was meant for a ban forced a retirement

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** With `force: true` in the configuration file, `lease retire` of a held shard that was named by mistake revoked it and deleted its metadata.

**Cause.** Two commands have a flag of that name, and [it had been left settable](setting-accepts-a-loss.md).

**The fix.** `lease retire --force` works only on the command line. The setting still applies to a ban.

**Test.** `TestNoVariableGivesAnOperatorsWord` in `internal/cli`.
