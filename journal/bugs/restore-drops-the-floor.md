# restore-drops-the-floor: a laggard won after an orderly stop and a recovery

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** A primary at 1,000,000 was stopped, and its standby at 5 was kept out. After a recovery the standby was promoted, in 3 of 3 runs.

**Cause.** A backup had a shard's known position, and not its floor.

**Fix.** A floor that binds goes into the backup as a known position with a `max_lag` of 0. That needs no new record, and keeps the shard in the table while it has no node. It ends when the next holder gives a position, and now only once that has been promoted.
It costs a place in the table for a shard whose nodes never return.

**Test.** `TestAFloorSurvivesARestoreAsABound` in `internal/core/state`, and `TestABoundThatNobodyAsksForOutlastsAPromotion` in `internal/core/placement`.
