# pg-damaged-wal: a standby took a damaged record for the end of its WAL

**Fixed.** A node is in doubt if its WAL goes on after a bad record, or ends before what it has acknowledged. A reviewer of `e249da6` suspected it.

**How it showed.** Six bytes of a standby's WAL were overwritten while it, the primary and the other standby were down. The two standbys promised, one was promoted, and a committed row that came after the damage was lost.

**The cause.** Recovery stops at the first record that fails its checksum, and the node promised that position as all that it had ever acknowledged.

**The fix.** A seal looks past the end for a whole record that points back to no earlier than the end (`goesOnAfter` in `wal.go`). WAL is written in order, so the bad record was once good. The node is then in doubt, as an old copy is, and streams that WAL again.
A power cut can leave such a hole in WAL that was never acknowledged, but after one the node is in doubt anyway.

That left a damaged last record, which is just like one that a crash has torn, and zeros, which are just like WAL that was never written. Only a record of each acknowledgement could tell, and we took it that PostgreSQL keeps none.
It keeps one [in its shared memory](pg-unstamped-copy.md), and `fallsShort` holds the WAL to that. The figure may rightly be within a torn record, but only at the end of a page, and only if the pages up to it go on with that record.
At first the witness read such a figure again after the seal, and took the next reign's shorter WAL for a loss: `TestAcceptancePostgresDoesNotTakeATornRecordForLostWAL`. A standby that is relayed the next reign with no seal can still be in doubt for that, until it has caught up.

**The last case.** The last record ends exactly with the page on which it began, as about one in a thousand does, and damage makes its length greater. We took that to be byte for byte the start of a longer record whose rest never came.
It is not: a record's data begins with a header for each of its parts, and their lengths add up to its own. `beginsRecord` checks that, and the pointer to the record before, so only damage that forges both passes.
On 216,568 real records, with every kind of index and of compression, it accepted every prefix, and told each of 76,117 lengths of a transaction's record in which one bit had been set.

**The tests.** `TestAcceptancePostgresDoesNotTakeDamageForTheEndOfTheWAL` and `TestAcceptancePostgresKnowsHowMuchWALItHasAcknowledged` each lost a row without its fix. See also `TestDamageIsToldFromTheEndOfTheWAL` and `TestDamageThatNothingFollowsIsToldFromTheEndOfTheWAL`.
`TestALastRecordWhoseLengthIsDamagedIsToldFromATornOne` and `TestATornRecordIsToldByTheLengthsOfItsParts` fail without the last.

**The cost.** Each seal reads a mebibyte more.

## Under the driver

A model tester found it again in 699a9561, with a standby that had not restarted. In a vacancy the driver reads again what has not been replayed, and gives no position if that ends short of what was received, other than within a record at the end of a page. To give the rest as unsure would not do, since a replica's own vote counts for it. Damage that a restart finds counts as a lost disk. The test is `TestAcceptanceAStandbyWithDamagedWALThatItHasConfirmedGivesNoPosition`.
