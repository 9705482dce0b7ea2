# first-to-restart-wins: when all of a shard's nodes were restarted, the first to start won

**Fixed.**

**How it showed.** The three `hold`s of replicas at 1000, 900 and 5 were stopped, and started 0.6 s apart with the furthest last. After SIGTERM position 5 was promoted, and after SIGKILL position 900, whether they had been down for no time or for 15 s.

**Cause.** The choice waited only for candidates that the table still had, and a node that stops or is proven dead is none. Nor was a quick restart an absence.

**Fix** (`placement/returning.go`). A restart since the shard fell vacant counts as a return. Each server notes the most candidates that any shard of a node has had, and the choice waits until there are as many again, for up to 4.5 s. All four runs now promote position 1000.
To remember each shard's former candidates would be exact, but costs memory for every shard. To wait whenever any node has left would slow each rolling restart of a large fleet.
The cost is those 4.5 s when a shard has fewer replicas than it had, or than another on its nodes, or when the servers have restarted too. To restart only the holder is still a failover.

**Tests.** `TestAfterAllCandidatesHaveStoppedTheFirstToStartDoesNotWin`, and `TestARollingRestartWaitsForNobody` for the cost.
