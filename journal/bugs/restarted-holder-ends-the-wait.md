# restarted-holder-ends-the-wait: an empty disk passed for the last holder

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Two nodes were closed together. The old primary came back first, with no data, and was promoted at once.

**Cause.** `Continuous` was set at the release and cleared when the candidacy ended. `Close` does those in the other order.

**Fix.** It is set only if the holder still stands. Nor is a holder believed to be the furthest if its replica was down, or never led.

**Test.** `TestAHoldersNextProcessIsComparedLikeAnyOther` in `internal/core/placement`.

**Cost.** An old primary that starts alone waits up to 4.5 s, as a standby does.
