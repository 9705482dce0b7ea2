# busy-node-misses-a-notice: a node that always had an acquire in the log was never told again

**Fixed.** Found by reading the code, and then shown by a test. No data was lost.

**How it showed.** A node missed a canvass, a roster or an invitation, and kept acquiring other shards. The vacant shard waited for as long as that went on.

**Cause.** A notice is not repeated while it is our own log that holds its answer up. Any accept or acquire of the node's in the log was taken for that.
A node sends one accept at a time, so an accept does hold up the next. An acquire holds up nothing but its own shard.

**Fix** (`awaitsOurLog` in `placement/notices.go`). An acquire counts only if the node has been permitted a shard that the notice named.

**What is left.** If the log refuses that very request, and the node never stops acquiring others, the invitation is still not repeated. We know of no such refusal that does not also end the invitation.

**Tests.** `TestANodeThatIsAlwaysAcquiringOtherShardsIsToldAgainWhatItHasMissed` and `TestAnInvitationThatAnAcquireHasTakenUpWaitsForASlowLog` in `internal/core/placement`.
