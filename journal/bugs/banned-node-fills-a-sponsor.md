# banned-node-fills-a-sponsor: one node can make a sponsor refuse every true holder

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** A node sends a sponsor 131,072 asks with invented incarnations, which takes about 10 s. It need not stand for the shard, and its certificate may be banned. The sponsor then refuses each holder that it did not know. The shard is still called covered, nothing is logged, and the next outage stops it.

**Cause.** `holder/failsafe/sponsor.go` has one table for all callers, and nothing ties an incarnation to the caller's name. A trial patch proved that.

**A cure to try.** Keep only a few incarnations for each certified name.

**Test.** `TestInventedHoldersLeaveRoomForATrueOne` in `internal/core/holder/failsafe` is expected to fail.
