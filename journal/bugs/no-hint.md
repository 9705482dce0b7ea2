# no-hint: with no majority a node's calls failed late and with no hint, or never ended

**Fixed.** A server refuses within 2 s, with a hint. But a `Node`'s `Get`, `Holder`, `Put` and `Acquire` waited for 10 s and failed with `ErrNoAnswer` alone, and `Stand`, `Withdraw`, `Release` and `Close` ended only with their context.
Found by a reviewer of `e249da6`.

**Cause.** A suspected session is sent only vital calls (`Router.streamFor`), so the others never met a refusal. And a call that must reach the cluster had no end of its own, so neither had its caller's wait.

**Fix.** The wait is now a thing apart from the call (`holder.Node.WaitsInVain`). It ends after 1.9 s if no session reaches a leader, and none has for 1.5 s, and [since then](late-refusal-of-a-read.md) beside a leader too.
The error is still `ErrNoAnswer`, and carries `NO_QUORUM` and a hint, or `OUTCOME_UNKNOWN` and a hint if any copy is in doubt. Releases and changes of candidacies go on, and a caller that asks again
waits for the same call, so an outage queues nothing. `Close` begins that wait only once every holder has stopped. `tenure hold` asks again by itself.

`Join` [still waits](join-waits.md) for as long as its context, as it says: a database that starts before its coordinator should not fail. Its error now has a hint.

**Tests.** `TestANodePassesOnTheHintWhenThereIsNoMajority` and `TestWhatWasRefusedInAnOutageGoesOnAndCanBeWaitedFor` in `client`.

**Cost.** An outage of 2 to 10 s used to be ridden out, and now reaches the application. A write that was on its way then ends in doubt, where it would have ended with its answer.

**What was not done.** Sending the held calls to a suspected session, so that they meet its refusal. That adds load to a cluster in trouble, says nothing if no server is left, and lets one server that is cut off fail calls which another would serve.
