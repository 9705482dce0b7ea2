# Who takes the loop's turns

**While the loop has time to spare, the goroutine that brings news takes the turn itself, and writes what comes of it. A busy loop has a goroutine of its own, and makes no system call.**
Servers also send each other fewer envelopes. That shortened a renewal's wait, above all in the tail. It saved fewer cores than we had hoped.

Unless stated, a figure is one run of `workloads/bench/steady.yaml`, for 5 to 8 s, on 16 cores of a shared Xeon VM: four for each server, and four for the fleet. The other cores were very busy.
The store's unchanged code took from 0.080 to 0.120 cores at different times, so **differences under a fifth may be the machine's**. Waits are in ms.

## The problem

After [vectors and parsing in place](hot-path.md), 8,000 heartbeats a second and nothing else still took 1.1 to 1.2 cores. To read and answer one costs the kernel 15 µs, so the least would be about 0.15.
The rest was the price of each envelope and turn. A relayed heartbeat woke nine goroutines on its way: a reader, the loop and a writer at each of three steps.

| cores, by `perf`, with the kernel | by name | riding | heartbeats alone |
|---|---|---|---|
| writing to nodes (of which the kernel) | 0.71 (0.57) | 0.33 (0.25) | 0.14 (0.10) |
| reading from nodes (of which the kernel) | 0.49 (0.17) | 0.21 (0.07) | 0.11 |
| the loop | 0.76 | 0.48 | 0.27 |
| links between servers | 0.47 | 0.44 | 0.27 |
| the scheduler and the runtime's monitor | 0.35 | 0.33 | 0.28 |
| the log and the store | 0.34 | 0.30 | |
| all, with the rest | 3.26 | 2.20 | 1.12 |

The kernel's part for nodes, with the log and the store, is a floor of 1.1 cores by name and 0.6 riding. Over loopback a write also pays for delivering the packet.

## Each change

| cores; renewals' p50, p99 | by name | riding | heartbeats alone |
|---|---|---|---|
| at the start | 3.38; 3.8, 19.8 | 2.04; 2.4, 6.1 | 1.20; 1.8, 7.9 |
| **the baton**, and writes without a hand-off | 2.85; 3.2, 12.9 | 1.87; 2.3, 7.2 | 0.94; 2.9, 11.9 and 0.72; 2.2, 13.1 |
| and **the reader waits in the runtime's poller** | 2.58; 3.8, 20.0 | 1.81; 2.0, 5.1 | 0.91; 1.5, 4.1 |
| that, with no timer slack | 2.70; 3.5, 12.9 | 2.08; 2.1, 4.0 | 0.99; 1.4, 3.1 |
| slack, **fewer envelopes, overlapped misses and a second look**; also a cheaper client | 2.80; 2.5, 5.0 | 2.31; 2.0, 3.9 | 0.97; 1.6, 10.7 |
| that, with 0.2 ms of slack in place of 1 | 2.83; 2.3, 5.7 | 2.14; 1.9, 6.6 | |

The machine was at its slowest for the last two rows. Their three changes were not timed apart.

### The baton

Whoever holds a `mailbox.Baton` may take a turn. A goroutine that cannot have it leaves its news, and the holder looks once more. A reader takes a turn only if it has read all that had come, and a
worker only if its queue is empty. Once turns have had half of a tick, every turn is left to one goroutine and every write to others, as before. So a failover, in which the loop is the bottleneck, should give it nothing more to do. That was not timed by itself.

A turn writes an envelope of up to 64 KB itself, unless something is ahead of it. An *outlet* under the link's TLS keeps what the kernel will not take, so that write never waits. A turn also writes up to 24 replies.
Pulses have goroutines of their own at both ends. An echo can now wait for one turn of a loop that was not busy.

The other way is one thread with its own epoll set, for sessions and links alike. It was not built. It would also save a second read of each envelope, and some of the 0.25 cores that the scheduler still takes.
But it needs a second way to read links for when the loop is busy, since a failover's megabytes must be parsed on other cores.

### A process that was deaf for 10 ms

The baton alone made the tail worse. An idle session reader waited in `epoll_wait`, on the thread that had been polling the network for the whole process. The runtime finds another only when a goroutine is readied,
or when its monitor notices, after up to 10 ms. Hand-offs had hidden that, most of the time. The reader now waits in the runtime's poller, for a second epoll set that rings once.

### Fewer envelopes

Riding, the three servers sent each other 7,700 envelopes a second.

- 2,400 were heartbeats and their answers. Nodes probe their spare sessions, 670 calls a second came straight to the leader, and nearly each began a ReadIndex round. A batch of nothing but probes now waits for the tick, so there are 200 rounds at most.
- 1,100 were on the lane for grants, nearly all followers' questions about reads, and the answers. Those now travel with the renewals.

Followers learn of commits from those rounds too. A read's median went from 2.5–2.7 ms to 2.7–3.0.

### Cache misses, and a second look

Each of 4,000 connections is cold when its message comes. So a pass finds all its connections and accounts before it reads any, and the leader parses 16 renewals and fetches their nodes and leases together.
A crowded pass ends with one more poll, since what came during it would wait for a whole period. A heartbeat's one token is parsed by hand, where it had gone to the library's reflection.

## Unary calls and JSON

After a crowded round or entry the leader gathers calls for 2 or 3.5 ms. Callers that each wait for an answer then have nothing more to send, and nothing woke the loop until its next tick. So 64 of them made
little more than 64 calls in 5 ms. The gathering now ends once as many have come back as were served. gRPC also keeps 128 goroutines, whose stacks have grown.

A first rule counted every unary call, and not only those that came after the last answers. A steady crowd then made an entry every millisecond, and an older test caught that.

## On a quiet machine

The results were from 32 EPYC cores: 2.35 cores riding, and 3.5 to 3.8 by name. Earlier runs of 20 s there, which also lost the leader, took 2.8 and 4.0 to 4.9.
In one profile by name, which the host disturbed, **the kernel's sends to nodes were 1.7 of 4.9 cores**, and 1.1 of that was loopback delivering the packets and waking the fleet. Only fewer messages would save that.

A further writer is now woken only for each 40 replies, where every batch used to wake all three. On the Xeon, shares of 16, 40 and 200 could not be told apart: 2.19, 2.44 and 2.14 cores by name, each with a median of 2.3.
On the EPYC 200 saved nothing, and its median was 3.0 against 2.7. So that change has no gain to show.

`GOMAXPROCS=1` bounds what one thread could save. Riding on the Xeon it took 1.51 cores against 1.89, with a p99 of 12.7 against 9.0. By name on the EPYC, 2 saved nothing, and made the p99 31.

## Wrong guesses, and what was not built

- **That hand-offs were most of the fixed cost.** The scheduler went only from 0.29 cores to 0.22–0.26. A turn's caches are as cold as they were, since the core has slept meanwhile.
- **That timer slack would no longer be needed.** Without it the servers took 0.1 to 0.3 cores more.
- **That a relay should pass renewals on without decoding them.** It must parse them to check the caller's rights, and to encode them again takes 0.016 cores.
- **That a flush should do only what is due.** `reshaper.seat` takes 0.006 cores among three voters, and `Life.KeepRun` 0.007.
- **Rounds that ask only as many voters as are needed** were not built. Those who are left out would hear later of commits, and a round would wait for the slowest of a fixed pair, just when a zone is lost.

## An old fault that this drew

Any change to the core redraws the simulator's seeds. `TestCallsWaitForLittleButTheElectionWhenTheLeadersRegionIsLost` then failed on one of its 16, and on 8 of 100 without the change. When a node's follower is elected, the node turns to its
other session, which may have died with the old leader. One cause of the wait was that the election's length counted as the live session's usual delay, which put off the hedge. That is mended.
Five seeds of 100 still had a call wait for over the test's 1 s; the one that we traced took 1.4 s.

Later six of 100 did, and we traced two. The new leader was elected in a third of a second, but its view named the dead as silent only after half a second. In between, nodes sent their writes to a dead follower.
A leader now names at once those that it was elected without (`TestANewLeaderNamesTheDeadFromItsFirstView`). All 100 seeds then passed, for each of the two regions.
