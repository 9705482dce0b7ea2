# Three regions

## The problem

`three-regions.yaml` has five servers in three regions, with round trips of 66, 80 and 146 ms, and the leader's region loses power. Its first run, with 6,000 nodes, lost no lease and left shards
unled for 6.9 s. But 689 requests were given up, a write waited 3.5 s, and the longest renewal 2.2 s. All figures here are from single runs on a shared machine, or from the simulator.

The least that the loss can cost is set by the survivors, which are 146 ms apart. Noticing takes 135 ms. Gossip, a vote and a first commit take three and a half round trips, so a leader is in office after 0.66 s.
A far node's call takes 0.3 s, and one may be lost just before its end. So the longest wait cannot be much under 1.2 s, and some renewals take about 1 s.

## Causes

| cause | how it showed | change |
|---|---|---|
| Homes were chosen by hash alone. One node in ten had both in the lost region, waited 1.2 s before it dialed, and then paid three round trips for a session | the simulator had waits of 1.7 to 2.2 s, after elections of 0.46 or 0.66 s | the first home is among the nearest voters |
| A link was dialed when it had something to send. Two followers had no lanes for entries or relayed calls, and a dial is 440 ms | from election to office took 0.64 and 1.0 s on real servers. The limit is 0.5 s, so the new leader was accused, and refused the calls that waited for it. The simulator has no dials between servers | all lanes are open while the Control lane is |
| An answer that had waited for the election made its session look slower than one that had died with the leader, whose estimate was older | two seeds of twelve had a release that went to a dead server, and took 1.95 s | only an estimate from this term can beat a session |
| When one of a node's two servers was elected, its calls moved to the other for being a follower, though that had died | a stale write took 2.08 s on real servers with all the other changes, and 8 of 32 simulated runs had waits of 1.1 to 1.8 s | a server that the leader calls silent comes last |
| A read or write that was 1 s old was refused as if it had stood in a queue, and a read that had been sent again was given up at 1.5 s | a read ended unknown after exactly 1.5 s | the time before a leader won does not count as a queue, and such a read has 1.9 s |

## What each gained

| | longest wait, east lost | west lost |
|---|---|---|
| simulator, six seeds each, before | 1.74 to 2.16 s over both | |
| a near home, and the change to refusals | 1.23 to 1.98 s | 0.71 to 0.88 s |
| and only this term's estimates | 1.22 to 1.27 s | 0.71 to 0.88 s |

| real servers, 600 nodes and 6,000 shards on two cores | longest wait | renewals: median, p99, p99.9 | unled |
|---|---|---|---|
| before, with the loss at 8 s | 2.64 s | 207, 887, 1,660 ms | 6.2 s |
| a near home, open lanes and the change to refusals, with the loss at 18 s | 1.41 s | 151, 518, 972 ms | 5.8 s |
| all but the rule for silent servers, with 30,000 shards | 2.08 s | 173, 475, 922 ms | 6.0 s |
| all, with 30,000 shards | 1.62 s | 152, 446, 779 ms | 6.0 s |

The open lanes and the change to refusals were not measured by themselves.

## Options that were not built

- Labels for regions would need no search, but operators would have to set them on every node and keep them true.
- A shorter wait before dialing would have the whole fleet dial in every election.
- Dialing every voter at the start would find the nearest at once, and more than double a restart's handshakes. Counting an untried voter as near costs nothing where the first home is near.

## What is left

At full size `three-regions.yaml` [failed its one whole run since these changes](../runs/full-size-runs.md), with 9.7 s unled and nine requests given up.

`region-paused.yaml` freezes both servers of the leader's region while its nodes run on. It passed one run, with a longest wait of 1.63 s, and failed the next: the election took 1 s instead of 0.5,
and a far node's read was given up at 1.9 s. Why that election was slow is not known. In the simulator, nodes with both homes in the frozen region wait up to 1.65 s, because they must dial.
A second home that is never in the first one's region should cure that. But a node learns distances only by dialing, so in a single region it would try every server for nothing.

Three more runs, with servers of one core on a shared machine, passed with 1.96, 1.77 and 1.77 s. We traced the two slowest calls. Their nodes had both homes frozen, and began to dial only after 1.2 s,
when the second had been silent for its time too. The thaw came before the handshake ended, and the thawed follower took up to 0.5 s more to answer.

A node needs up to half a minute to find its nearest server, and does not remember it across a restart. A node with no server in its own region may still have both homes in one region.
A node so busy that it sees 30 ms on a local connection may try a third server for nothing.
