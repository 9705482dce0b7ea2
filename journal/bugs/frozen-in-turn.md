# frozen-in-turn: real servers that were frozen for over a second, and never ran together, did not elect

**Partly fixed.** The leader was lost, and each of the other two ran for 1.5 s while its fellow was frozen. Neither led after a minute. In the simulator such servers came to elect.
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Cause.** A link between real servers hung up after a second of silence, and a new one needed both ends to run.

**Fix.** Two servers that never run together are each frozen, and a server already measures its own pauses. Its links now stretch their limits to three of those (`Links.ExpectPauses`). It goes by its own and not by what others report,
so one throttled server does not slow everybody's recovery from a cut.

**Test.** `TestServersThatAreFrozenInTurnElect` in `verify/e2e`. They elect in about 20 s, of which twelve go on learning the pauses. `TestALinkOutlastsThePausesThatItExpects` in `internal/server/transport` holds the links to the same in simulated time.

**Cost.** A server that is regularly frozen for over a third of a second replaces a cut link later.

**What is left.** That is longer than a lease. `TestServersThatAreFrozenInTurnElectWithinALease` in `verify/sim/hostile` takes 24 s, and is expected to fail. No rule could meet 2 s: each message waits up to 1.5 s for its receiver's turn,
so a pre-vote, a vote and a commit take 9 s. The rest is spent on learning.

**What has been tried.** Four changes, in that test: believing a pause after two of them and not four; after one; raising the limit on silence to 1.6 s at its first doubling; and never stepping down for want of a majority.
Each took 13.5 s, and so did the last three together, with no cap on that limit. That is nine turns, and the lease lasts for under seven. None was kept, since none saves a lease, and each is slower to give up a leader
([old-pauses-keep-a-leader](old-pauses-keep-a-leader.md)). A cure would need an election with fewer crossings.
