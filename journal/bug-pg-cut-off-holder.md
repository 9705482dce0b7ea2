# pg-cut-off-holder: a node that could reach neither peer kept the lease, with no primary

**Partly fixed.** The promote hook gives up if neither peer's machine has answered it within 2 s. Who found it was not recorded.

**How it showed.** It was a suspicion, which the test below confirmed. A primary restarts, and reaches Tenure but neither standby. It has the most WAL, so it wins the canvass, and nothing commits until `--promote-time` is up, a minute by default.

**The cause.** The hook waited for its first promise with no limit of its own, since a peer may need long to replay its WAL. It did not tell such a peer from one that cannot be reached.

**The fix** (`reachesAPeer` in `lead.go`). If neither peer accepts or refuses a connection, the hook fails, the node declines for a second, and the other two are canvassed.
To decline in the position hook would save the 2 s, but that hook has only a second, and a move has no canvass.

**A wrong guess.** We first required a postmaster's greeting. On starved machines the peers then never started: each change of holder cancelled their start, which took over 2 s. A start is no longer cancelled, and a refusal counts as an answer.
So a node that a firewall cuts off by rejecting, and not dropping, still waits for `--promote-time`, as does one whose login is refused.
For the same reason [a primary that cannot commit](bug-pg-primary-cannot-commit.md) does not give way behind such a firewall (`TestAPrimaryThatAFirewallRejectsGivesWayToItsLivePeers`).

**The test.** `TestAcceptancePostgresDoesNotWaitForAHolderThatIsCutOffFromItsPeers` in `verify/e2e` has no primary without the fix. `TestAHolderThatAFirewallRejectsKnowsThatItReachesNoPeer` in `examples/postgres` shows what is left.

**The cost.** One more connection to each peer in a promotion, beside the wait for a promise. A node whose peers are both lost takes a new token every few seconds, and not once a minute.
