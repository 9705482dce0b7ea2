# Renewals have their own way

**The problem.** Nine known issues said that a renewal waited behind bulk. And in one failover of the large fleet 1,207 healthy leases lapsed, with the leader's loop 99% busy.
A renewal passes a node's lock, its session, a relay's lane and the leader's inbox. Only the lane was its own.

All real-time figures here are from four cores of a machine whose load was 50 to 130, so they show only large differences.

## The session

| option | connections at a server: of five; of the three that are left | why not |
|---|---|---|
| As it was: two sessions for each of 20,000 nodes | 8,000; 13,300 | Reads were sent again by the other session, and filled both. |
| A second connection beside each | 16,000; 26,700 | A process may open 20,000 files. Heartbeats and small calls would no longer share packets. Not built. |
| Renewals always by one home, and all else by the other | the same as before | One home is the leader for two nodes in five, and the packets are as above. Not built. |
| Frames of 16 KiB with priorities, in one stream | the same | It needs a new protocol, and the kernel's buffers still hold the bulk. Not built. |
| A second connection to the same server, for nodes with large values | one more for each such node | It costs a handshake first. A caller that is in debt at a server is read there on no connection. Not built. |
| **Bulk keeps its session, and renewals move to the idle one** | the same, and one more while a node's bulk is stuck | Chosen. |

Over 256 KiB of open reads or writes is bulk, and so is a message that takes 35 to 50 ms to arrive. Grants stay with the renewals: a node has one accept, one bid and one stand open, each of at most 4,096 shards.
With a session to itself, bulk may have 4 MiB open each way. That one window replaced a window for writes, another for reads, a backlog of reads and their slow start.

These are the reads of 1 MiB that a node's own narrow link served in 10 s, in the holder's simulated time. No lease lapses in any cell but the first.

| Mbit/s, and readers | before | moving at once, and sending again | hanging up, with a doubling patience | hanging up once in 10 s |
|---|--:|--:|--:|--:|
| 2, 3 | the lease lapsed | it lapsed too | kept | kept |
| 10, 3 | 5 | | 2 | 4 |
| 20, 3 | 23 | 2 | 22 | 23 |
| 20, 32 | 4 | | 13 | 4 |
| 50, 32 | 28 | | 57 | 37 |
| 100, 32 | 107 | | | 108 |
| 20, 8, where only the follower's link is narrow | 2,409 | | | 9,401 |

The doubling patience served most, by luck: each hang-up threw away answers that were already too late. But a value that needed longer than its cap never arrived.

**What we got wrong.** A hang-up could follow a message to the same session within one flush, which crashed the client. No simulator met that; a starved fleet did at once.

**What is left.** A node that can reach only one server shares that session, and then has only one large value open at a time. If a laden session's server dies, its calls wait 600 ms and a dial, and not 100 ms.

## The node's lock

A Go mutex is handed on in order of arrival, and goroutines run in the order in which they become ready. So callers now line up outside the lock, and the timer and the sessions go past them.
Each reading of a position starts the next, and ends without waiting for its answer to be taken.

One node stood for 50,000 shards with a `max_lag` and a ttl of 3 s. It shared two cores with eight busy loops, and its readings took up to 50 ms. Each run lasted 20 s.

| | runs with a lapse | the slowest heartbeat, s | runs in which all were led |
|---|--:|---|--:|
| before | 2 of 2 | 3.2, 4.0 | 0 |
| the second lock alone | 1 of 4 | 1.7, 1.9, 2.2, 3.0 | 4 |
| and readings in a chain | 0 of 2 | 1.9, 2.3 | 1 |
| and no wait after a reading | 0 of 3 | 0.8, 1.3, 1.9 | 3 |

## The leader's loop

We logged the long turns of a failover of 300,000 shards. They took 50 to 100 ms, and were meant to take two. A turn took 640 of weight and counted grants at a quarter, but a bid cost 40 µs for each of its weight.
It took at most 540 renewals, plus one for each shard that the last turn had changed, and bids change none. At 20,000 heartbeats a second, turns of 27 ms leave a queue that grows, and a relayed call is dropped unread after a second.
That would explain the 1,207 leases. We did not run the large fleet, so it is inferred.

| option | squeezes that lost leases |
|---|---|
| As it was | 0 of seeds 1 to 100; 2 of seeds 101 to 300 |
| Every turn takes all renewals, and the rest by the clock | 5 of 100. Long turns deposed starved leaders. |
| All three classes by the clock, 16 to 1 to 1 | 11 of 200 |
| The same, and a class repays what it overdraws | 6 of the 12 seeds that had failed so far |
| Renewals and metadata for 2 ms, and then all by their shares, with grants at their whole weight | 2 of 200. But see below. |
| **A turn's shares as they were, and then renewals alone until they have had 4 ms** | 0 of 60 |

**A slowdown of the failover is unexplained.** We killed a zone and the leader of 4,500 nodes and 450,000 shards, with everything on four cores that others also used. Before these changes the last grant came after 5.6, 5.7, 6.0 and 6.8 s.
With the fourth option it came after 5.9, 8.1 and over 17 s, so we guessed that grants were starved, and gave them back all that they had. It then came after 7.8, 10.8, 16.1 and over 17 s, and that last run was void and lost leases.
So the guess was wrong, or not all. The servers had less CPU in the slow runs, and the last four had other, later changes too. The time went between a node's accept and its grant. This needs a quiet machine.

## The other entries

- **A silent handshake** is probed by TCP's keep-alive after 2.5 s, which draws a reset from a machine that has restarted. That ends at a proxy.
- **Large requests by gRPC** go one at a time for each caller, once half of the callers' memory is in use.
- **etcd's door** keeps up to 4,096 leases alive for a connection that it leaves unread. Beyond the first 16, all connections share 4,096 keep-alives a second.
- **In plain text** a relay's room for large answers is divided by shard.
- **[large-write-on-thin-links](../bugs/large-write-on-thin-links.md) stays open.** No renewal waits there; it is about how leaders are judged.

## One of each limiter

Package `backpressure` has one `Fair` queue, one choice among classes, one `Pacer`, one `Backoff` and one shared `Buffer`. The inbox, the log's window, the routers' budget, rebalancing, the clients' dials and the reserve for intents use them. Some stayed apart:

| what | why |
|---|---|
| The turns of one caller's connections, in `callers/rota.go` | A quiet connection must pass a hundred busy ones. In a round robin those pay off their debts in the same round, and it would wait for them all. |
| A caller's bucket of time | It reads no clock and takes no lock while the caller is within its pace, which is once for each call. |
| The doublings in elections, the census, transfers and downloads | Each is one shift, with a cap that was fitted to its own bound. A common cap would change them all. |
