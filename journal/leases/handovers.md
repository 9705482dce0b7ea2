# Planned work queues at the holders

## The problem

A drained node was asked to yield all of its leases at once, and `Close` ended them all at once. Each was then released by a call of its own. A shard is unled from its release to the next grant,
so the last of a wave waited for all the rest. With 2 million shards on 600 nodes that was about 7 s, for work that nobody needed in a hurry.

## The least that it can cost

One handover is a release, a canvass and an accept: three trips, two of them through the log. That is 10 to 40 ms, however many shards there are. Anything more is a queue, and by Little's law it is
the number of open handovers divided by the rate at which they end. A shard that has not been asked for loses nothing by waiting. So the queue belongs at the holders, and the only cost is in the rate:
a call costs as much as ten shards in it, and with few handovers open each call has few.

## What was built

- **Releases share calls.** Two releases may have calls of their own, so a lone one is sent as before. The rest gather, and go as one `ReleaseMany`, which is one command. Each keeps its own Op,
  so callers and the lab's record see no difference. The leader blanks the leases that are not the caller's, because a proposed release holds up the lease's renewals.
- **The leader paces its requests to yield.** It keeps as many handovers open as it filled vacancies in the last 200 ms, and at least 2,048. A request that is repeated opens none, so a holder that
  will not yield slows the others only once. None is opened while nodes have been queueing for their notices for 50 ms, so a failover goes first.
- **`Close` asks to be drained.** A node with over 256 leases withdraws, calls `Leave`, and ends each lease when it is asked for. `Leave` is not logged, and is repeated, so an election costs it nothing.

## Figures

All came from a shared machine, one run each. The lab called most of these runs void, because its nodes were short of CPU and sent requests late.

The lab counts a node as down from its SIGTERM. So for a stop, its *unled* is the time that the whole wave takes, even though each shard is still led until its turn. *Unheld* is from a release to the next grant.

With 600 nodes and 600,000 shards on eight cores, 60 nodes were drained and then 60 others stopped. Releases shared calls in every row.

| pacing | drain: took | unled | longest renewal | stop: unled | unheld |
|---|--:|--:|--:|--:|--:|
| none | 2.5 s | 2.34 s | 1,346 ms | 1.51 s | 1.14 s |
| 100 ms, at least 2,048 | 3.0 s | 0.26 s | 124 ms | 3.14 s | 0.40 s |
| 200 ms, at least 4,096 | 2.5 s | 0.61 s | 197 ms | 2.33 s | 0.64 s |
| as it stands: 200 ms, at least 2,048 | 2.0 s | 0.42 s | 91 ms | 0.89 s | 0.56 s |

The last row is of a later build, in which granting was cheaper, the limit rises as soon as more are filled, and a stopping node of the lab leaves its releases to `Close`. Those were not measured apart,
and no unpaced run was made beside it.

Before either change, 150 nodes with 500,000 shards gave 1.8 to 2.0 s unled in a drain of a tenth, and 1.1 s in a stop. With both, at 100 ms, they gave 0.57 s and 1.6 s. So sharing calls is not shown to gain
anything by itself at this size: the lab's nodes set the rate, and the gain in a drain is the pacing's.

At the full 2 million shards on 600 nodes, with three servers, sixteen cores, a quarter of the writes and at least 4,096 open, 60 nodes were drained in 2.5 s and no shard was unled for over 0.35 s.
Then 30 were stopped, with 110,000 leases: 1.45 s by the lab's count, and 0.58 s unheld.

**On like builds, pacing made a stop slower by the lab's count, by about half.** It is kept because a database that is closing goes on serving each shard until its lease ends. One that has already stopped serving should release
its leases itself before it calls `Close`, and those releases share calls. Nodes with few leases are not paced: in a fleet of 20,000 each handover takes four calls of its own, which allows about 12,000 a second, and a zone would need a minute to close.

`workloads/handovers.yaml` ran with 4,000 nodes, 400,000 shards and a tenth of the writes, on eight cores. At 5,000 handovers a second the longest renewal took 79 ms, and the longest unled was 0.14 s. That run was valid, and needed no change.

`BenchmarkWave` is a model of 600 nodes and 2 million shards, whose leader takes 50 µs for a call. Its nodes answer every notice by a call, where real ones gather, so it overstates what pacing costs.

| a third of the nodes is drained | took | unled |
|---|--:|--:|
| no pacing | 6.2 s | 5.0 s |
| 100 ms | 42 s | 0.21 s |
| 200 ms | 23 s | 0.25 s |
| 200 ms, asking again only when three quarters have ended (not committed) | 28 s | 0.20 s |

## Wrong guesses

- I expected that asking in bursts would fill the calls. It did not: the answers to one burst arrive over some milliseconds, and each is acted on at once.
- Every event of the first runs had a shard unled for 0.4 s more than the rest, which looked like a lost notice. It fitted the workload's own handovers: a holder gave up a shard whose other replicas were drained, and then declined it.
  `dense-waves.yaml` has none for that reason.
- At least 4,096 open was too many for a sparse fleet. `workloads/fleet/drain.yaml` had 0.86 s unled: the queue took 0.35 s, and a node that was drained just after it had been invited kept the invitation for 0.4 s.
  The least is now 2,048, and such an invitation passes on at once. Together they gave 0.32 s, in a valid run with a quarter of the writes.
- I took it that the simulator's record would see no difference either. It leaves out an Op that has no copies, and a shared release has none until its call ends. So a run that ended with such a call open
  was judged to have two holders, though the node had stopped acting seconds before. The record now has the releases of an open call.
