# pg-damaged-wal: a standby took a damaged record for the end of its WAL

**Partly fixed.** A node whose WAL goes on after a bad record is in doubt. Damage that no good record follows within a mebibyte is still taken for the end.

**How it showed.** Six bytes of a standby's WAL were overwritten while it, the primary and the other standby were down. The two standbys promised, one was promoted, and a committed row that came after the damage was lost.

**The cause.** Recovery stops at the first record that fails its checksum, and the node promised that position as all that it had ever acknowledged.

**The fix.** A seal looks past the end for a whole record that points back to no earlier than the end (`goesOnAfter` in `wal.go`). WAL is written in order, so the bad record was once good. The node is then in doubt, as an old copy is, and streams that WAL again.
A power cut can leave such a hole in WAL that was never acknowledged, but after one the node is in doubt anyway.

**What remains.** A last record that is damaged is just like one that a crash has torn, and zeros are just like WAL that was never written. Only a record of each acknowledgement elsewhere could tell, and PostgreSQL keeps none.
The search stops after a mebibyte with no page of WAL, since every failover waits for it. A file system with checksums turns such damage into an error, which is never taken for the end.

**The tests.** `TestAcceptancePostgresDoesNotTakeDamageForTheEndOfTheWAL` lost a row without the fix. See also `TestDamageIsToldFromTheEndOfTheWAL`. `TestDamageThatNothingFollowsIsToldFromTheEndOfTheWAL` is expected to fail.

**The cost.** Each seal reads a mebibyte more.
