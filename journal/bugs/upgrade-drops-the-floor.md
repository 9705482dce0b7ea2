# upgrade-drops-the-floor: a floor from before an upgrade was lost at the next election

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** A primary was stopped at version 8. After `cluster upgrade` and a transfer, its standby at 5 was promoted, in 3 of 3 runs.

**Cause.** The floor was only in the leader's memory, and nothing logged it once that could be done.

**Fix.** The leader surveys its vacancies again when the version rises.

**Test.** `TestAFloorFromBeforeAnUpgradeIsLoggedAfterIt` in `internal/core/placement`.
