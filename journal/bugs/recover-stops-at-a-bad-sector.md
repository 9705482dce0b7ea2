# recover-stops-at-a-bad-sector: `recover` dropped intact writes that came after a sector which it did not need

**Fixed.** Found by reading. It is [recover-skips-the-log](recover-skips-the-log.md) again, with an I/O error for the flipped bit. The output did say that the log was damaged.

**Cause.** A file of the log was read only up to its first error, though a write-ahead file begins with entries that the state has long had.

**Fix.** A bad sector costs the rest of its block of 32 KB, and the reading goes on with the next. In a table it goes on from the first entry that is needed.

**Tests.** `TestABadSectorCostsARecoveryOnlyTheEntriesThatItNeedsFromThere` in `internal/storage/backup`. `TestARecoveryFromADamagedStateIsWholeOrFails` does the like to the state, and found nothing.

**Cost.** None.
