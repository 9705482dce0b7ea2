# move-under-max-lag-loses-writes: a move lost writes if the demotion was slow

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The demotion took 9 s, so the holder stood as unfit. After 5 s the move went to a standby five writes behind.

**Cause.** That the ending was planned was inferred from the present state.

**Fix.** The record says that the known position is exact, until the next measurement.

**Tried, and wrong.** Making every planned ending exact stopped a shard whose holder had itself been chosen short of the known position.

**Cost.** Such a shard waits for those writes even if the last holder then dies. It needs version 11.

**Test.** `TestAMoveUnderAMaxLagLosesNothingThoughTheHolderIsUnfitSince` in `internal/core/placement`.
