# retire-drops-max-lag: a retirement that was undone lifted the bound

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A split was begun with `retire --keep-metadata` and undone. A standby at 5 was then promoted against 1,000,000.

**Cause.** A retirement dropped the known position and the pause's pin, on the theory that a name which returns is another database.

**Fix.** Both stay. We considered dropping the position when the metadata is deleted, but a `retire --force` by mistake is undone too. It goes only when the name leaves the last 1,048,576 retirements.

**Test.** `TestWhatEachKindOfRecordSurvives` in `internal/core/state`, and the trial `operator-tidies-up`.

**Cost.** A retired shard with a bound keeps its place in the table. A new database under an old name needs one `lease move`. It takes effect at version 9.
