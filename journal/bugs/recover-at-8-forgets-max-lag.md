# recover-at-8-forgets-max-lag: a backup at version 8 has no known positions

A cure was built, and taken out again. Found by a model that tested the fixes to e5991674.

**How it shows.** Before `cluster upgrade`, a backup is taken and restored. A replica at 5 is then promoted against 1,000,000, with a `max_lag` of 100. e5991674 does the same.

**Cause.** The positions are left out, since the earlier build refuses a backup with such records.

**What was tried.** They went in a field of the header, which that build ignores. That cured this case, but a further test on real servers showed two worse ones.
If the two builds each restored the file, the founders began with different states. And if this build restored it for the earlier one to serve, every server set its data aside.
A seed with positions could have its own name and the later format, but then a restore would be no way back to the earlier build.

**Test.** `TestABackupAtVersion8KeepsTheKnownPositions` in `internal/storage/backup`, which showed it.

**Fixed.** Every backup is now written in format 6, with its positions. A file that an earlier program wrote at version 8 still has none.
