# resumed-watches-stall-all-routers: one connection stopped another team's routers for 45 s

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A reader resumed 1,000 plain watches within one large batch, and left after 2 s. Another team's router lacked a grant for 45 s.

**The cause.** Each watch encoded the rest of the batch, in one first-come queue that knew neither callers nor whether a watch had ended.

**The fix.** The work is [a page at a time](resumed-watches-fill-memory.md). It waits in the same kind of line as the budget's turns, and is dropped when its watch ends. Those lines now go round the callers, and within each round its connections,
so more connections gain a caller nothing. The router is now 0.1 s late, and no later beside 200 connections with 20 such watches each.

One turn for each caller would make thousands of routers that share a certificate wait behind a large turn for each pulse. So a caller has a turn for each connection, up to 5 ms in a round. Fair queueing by cost would hold back
whichever router happened to pay for a shared encoding. Neither was built.

**The test.** `TestOneCallersLargeTurnsDoNotHoldUpAnothersSmallOnes` in `internal/server/budget`.

**The cost.** While the budget is used up, routers that share one certificate get less than as many that have one each.
