# Routers, and the lab, at the largest size

**5,010 routers now fill in 6 s, where they had sometimes taken minutes. The cause was in the lab's process and the client's timers, and not in the servers' budget.**
Each figure is of one run. *Full* is `large-fleet.yaml` with `--style riding --sample 100 --positions quorum --spread`, on 32 EPYC cores. The rest ran on nine cores of a machine that was overloaded, so trust only their ratios.

## Why routers never filled

We counted each router's dials, streams and errors, second by second, in a process of 2,500. A start costs about 4 ms of CPU: a connection to every server to learn the cluster's id, and then one for the watch.
So 2,500 starts are 10 s of work, and a dial has 1.2 s. Nearly all timed out behind each other and were made again, 2,000 to 5,000 a second, while hardly a router filled. The servers were waiting.

A process that had filled could fall into the same state. After a pause of 2.5 s Go ran every timer before it read any socket, so each router dropped its stream, probed, hung up and dialed every server.
That was again more than the process could do in time, and it had not recovered 18 s later, though broken handovers (below) also took CPU in those runs. On a host that withheld over a third of the CPU, a full run collapsed so, and lost millions of leases.

| tried, with 5,000 routers in two processes on three cores | filled in, s | after a pause |
|---|--:|---|
| as it was | 20.5, with 12 filled after 10 s | |
| a start waits until the runtime next polls the network | 20, 24 | collapses |
| starts and dials pass the lab's gate | 22, 36, 41 | collapses |
| the gate takes one start in a turn; **unread bytes are not silence** | 13 | one stream dropped at the pause, where over 4,000 were |
| **64 routers at a time await their first page; dials pass the gate** | 10.4 | all servers paused for 1 s: calm in 3 s |

The first three measure only whether the process is busy. While the servers are slow to answer it is not, so they let a thousand in, whose answers then come together. The limit of 64 counts what is unfinished.
Its price is that the servers see at most 64 new routers at once from each process. The wait counts as filling.

The rule about unread bytes is in the client, since a real router is paused too. Before it calls a server silent, it peeks at the socket.

## A storm through a server

`BenchmarkTheLastRouterHearsOfAStorm` gives a hub of four cores 1,670 routers. A third of two million shards fall vacant in 0.25 s, and are granted in the next 0.5 s. The encoder waited for memory:
a batch was sorted, but its names stayed in the order of arrival, and its holders were strings all over the heap.

| the last router is sent the last grant after, s | busy cores | quiet cores | quiet, while the server is behind with its calls |
|---|--:|--:|--:|
| before | 1.56 | 0.68 | 1.85 |
| names in sorted order, and holders side by side | 0.90 | | |
| and columns compressed from 4 KiB, not 1 | 0.64 | **0.30** | **0.86** |

The last change costs a fifth more bytes. While a server is behind, news costs twice as much of the budget, and **the aim of 0.5 s is missed**. We kept that rule, since leases come first.
We did not try to leave out a vacancy that a later batch has overtaken, which would save a third of the work of a watcher that is behind. The loop's part is still one append for each update.

In a full run whose grants took 2.7 s, routers knew of the last grant 0.14 s after it. Of single grants they knew after 0.42 s at the median, and 0.82 at worst.

## A slow pulse

An idle router's eight packets a second are four pulses and their acknowledgments. With `Cluster.SlowPulse` it has one pulse. It is off by default, because a router then notices a dead server after 1.35 s in place of 0.6,
and programs may rely on an `Age` of under a second. For the same reason the lab's routers ask for it only if the workload says so.

## The lab

| change | gain |
|---|---|
| routers work in [rounds](../proof/fleet-in-a-reshape.md), and a collection is begun with more threads, since none can be added during one | 1,500 idle routers take 0.26 cores, not 0.49. Their tables became arrays in the same step |
| a busy worker has up to four threads, by the cores that the fleet has then | not measured apart |
| nodes with one history share its record, and the pages of new records are mapped early | not measured apart |
| a node's later dials pass the gate | late requests in a full run's reshape fell from about 13,000 to 7,400, on a smaller state. A run is void from about 6,000 |
| only nodes that will be killed, and a thousand others, save their list of servers | saving was a fifth of the nodes' time around a reshape. **No full run has been made since** |

We first spread those saves over 1.5 s, and took that back, since nodes are promised a current file within a second.

At full size the lab takes 3.6 to 4.7 cores in calm, and 10 to 11 in a failover. A node's cost is flat, at about 90 µs for each request, of which a third is the kernel's.
A run takes 250 s: 103 to start, 100 timed, 18 for the final reads, and 24 to pack and judge. The start waits mostly for the servers, and we did not shorten it.

**Two changes of the product had broken the lab's handovers.** A vacancy after a final position is no longer called one, so the old holder did not decline, and won back 65% of the shards that it handed over.
That flattered `handover_p99_ms`. And with no positions, it declined the reading of its last position, so the shard waited for ever. A node now declines from the moment at which its release leaves.
