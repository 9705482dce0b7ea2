# no-hint: with no majority a node's calls fail late and with no hint, or never end

**Open.** A server refuses within 2 s, with a hint. But a `Node`'s `Get`, `Holder`, `Put` and `Acquire` wait for 10 s and fail with `ErrNoAnswer`, and `Stand`, `Withdraw`, `Release`, `Close` and `Join` end only with their context.

**Cause.** A suspected session is sent only vital calls (`Router.streamFor`), so the others never meet a refusal, and calls that must reach the cluster have no end of their own.

**What has been tried.** A rough trial ended the caller's wait with `NO_QUORUM` and a hint, and let the persistent calls go on behind it. It was not run against the project's tests.

**Test.** `TestANodePassesOnTheHintWhenThereIsNoMajority` in `client`.
