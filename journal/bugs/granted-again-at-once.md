# granted-again-at-once: a failed promotion was granted again with no pause

**Fixed.** [choosing.md](../leases/choosing.md) has the design, the other options and the costs.

**How it showed.** Nodes that released each lease at once, as the manual asks of one that cannot promote, were granted 800,000 in nine minutes.

**Cause.** Only `hold` rested after a failure. The leader canvassed again as soon as the release was applied.

**Fix** (`placement/failures.go`). The leader pauses for 0, 0.5, 1 and then 2 s before it invites that node again. That makes 7 grants in the first 10 s.

**Tests.** In `TestTheRightReplicaIsChosenAfter` of `verify/sim`: `all-fail`.
