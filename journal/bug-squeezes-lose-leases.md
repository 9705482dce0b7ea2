# squeezes-lose-leases: servers with the CPU for six heartbeats a ttl still lose leases

**Partly fixed.** Of the first 120 seeds of `tenure-lab squeeze`, 4 lost leases, and CI had been given a looser limit so that it passed.

**Causes, and fixes.** [squeezes.md](squeezes.md#a-second-attempt) has six. A starved server now takes shorter turns, asks for its gap sooner, and drops relayed calls that have waited a second. A renewal does not wait behind a write on a
suspected session, only gossip revives a server that has hung up, and a node that is answered again abandons its dials. CI's 40 seeds pass under the search's own limit, and `make squeeze` holds them to it again.

**Tests.** `TestAServerThatIsFarBehindAsksForTheWholeGapAtOnce`, `TestRelayedCallsThatTheirRelayWillGiveUpTakeNoRoomInATurn`, `TestARenewalDoesNotWaitForAWriteOnASuspectedSession`, `TestOnlyGossipRevivesAServerThatHasHungUp` and
`TestANodeThatIsAnsweredAgainSparesAStarvedServerItsHandshake`.

**Cost.** A new leader that lags for a moment asks for a gap too. With these rules the longest write in `fast-failover.yaml` took 0.47 to 0.68 s, where it took about 0.3. That was measured on the unreleased branch, and not again here.

**What is left.** Of the first 120 seeds, 61 and 98 still lose leases. In 78 the servers hold 33 calls for each node, where 32 are allowed, and 83 is calm too late; neither has been traced, and both passed before these fixes.
If the leader is lost while a majority is starved, each step of the election waits for a starved loop, and a short lease that is renewed by name has less than that in hand.
`TestStarvedServersThatLoseTheirLeaderLoseNoLease` in `verify/sim/squeeze` shows it.
