# What a heartbeat and a write cost the servers

**Renewals travel between servers in vectors, a relay counts towards the majority that confirms its calls, and the commonest messages are parsed in place.**
That more than halved a renewal's wait, and cut what a relayed heartbeat costs the leader by two thirds. It did much less for the servers' cores at a steady load,
and little for the peak of writes.

Every figure is from a shared Xeon VM of 32 cores, over loopback, with other work on its other cores and its disk. Each is one run unless two are given.
Three steady runs of one program took 1.54, 1.72 and 1.81 cores, so differences under 0.3 cores, and most in a p99, may be noise.

## The problem

On another machine the main job took 4.5 cores, or 3.9 with leases riding on heartbeats, and a renewal waited 5.5 ms. A skeleton that did the same input and output
took 1.9 and 1.05 cores, and 1.7 ms. With 20,000 nodes nearly every call is relayed, and in a lost zone's failover the leader's one loop must carry all of those beside 667,000 grants.

The least that a relayed heartbeat could cost the leader is to read about 80 bytes, find a node, store an instant and write 20 bytes: some 0.2 µs, and no object.
It cost 1.3 µs of the loop when saturated, and 12 objects. At a steady load each call cost about three times its saturated price, since every turn starts with cold caches.

## How it was measured

- **Steady:** `tenure-lab run --style riding --sample 100`, for 8 s with no fault. There are 3,000 nodes, 45,000 shards, 12,000 writes and 1,500 reads a second.
  Three servers and the fleet share eight cores.
- **Peak:** 400 sessions at the two followers each keep 32 calls open, 16 to a message, for 4 s. All share eight cores. The leader's costs are from its own metrics.
- `BenchmarkDecodeEnvelope` and `BenchmarkVector` are in the tree.

## Each change

| steady | cores | heartbeats' p50; p99, ms | reads' p50 |
|---|---|---|---|
| at the start | 2.08 | 5.7; 11.1 | 7.1 |
| the leader does not decode its own entries, or format a refusal for every call (while profiled) | 2.18 | 5.8; 11.5 | 7.7 |
| that, with 0.5 ms of timer slack; and with 2 ms | 1.96; 1.86 | 6.6; 17.0 and 6.1; 12.6 | 8.4; 7.7 |
| no slack, calls parsed in place, reads at followers, sessions spread | 2.05 | 6.2; 11.8 | 7.7 |
| **vectors and seconding**, and a batch every 2 ms in place of 3 to 5 | 1.94 | 3.4; 7.4 | 4.2 |
| and **no pause of 0.5 ms between intakes** | 1.88 | 2.8; 6.6 | 3.5 |
| that, with one writer for sessions in place of three | 1.82 | 2.8; 6.8 | 3.5 |
| that, with three, and **2 ms of timer slack** | 1.59 | 2.9; 6.5 | 3.8 |
| that, with no slack, and **a pass every 1.5 ms** in place of 3 | 2.08 | 1.9; 5.2 | 2.3 |
| **as chosen:** three writers, 1 ms of slack, a pass every 2 ms, and shared entries; three runs | 1.54, 1.72, 1.81 | 2.1 to 2.3; 8.6 to 9.6 | 2.5 to 2.7 |
| that, with writes gathered for 2 ms in place of 3.5 | 1.93 | 2.2; 8.4 | 2.7 |
| as chosen, with five servers, which cannot second | 2.81 | 3.6; 13.6 | 4.2 |

The shorter gathering took writes' p50 from 5.9 ms to 4.6, and their p99 from 18 to 14. It was left for the cores, and [taken later](../disks/flood-of-writes.md#the-tail-at-a-steady-load).

| peak | a second | leader's loop, µs | leader's CPU, µs | its bytes; objects |
|---|---|---|---|---|
| heartbeats, at the start | 698,000 | 1.34 | 2.65 | 1,044; 12.1 |
| heartbeats, in vectors | 839,000 | 0.75 | 0.95 | 148; 0.1 |
| writes, at the start | 259,000 | 3.28 | 9.42 | 4,693; 30.0 |
| parsed in place, and not decoded again | 265,000 | 3.10 | 8.20 | 3,700; 7.9 |
| and proposals in a queue, not a map, with one object for a command | 267,000 | 2.65 | 7.82 | 3,694; 5.9 |
| that again, at a quieter time and with others' changes | 307,000 | 2.29 | 6.96 | 3,724; 5.9 |
| and followers share an entry, which is encoded off the loop; the leader validates nothing twice | 319,000 | 1.92 | 6.52 | 2,952; 5.8 |

The peaks are those of the eight cores, and not of a server. Nearly a third of each server's CPU there is the store's flushes and compactions.
The vectors moved some work to the follower's loop, from 0.58 µs a heartbeat to 0.95, though the follower's whole cost fell from 2.15 to 1.96.

### Seconding

A ReadIndex round shows that a majority was still in the leader's term after a call was sent. A follower that relays a call names the term that it is in, after the call
has reached it. That is the same statement. With the leader it is a majority of three, so the round adds nothing but its wait and its wakings.

The relay also names its run, which must have the seat, as in any answer to a heartbeat. The exhaustive model needed no change: it has always had a renewal confirmed
at the instant of its sending, which is the earliest that this allows. Among five voters, and in most joint configurations, the round remains.

### Vectors

A relay encodes its renewals end to end, with their tickets in columns. The leader parses each into the same memory, calls the same `Office` code as for any renewal,
and encodes the answer into one vector with one stamp. It opens a call only for one that must wait or be refused, which then goes through a round like any other.
So no rule about leases is written twice. `BenchmarkVector` takes 0.6 µs a heartbeat, of which a quarter is parsing and a quarter encoding.

### Parsing in place

| `BenchmarkDecodeEnvelope` | generated code: µs; objects | in place |
|---|---|---|
| 64 heartbeats | 49; 392 | 40; 69 |
| 64 puts | 74; 584 | 53; 69 |
| 500 names in a bid, an accept, a stand and a notice | 68; 759 | 51; 24 |

Only the common fields are read by hand. Any other is handed to the generated code or the library, so a new field works before anybody has thought of this parser.
A test compares it with the library on damaged and repeated messages. Names point into the message, so the table copies any that it keeps.
The generator's own unsafe decoding was not tried. It would double the generated code, still make an object for each message and wrapper, and check no UTF-8.

### Timer slack

A server falls idle a thousand times a second, and after each waking the runtime's monitor naps for 20 µs at a time. That alone took 0.04 cores of each server, and takes 0.01 with slack.
The rest of the gain is probably a thief's nap before it steals a goroutine that has just been readied, which now lets the readying thread get to it first.
That can delay a goroutine by the slack, which is why it is 1 ms and not 2.

A failover did not show that delay. Five servers and 6,000 nodes shared eight cores, with 900,000 shards and a ttl of 3 s, and lost a third of the nodes and the leader.
In turn, the longest unled was 3.47 and 3.94 s with slack, and 4.29 and 3.48 s without.

### All together

This is the main job's load for 12 s with no fault and 100 MB, on three servers of four cores each, and four for the fleet. The later program also has reads at followers,
nodes that renew by a follower, and a new buffer in the store.

| | cores | the busiest server's | renewals' p50; p99, ms | writes' p99 |
|---|---|---|---|---|
| riding, at the start | 2.23, 2.57 | 0.88, 0.98 | 5.7; 12.2 and 5.3; 9.0 | 23.7, 14.1 |
| riding, before entries were shared (while profiled) | 2.07 | 0.76 | 2.4; 8.9 | 18.3 |
| riding, at the end | 1.86 | 0.64 | 2.3; 7.5 | 15.4 |
| by name, at the start | 3.27 | 1.78 | 7.1; 18.3 | 30.8 |
| by name, at the end | 3.09 | 1.15 | 4.6; 14.1 | 21.8 |

By name the fleet used four fifths of its cores, so some of that wait is probably the lab's.

## Wrong guesses

- **That fewer objects would be much quicker.** Six times fewer made decoding a fifth quicker, and the first parser was no quicker at all. The bytes are the same, and the
  collector and the caches go by those.
- **That the calls were the cost.** At a steady load most is the price of each envelope and turn: two reads, a write, three wakings and a cold flush. The leader takes
  thousands of small envelopes a second, on four lanes from each follower. So shorter passes gave back most of what the other changes had saved.
- **That opaque batches of writes were needed.** A write is now decoded once at each server, and the leader's loop spends more on finding its shard than on
  encoding it again. They were not built.

## What it costs elsewhere

With no pause between intakes a lone unary heartbeat takes 0.36 ms, against 0.70. But 64 unary callers share fewer turns. On two busy cores, shared by all
the servers and the callers, they made 8,200 and 5,800 heartbeats a second, against 9,100 and 9,000, and 3,700 and 4,400 puts, against 5,800 and 4,300.

## What is left

[The next entry](turns.md) took up most of these.

- One thread that polls sessions and links and takes the turns would save most of the wakings, which are about a seventh of the cores.
- The store's compactions and the shard's lookup bound the peak of writes. A batch could fetch its shards together, as a storm's accepts do.
- `reshaper.seat` runs in every flush, and is 6% of the loop of a leader of five at a steady load.
- Among five voters a round asks all four followers, where one beside the relay would do.
