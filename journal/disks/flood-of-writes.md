# A flood of writes

**A store that is behind slows down in step with its flush, and no longer stands still until that ends.** The peak rose from 325,000 writes a second to 368,000,
which misses the target of 450,000. With the disk taken out it is 487,000.

"Quiet" figures are from a VM of 32 EPYC cores that ran nothing else, on a shared host. The rest are single runs on a Xeon VM whose cores and disk much other work shared.
All the servers of a run have one disk between them.

## A leader was deposed with no fault

That happened in several runs while the lab loaded 2 GB into five servers. We loaded them again, and logged each part of the wait by which a leader is judged.

| the leader's longest wait | ms |
|---|---|
| for a ReadIndex round | 24 |
| for its log | 739 |
| for a majority | 577 |
| for its store | 463 |

A slow log is excused, since the followers' are as slow. A store that finishes nothing for 500 ms is excused only if theirs happen to stand still at the same moment.
A flush of 37 MB took 0.3 to 3.2 s, and a buffer filled in 0.7. Pebble takes no batch until the flush has ended, and a full buffer took no update until Pebble had.
So the store stood still for the difference. That run deposed nobody, so this is the likely cause, and not a proven one.

- **Excuse a store that waits for a flush.** A hung disk would be excused too. Not built.
- **Pause for longer as the room runs out,** as Linux does with dirty pages. Room comes back in one lump, so by reckoning the rate falls below 2 MB a second within a flush of 3 s. Not built.
- **Let a full buffer take a byte for every four that Pebble writes.** Chosen. It needs no clock, and a disk that hangs still stops the store. The buffer may grow to twice its size.

The server gives the store four updates at a time, so that one wait is short. A list waits 250 ms at most for the buffer, and is then refused with a hint.
`TestAFloodSlowsTheStoreAndNeverStopsIt` has flushes of 4 s, and lets no update wait for 250 ms.
Loaded again, the leader's store stood still for 93 ms at most, beside flushes of up to 2.2 s. But that run was shorter of CPU, and wrote at half the rate.

## The peak

`go run ./verify/peak` starts three servers of four cores. It keeps 32 writes open from each of 400 nodes, 16 to a message, and reads some back. A skeleton with no store did 865,000 a second.

| quiet, in turn | writes a second | the leader's CPU for each, µs | its garbage, bytes | longest heartbeat, ms |
|---|---|---|---|---|
| before | 298,000; 345,000; 325,000 | 10.4; 8.7; 9.1 | 3,000 | 85; 50; 44 |
| **after** | 371,000; 368,000; 362,000 | 7.5; 7.5; 7.5 | 2,370 | 48; 43; 42 |
| after, but compacting at 2 flushes, as before | 382,000 | 7.5 | 2,410 | 36 |
| after, but at 16 | 381,000 | 6.9 | 2,350 | 54 |
| after, but with `GOGC=50`, which is about the old pace | 338,000 | 7.9 | 2,470 | 47 |
| after, with the data on tmpfs | 487,000 | 6.1 | 2,360 | 37 |

The later program also has other changes of the same hour.

| change | what it gained by itself |
|---|---|
| An entry is encoded into the same memory each time, lists are sized once, and puts and the buffer's sorted changes are fetched together | 470 bytes of garbage. The CPU went from 9.0 µs to 8.8, which is noise |
| Compacting at 8 flushes | `BenchmarkStorm` went from 1.7 µs a change to 1.2, and `BenchmarkWrites` from 562,000 a second to 749,000, for the same CPU in all. The servers' peak did not move. In a storm with lists, the latest write went from 11 ms to 38 |
| 256 MB of garbage between collections, not 128 | about 8% of the peak, for 140 MB. With `GOGC=200` the peak was 18% over the old pace, but the main job would pass its 750 MB |
| Tables and files of values are written in large pieces, not of 4 KB | their system calls took about half the time with pieces of 128 KB, and the whole did not move. Those made a slow flush jerky, so they are 64 KB |

### What bounds it now

Each write goes to the disk nearly three times: to the log's write-ahead file, to the log's table, and to the state. At 368,000 that is about 950 MB a second for three servers.
A flat log would save over a third of that, and needs a new format. The leader's loop takes 1.7 to 2.1 µs a write, which would stop it near 550,000.
That is mostly misses of the cache, spread evenly over taking a call, encoding it and applying it. Opaque batches were not built. Nor was a pool for decoded puts, which by the profile would save a follower 3%.

A heartbeat's median is 12 ms during the flood, of which about half is on the way from the relay to the leader. That is untraced. It is no shorter without timer slack.

## The tail at a steady load

This is the load of `main-job.yaml`, by name, for 12 s over 100 MB with no fault.

| quiet, in turn | writes' p99, ms | renewals' p99 | cores | memory, MB |
|---|---|---|---|---|
| before | 15.4; 12.9; 16.8 | 7.7; 7.1; 10.9 | 4.3; 4.1; 4.6 | 529 to 560 |
| after, with writes gathered for 3.5 ms | 11.9; 11.9; 12.6 | 6.5; 5.9; 6.5 | 4.0; 4.1; 4.1 | 661 to 681 |
| **for 2 ms** | 10.9 | 6.5 | 4.1 | 681 |
| for 1 ms | 11.9 | 7.7 | 4.7 | 684 |

## A lost zone

We sampled the leader twenty times a second while a third of 2 million shards failed over, on starved cores. No grant was seen to wait for the log's window. At most 11,800 of its 30,000 were in use,
counting expiries, since placement paces itself well below that. So `LogPace` stays. The store was at most 48 ms behind. One collection fell in the failover. It marked for 180 ms beside the loop, and took 1 ms of help from other goroutines.

While that run loaded its state, at the lowest priority on a crowded machine, the leader was deposed for silence. It was probably starved, which was not shown.

## Wrong guesses

- **That compactions bound the peak.** They are a fifth of the CPU, but the servers used under three of their four cores.
- **That the tail is mostly the collector.** Marking takes 10 ms, and came every 1.7 s. On the shared disk slow writes were spread over the whole run, as were syncs of over 4 ms.
