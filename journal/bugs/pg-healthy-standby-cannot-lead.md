# pg-healthy-standby-cannot-lead: a PostgreSQL shard was healthy, and its failover never ended

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A slow `restore_command`, a publication of all tables, a higher `max_connections` on the primary, an apply delay and an old recovery target each did it.

**The cause.** A reading waited for recovery to be seen idle, a promotion had to change a table, and settings were checked once against a list of bad ones.

**The fix.** A seal hides the archive and the delay, and the position comes from [the files](../databases/postgres-files.md). A standby that streams does not ask its archive. The table may fail without failing the promotion. A standby is restarted with its primary's limits. Each `recovery_`, `primary_` and `promote_` setting must be at its default unless it is known to be harmless, at every look. A `passfile` is read for each connection, and a full server is busy and not failed.

**The cost.** A promotion still [asks the archive](pg-promotion-meets-the-archive.md) for a free timeline.

**The test.** `TestAcceptanceSettingsThatWouldStopAFailoverAreNamedOrOvercome`, `TestAcceptanceAChangedPassfileIsReadAgain` and `TestAcceptanceAPrimaryThatCannotBeCheckedForWantOfAConnectionIsBusy`.
