# Fewer wakings, and fewer packets

**A server's cost is mostly how often its threads wake, and not what they then do.** In a profile of the steady load the core's own code had under a fifth.
The rest was the scheduler, the runtime's monitor, syncs and sends. So each change here removes occasions to wake.

Figures marked *crowded* are from four cores of a VM whose load was 100 to 400, where everything cost about twice as much as on a quiet one. Trust their counts above their cores.
**They are all of builds with cgo, which have no timer slack.** That makes each waking dearer, and so the gains larger than in a release.
[The manual](../runs/one-machine.md#beside-f716d47a-and-etcd) has the runs in turn with the last release. None is from a quiet machine.

## An idle server

Each row adds to the one before. It is one crowded run of three servers, for 4 s.

| each server | cores | wakings a second | packets sent a second |
|---|---|---|---|
| before | 0.21 | 2,960 | 730 |
| sockets are read and written without telling the scheduler | 0.20 | 2,550 | 690 |
| echoes ride on the pulses, and one goroutine writes every pulse | 0.13 | 1,100 | 440 |
| a loop with no work is ticked every 20 ms, and its disk's chores go by its ticks | 0.07 | 620 | 360 |

- An echo was a request and an answer, on a timer of its own for each link. A pulse now carries its sender's clock, and returns the other's plus the time that it was held, as in NTP. Servers of different versions have no echoes from each other.
- A loop *dozes* after 100 ms with no call, entry or note, if it is in touch with a leader. Its ticks then fall with the pulses, and a leader's heartbeats are 60 ms apart. A call wakes it at once.
  The host was always allowed to drop ticks, so the core has no new mode. The simulator's host does not doze.
- By reckoning, two fifths of what is left is the pulses. A silence of 100 ms cannot be judged with fewer.

## The steady load

This is a quarter of `steady.yaml`, riding, with packets of 1,500 bytes. Each figure is one crowded run.

| | cores | nodes' bare acknowledgements a second | packets between servers |
|---|---|---|---|
| with the changes above | 1.98, 2.08, 1.99, 1.98 | 5,800 | 11,900 |
| nodes delay their acknowledgements | 2.06, 2.05, 2.01 | 4,700; 4,800 | 11,000; 12,300 |
| links do too (**removed**) | 1.99, 2.11, 2.05, 1.94 | 4,800; 4,600 | 12,300; 13,500 |
| a crowd's writes gather for 5 ms, not 2 | 1.57, 1.72, 1.73, 1.93 | 4,800 | 10,800 |

After a quiet spell Linux acknowledges at once. With `TCP_QUICKACK` turned off after each write it waits 40 ms, and a fifth of those acknowledgements then leave with the node's next call.
No option lets it wait longer, so a node that only sends heartbeats still costs three packets for each.

A gathering ends once as many writes have come as were last answered. That rule was for unary callers, and is now for all, so nodes that wait for their answers do not wait for the longer gathering.

In four more pairs of runs on eight cores, 2 ms took 2.8 to 3.0 cores, and 5 ms took 2.1 to 2.2. Writes' p99 was 16 to 34 ms against 22 to 56.
[An earlier trial](../disks/flood-of-writes.md#the-tail-at-a-steady-load) on quiet cores found little between 2 ms and 3.5, so this choice should be timed there.

**Not built.** A heartbeat that leaves early with a write would save about a tenth of the packets, by reckoning, but makes the next gap longer. UDP would save a third, and needs its own encryption.

## A lost zone's slow renewals

With positions and quorums, the renewals' median over `lost-zone.yaml` was 15 to 18 ms, against 6 to 7 without. **It is the servers', and it is the reading of every quorum after the zone returns,** which by its pace takes up the second half of the run. That was shown at a tenth of the size.
These crowded runs had 999 nodes and 200,000 shards.

| the renewals' median, ms | before the loss | in the 4 s after the return |
|---|---|---|
| no positions | 3 to 6 | 4 to 5 |
| quorums | 2 to 3 | 20 to 29 |
| and questions that are paced by their answers | 3 to 4 | 10 to 24 |
| and half as many begun in a tick | 2 to 4 | 9 to 11 |

The last was not kept. Until a shard has been read it cannot count on the member that has restarted, so a slower reading buys renewals 10 ms with a longer time in which a failover could stop.

## etcd's API

| change | what it gained by itself, crowded |
|---|---|
| The followers are told at once of a commit that follows a lull, or is of this API | a put reached a follower's watcher in 3.0 ms, not 14.8 |
| ReadIndex rounds gather only after a crowd of sessions, and not of calls | 100 keep-alives on a stream took 4.6 ms, not 10.1 |
| 256 of a stream's keep-alives wait together, not 64 | then 3.5 to 4.6 ms |
| The keys' tree counts what is under each node, so a page visits only its own keys | the first 10 of 100,000 took 0.6 ms of CPU, not 23 |
| The door passes an answer on to gRPC undecoded | a range of 1,000 took 2.3 ms of CPU, not 5.7 to 8.0, and a get of 100 KB 0.8, not 1.2 to 2.5 |
| The markup rises with the number of nodes, up to 2,000. A byte of an answer is charged once, not six times, and a get pays half of a request | These lift the budget's limit, which four cores could not reach. |

To tell of a commit costs a lone put one more message to and from each follower. At first every commit but a crowd's was told, which at 1,000 writes a second took 2.5 to 2.6 cores against 2.4.

A range within a write still visits every key, since its work decides its outcome at every server. The other trees stay on the old library, which is Pebble's too.
Twice etcd's small calls is still out of reach: the profile of a get is flat, and two fifths of it is gRPC's own.

## Wrong guesses

- **That quiet system calls would save a fifth of an idle server,** which is what the monitor took. By themselves they saved nothing, since every one of Go's timers wakes it too.
- **That a light load had become a sixth dearer.** Our builds had cgo, and the release had not. Without it the same code took 1.9 cores, not 2.4, and woke 20,000 times a second, not 33,000.
- **That the links' acknowledgements could be delayed like the nodes'.** They were 27% of the links' packets either way.
- **That the slow renewals were the lab's, or the count of risks at each tick.** The lab's profile was the same with and without positions, and the count took 2% of the servers' CPU.

The peak of writes was not worked on. It is still [bound by writing each three times](../disks/flood-of-writes.md#what-bounds-it-now).
