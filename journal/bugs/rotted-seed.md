# rotted-seed: one flipped bit in one restored directory kept a cluster from being founded

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** `tenure cluster init` ended that server at every try, said only that a connection had closed, and started none of the founders that were named after it.

**Cause.** Any failure to found was fatal, and `init` went through the founders one by one.

**Fix.** Such a server says that its backup is damaged, and goes on as a newcomer, so it fetches the state of the others. `init` starts all the founders together.

A sector of the restored directory that could not be *read* still ended that server, and failed `init`, as a tester who attacked the fix pointed out. That now counts as damage too, and one that only a compaction meets is left to the scrub.
The seed is kept until a state is installed, so if the error passes, `init` can be run again.

**Tests.** `TestAFounderWithABadSectorInItsRestoredBackupStartsFromTheOthers` in `internal/server`, `TestABadSectorThatPebbleMeetsUnaskedStopsNoFounding` in `internal/storage/datadir`, and
`TestAFounderWhoseRestoredBackupHasRottedStartsFromTheOthers` in `verify/e2e`. `TestADamagedSeedFoundsTheWholeBackupOrNothing` in `internal/storage/backup` looks for damage that would go unnoticed, and found none.

**Cost.** If a majority of the restored directories is damaged, `init` says only that their disks have not finished. Their own output has the reason.
