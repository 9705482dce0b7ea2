# quorum-takes-a-stale-token: a deposed holder's call for a quorum succeeded

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** It was answered 200 if the successor had set the same quorum.

**Cause.** The call was taken for a repeat before its token was checked.

**Fix.** The token is checked first.

**Cost.** None.

**Test.** `TestAStaleTokenIsRefusedThoughItAsksForTheQuorumInForce` in `internal/core/placement`.
