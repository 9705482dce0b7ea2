# hung-and-down-wait-for-ever: a wait of 5 s never ended

**Fixed.** Found by a model that tested the first version of [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** A primary hung, and one standby was down. The third had every write, and was not promoted in 40 s.

**Cause.** Declines were dated by the start of their canvass, and a canvass with a silent node no longer starts again.

**Fix.** Each decline is dated when it comes. That costs nothing.

**Test.** `TestAHungHolderDoesNotProlongTheWaitForAStandbyThatIsDown`, in `internal/core/placement`.
