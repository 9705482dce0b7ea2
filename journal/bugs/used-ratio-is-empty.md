# used-ratio-is-empty: `tenure_lease_used_ratio` never counted anything

**Fixed.** The metric that warns of leases which are close to lapsing was always empty. Found during [the unreleased work](../code/unreleased-work.md).

**Cause.** The figure was read from a heartbeat just after closing the call had dropped its request. The metric's own test made its replies by hand.

**Fix.** It is read first. That costs nothing.

**Test.** `TestAReaderSeesTheLeaderThroughAFollowerAndCanDoNoMore` in `verify/e2e`.
