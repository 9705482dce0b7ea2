# max-lag-is-exceeded: the known position can be old

**Open.** Found by a model that read e5991674.

**How it showed.** A bound is exceeded by what the holder has written since it last gave a position. That has no limit if a Go or JSON holder stops giving one.

**Cause.** The leader has only the holder's word.

**What was done.** A holder now answers though it is unfit, has withdrawn or is closing. We considered revoking the lease of one that declines, but nodes also decline during a long promotion, and probes are lost in an overload. To promote nobody after such a silence would need a mark in the log, and was not built.

**Test.** `TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition` is expected to fail, in `internal/core/placement`.
