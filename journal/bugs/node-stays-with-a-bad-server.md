# node-stays-with-a-bad-server: a minority's fault cost a healthy holder its lease

**Fixed.** In 5 of 400 simulated clusters in which only a minority was ill, a healthy holder lost a lease of 2 s. Runs on real machines showed three more [ways to wait for the dead](../serving/hedging.md#three-ways-to-wait-for-the-dead).
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Causes, and fixes.** All are in `holder/routing`.

| the node | now |
|---|---|
| stayed with a server that lost its renewals while it answered other calls, or waited for as long as a dead session had once been slow | no renewal is waited for beyond a third of the ttl, 600 ms, or two round trips of the quickest session, unless a server is short of CPU |
| stayed with a dead leader, because it had found its other server slower | news of a term acquits the session that brings it |
| left a heartbeat with a server that had been removed and switched off | what a removed server owes is sent again at once |
| gave the handshake of a third frozen server a second to itself | one that suspects two sessions shakes hands with two servers at once |
| tried servers that lose messages one at a time, for 600 ms each, where a lease of 2 s affords two and three of seven may be ill | in a lease's last 0.8 s, if a renewal is late and no server is short of CPU, it dials them all and renews by each (`rescue.go`) |
| hung up the one session that had answered, as the only idle one of three | a session that is on trial does not count as healthy for that |

**Tests.** `TestALossyMinorityCostsNoHealthyHolderItsLease`, `TestANodeLeavesTwoDeadServersInTimeThoughOneHadBeenSlow`, `TestAThirdFrozenServerDoesNotHoldUpANodeWhoseTwoHaveFrozen`, and the stories `hedging` and `reshape` of `holder`.
The search, `go test ./verify/sim/world -run NoMinority -steady 400`, is no longer skipped: CI runs 12 of its clusters. None of the 400 fails. With three lossy servers of seven, 16 clusters in 300 lost a lease, and now none in 2,000. Squeezes 172, 329, 395, 449 and 460, which lost leases as their leader went, pass.

**Cost.** A node with short leases dials sooner when its servers are late, and may dial every voter once in a lease's last 0.8 s.

**Wrong guesses.** That a third of the ttl could be the limit whatever the round trips. A node whose every answer took 1.1 s then suspected all its sessions, sent one renewal at a time, and lost a lease of 2 s that it used to keep.
And that a trial should be begun again if its answer was to too early a call. That spares a write 0.5 s with a dead follower, but had squeezed nodes send 1.58 times their calm rate, so it was left out.

A first rescue began once no heartbeat had been served for two fifths of the ttl. With long leases that is seconds of dialing, and it broke the squeezes' limit on load; and it missed leases that are renewed by name.
A second judged lateness by the sessions' round trips, which count a relay's own refusal after 1.5 s, and so began too late in 1 cluster of 100. It goes by the heartbeats that were served.
