# Planned moves

**A canvass after a handover names the final position, and a standby that is short of it answers again when it has got there. A drain is paced by each node's open handovers.**
A handover now takes little more than its quicker standby's lag. On dense nodes, and across an election, it is still over 250 ms at p99. Nothing here was run at full size.

## The problem

[A handover took 0.41 s](../runs/where-the-time-goes.md). The standbys lacked the last few writes at the first canvass, and were asked again only after two timers.
The lab's standbys lag evenly by up to 200 ms, so the quicker of two sets a floor of 59 ms at the median and 180 ms at p99.

## The steps of one move

| step | round trips | commits | |
|---|--:|--:|---|
| the last position | 1 | 1 | It must be logged before the release, or a new leader could choose a laggard. |
| the release | 1 | 1 | |
| the canvass | 1 | | The writes are already on their way, so these three overlap the lag. |
| the second bid | ½ | | It replaces two timers and a whole canvass. |
| the invitation and the accept | 1½ | 1 | |

We took none out. Together they are about 20 ms in the simulator, which is less than the lag's spread. Between regions they would matter:
the release could carry the last position, and the second bid could be an offer. Neither was built.

## Options

| option | why not |
|---|---|
| The leader asks again sooner. | Each round is six messages through the one loop, and a handover would take about four more. |
| The node holds its answer until it has caught up. | The leader could not tell a lagging replica from a silent one, and would have no offers to explain a wait or to name an heir. |
| **The node answers at once, and again when it has caught up.** | An application cannot announce progress, so the node reads it every 25 ms. That is a timer, but it costs the leader nothing. |

A node that does not know of goals never says that it is catching up, and is canvassed as before.

## What each change gained

By the simulator's clock, in ms, for 100 seeds each (`go test ./verify/sim/replicated -run AHandover -v -handovers 100`). Each row is mostly one change's.

| story | before: median, longest | after | the change |
|---|--:|--:|---|
| all is well | 422, 428 | 69, 218 | the goal |
| a standby dies | 1,135, 1,411 | 118, 424 | Once an offer is at the final position, a silent member is waited for through one notice at most. |
| a standby restarts | 965, 1,264 | 118, 421 | the same |
| the leader is stopped | 428, 579 | 218, 544 | the goal |

In the lab, with `--positions quorum`, on four cores of a machine whose load was 60 to 220. There were three servers, and one core for all nodes. Each figure is one run.

| workload | before: p99, longest | after |
|---|--:|--:|
| `handovers.yaml` with 400 nodes, 40,000 shards and 500 handovers a second | 492, 547 | 207, 267 and 218, 311 |
| the same at 200 a second, while the leader is stopped twice | 1,261, 1,463 | 549, 997 |
| the first two waves of `dense-waves.yaml` with 60 nodes and 100,000 shards; all void, since the nodes' core was full | 1,355, 1,687 | 294, 376 and 365, 481 |
| Redis under `tenure hold`, the longest of three moves as a client sees it | 120 | 120 |
| the same for PostgreSQL; we did not trace where that time goes | 890 | 870 |

An earlier run of all the dense waves gave 833 and 964 before, so the noise is large.
Nodes that know of no goals took 430 and 442 ms at the median under the new servers, as before. Their p99 was 758 in a void run and 587 in another, against 492 in the one run before.

**Dense nodes.** The goal alone gained nothing there: 1,596 ms at p99. Nor did counting a holder again once it had stopped (1,497), or aiming at 100 ms in place of 200 (1,304).
The wait was at the nodes. One that is short of CPU looks like one whose holders are finishing their work, so the leader went on asking, and a whole drain was open at once.
A limit for each node gave the figures above. With that limit and an aim of 200 ms, p99 was 806.

**Its cost.** In the placement tests' model, 50,000 leases on 40 nodes are drained in 1.8 s, against 1.3 before. If holders take 0.5 s to stop, it is 2.6 s against 3.2.
In the lab the drain took 2.0 to 2.5 s against 1.5. A zone of 667,000 in 20 s needs 33,000 a second, and the model's 28,000 falls short of that.

**Rebalancing** did not wait for a target that lacked the last writes. Its handovers took 17 ms at the median, which is too quick for a lagging standby, so we take it that most went back to the old holder.
It now waits for one rest, and they take 118 ms, and 248 at p99. Its default rate is no longer capped at 4,000 a second. No rate above 200 was measured.

**Probes** have a line of their own at the leader, which takes turns with that of vacancies, and their answers have their own call at the node. A reading that began before the handover is made again, where its old date used to cost a repeat.
These have tests, and no measurement. We did not reproduce the large fleet's 12 s, so its cause is a guess. A handover still waits for the window when the log is far behind.
