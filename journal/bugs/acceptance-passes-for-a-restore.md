# acceptance-passes-for-a-restore: `accept-loss` made `hold` wait as if an old restore were new

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** In a cluster that had once been restored, every `hold` waited over a minute after `accept-loss`, and said that this was for the restore.

**Cause.** The time of the restore was read from the first revision, which an acceptance moves on.

**Fix.** The state then keeps the earlier one too. Whether an acceptance should itself make anybody wait is [another question](acceptance-has-gaps.md).

**Test.** `TestAnAcceptedLossDoesNotMakeARestoreNewAgain` in `internal/core/lease`, with the planted bug `acceptance-renews-a-restore`.

**Cost.** One field of the state.
