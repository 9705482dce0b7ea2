# pg-cut-off-holder: a node that could reach neither peer kept the lease, with no primary

**Open under every driver,** where a primary that no standby reaches keeps its lease. It could give way to a standby that reaches the others. The rest of this page is of the example. `TestAPrimaryThatNoStandbyReachesGivesWay` in `internal/core/placement` is expected to fail.

**Partly fixed.** The promote hook gives up if neither peer's machine has answered it within 2 s, or if both have turned it away for 10 s. A primary that is already leading stays behind a firewall that rejects. Who found it was not recorded.

**How it showed.** It was a suspicion, which the test below confirmed. A primary restarts, and reaches Tenure but neither standby. It has the most WAL, so it wins the canvass, and nothing commits until `--promote-time` is up, a minute by default.

**The cause.** The hook waited for its first promise with no limit of its own, since a peer may need long to replay its WAL. It did not tell such a peer from one that cannot be reached.

**The fix** (`reachesAPeer` in `lead.go`). If neither peer accepts or refuses a connection, the hook fails, the node declines for a second, and the other two are canvassed.
To decline in the position hook would save the 2 s, but that hook has only a second, and a move has no canvass.

**A wrong guess.** We first required a postmaster's greeting. On starved machines the peers then never started: each change of holder cancelled their start, which took over 2 s. A start is no longer cancelled, and a refusal counts as an answer.

**A firewall that rejects** answers just as a machine does whose server has yet to start, so such a node still waited for `--promote-time`, as did one whose login was refused. Only time tells them apart. A peer that has heard of the token
starts its server within moments, and that takes connections however long it replays. So the hook also fails once neither peer has taken a connection for 10 s, other than to reject its login (`firstPromise`). That covers a cut that comes after the first look, too.

**The test.** `TestAcceptancePostgresDoesNotWaitForAHolderThatIsCutOffFromItsPeers` in `verify/e2e` has no primary without the fix. Nor has `TestAcceptancePostgresDoesNotWaitForAHolderThatAFirewallRejects`. `TestAHolderWaitsOnlyForPeersThatDoNotTurnItAway` in `examples/postgres` has the logins, and a peer that is replaying.

**The cost.** One more connection to each peer in a promotion, beside the wait for a promise. A node whose peers are both lost takes a new token every few seconds, and not once a minute.
One that waits over a second for a promise logs in to each peer once a second. Behind a firewall that rejects, commits still stop for 10 s.

**What is left.** [A primary that cannot commit](pg-primary-cannot-commit.md) does not give way behind such a firewall. Time does not help there. A peer that is being cloned refuses connections for as long as it takes to clear away
its old data or sync the new, and if both peers are, a primary that gave way could never be promoted again, nor could they be cloned. A holder that gives up a promotion risks nothing of the kind.
The peers cannot say through Tenure that they have a server, since only a holder writes. That leaves a listener at the address of each node that has none, which must make way for the server at every start; we judged that more dangerous than the bug.
`TestAPrimaryThatAFirewallRejectsGivesWayToItsLivePeers` in `examples/postgres` is expected to fail.
