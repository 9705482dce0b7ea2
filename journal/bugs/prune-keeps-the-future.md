# prune-keeps-the-future: pruning deleted the newest backups

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Three backups had been taken by a clock that was ahead. From then on `--keep 3` kept two of those, and deleted each newer one but the last.

**Cause.** The order of the names was taken for the order of age. The test of pruning even required a file of the year 2999 to outlast one of 2020; that expectation is now the reverse.

**Fix.** Backups are ordered by the revision in their headers. Dates only break ties, and one that is yet to come counts as the oldest. A file that cannot be opened is left, and is not counted.
To put future dates first and read nothing was simpler, but a clock that is behind for one run would still have cost the newest backup.

**Test.** `TestPruningKeepsTheHighestRevisionsWhateverTheirDates` in `verify/e2e`.

**Cost.** One short read of each backup.
