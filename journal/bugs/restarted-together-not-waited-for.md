# restarted-together-not-waited-for: a standby restarted too quickly to count

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Both nodes were restarted at once. The standby was back before the primary had demoted, and won at position 5.

**Cause.** A restart counted only if it followed the release.

**Fix.** One in the seconds before an orderly stop counts too. That alone would slow every quick rolling restart, so a stopping holder now gives its last position, and a replica that has reached it waits for nobody.

**Test.** `TestStandbysThatRestartedJustBeforeTheHolderStoppedWaitForIt` and `TestAStoppingHolderIsWaitedForOnlyIfItsWritesAreMissing` in `internal/core/placement`.

**Cost.** Up to 4.5 s if all the standbys have just restarted and the holder gives no last position.
