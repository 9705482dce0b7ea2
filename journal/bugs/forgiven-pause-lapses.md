# forgiven-pause-lapses: a pause that the manual forgives can cost a lease

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** The ttl is 1 s, the margin is 50 ms, and syncs take 60 ms more than usual. Of 90 pauses of 720 ms, 17 made the lease lapse, though the manual allows 740 ms. With quick disks none of 89 did.

**Cause.** The figure leaves no time for the renewal. The paused node has been suspected, so its heartbeat waits for a `Clear` to commit (`Hear` in `lease/leaderstate.go`).

**A cure to try.** Renew a suspected node without a commit, up to the deadline that the suspicion has logged.

**Test.** `TestAPauseThatTheManualForgivesCostsNoLease` in `verify/sim/world` is expected to fail.
