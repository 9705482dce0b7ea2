# move-after-a-bounded-loss-unleads-the-shard: a handover waited for a dead reign's number

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** With bare numbers a standby took over 50 behind, as its bound allowed. The next move deposed it, and no replica could reach the known position.

**Cause.** The known position never fell, and planned work must reach it exactly.

**Fix.** A holder's last position replaces a known one that it is within the bound of.

**Cost.** A later failover is measured from the lower position. It needs version 11.

**Test.** `TestAHolderThatWasChosenWithinTheBoundCanHandOver` in `internal/core/placement`.
