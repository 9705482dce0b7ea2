# setting-accepts-a-loss: a file or a variable gave an operator's word for every move

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** A configuration file could say `accept-loss: true`. Every later `lease move` would then promote a replica however far it was behind.

**The cause.** Each flag has a variable, and so a setting, unless it says otherwise, and two new ones did not.

**The fix.** `lease move --accept-loss` and `lease resume --no-wait` have neither. The latter could fail over holders that were restarting, because of a `no-wait` that was meant for moves and drains.

**What was left.** `--all-shards`, and the `--force` of a ban and of a retirement, can still be set, since the pages of e5991674 allow it, and a file with a refused name would stop every command that reads it. A forced retirement waits its leases out, and deletes only the shards that were named.
`--fenced`, `--stop-is-final`, `--restart` and `--insecure` describe an installation, and belong in its settings.

**The tests.** `TestNoVariableGivesAnOperatorsWord` in `internal/cli`, and `TestAMistakeInTheConfigurationFileIsRefusedByLine` in `verify/e2e`.

**The cost.** A file that has `accept-loss` is refused, and its variable is ignored.
