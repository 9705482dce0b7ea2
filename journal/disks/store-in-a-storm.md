# The store in a storm

All figures are from two cores of a VM that much other work shared, with a load of 20 to 100 on 32 cores. Most are single runs, and the same binary varied by a third.

## The problem

When a zone of the largest fleet is lost, every server stores 667,000 expiries and then 667,000 grants within 2 s, scattered over 2 million records, beside 20,000 writes a second.
Writes are answered, and reads are served, only once the store has got past them. `BenchmarkStorm` does just that. A change cost 4.9 µs of CPU, and writes were up to 720 ms late.

The buffer of 4 MB was a Go map, with two objects for each change. It held 40 ms of a storm, so every vacancy reached Pebble, and each change was a search of a skip list.

## The floor

| for each change, reasoned | ns |
|---|---|
| encode 90 bytes, hash the key, and one miss of the cache that overlaps with others | 150 |
| for the half that survive: sort, and copy into a batch | 75 |
| for that half: Pebble writes a table, at about 500 ns a key | 250 |
| in all, before any compaction | about 500 |

## The options

- **Hold back the shards' records, and let writes pass them.** What Pebble flushes would then be the state after no update, and a crash could not replay from it. Not built.
- **Store a storm's changes as one blob, and fold them in later.** It costs only a copy at the time, but it is a new format, and every list would have to fold first. Not built.
- **A buffer that holds the whole storm.** Chosen.

Changes lie end to end in pooled chunks, under a hash table with no pointers whose slots are fetched 32 at a time. A radix sort orders the survivors.
Pebble flushes a batch of over half a memory table as it is, so the skip list is never used. The buffer takes 128 MB, and a long value counts thrice, since memory saves less work there.

## The numbers

"Meanwhile" is the process's CPU during the 2 s. "In all" goes on until Pebble has flushed and compacted.

| `BenchmarkStorm` | meanwhile, µs | in all, µs | latest write, ms | garbage, bytes |
|---|---|---|---|---|
| before | 3.4 | 4.9 | 720 | 404 |
| the new buffer | 0.42 | 2.0 | 11 | 212 |
| on huge pages, as a server now is | 0.29 | 1.5 | 11 | 213 |
| with the encoding of records, which moved here from the loop | 0.48 | 1.7 | 8 | 207 |
| with their names fetched together | 0.40, 0.40 | 1.6, 1.4 | 12, 10 | 207 |

A third of the 1.5 µs is one compaction that follows the flush. The aim was 1 µs in all, and is missed. The garbage is now a few large blocks with no pointers: the batch, the index and the sort's room.

| `BenchmarkWrites`: 256 bytes, Zipf | µs in all | writes a second |
|---|---|---|
| before | 7.1 | 274,000 |
| the new buffer | 4.5 | 353,000 |
| on huge pages, at quieter times | 2.9, 2.4 | 740,000, 892,000 |

The floor for a write is 0.6 µs. Nearly half of what is left is Pebble's flushes and compactions.

## What it costs

| `BenchmarkState`: 1.5 GB, 60,000 writes a second | cores | peak memory, MiB | longest update, ms | the same while loading |
|---|---|---|---|---|
| before | 0.31 | 328 | 1.3 | 205 |
| **the new buffer** | 0.29 | 702 | 4.3 | 270 |
| compacting at 8 overlapping flushes, not 2 | 0.27 | 693 | 5.2 | 385 |
| that, with a base level of 16 MB | 0.30 | 695 | 14 | 397 |

The peak is that of the load, with Go's own pacing of the collector. Servers in the lab peaked at 630 to 670 MB under 45,000 writes a second. The guess was that later compactions would save much. They were within the noise, so Pebble's settings stayed, [until a storm was measured with them](flood-of-writes.md#the-peak).

## Scans

A scan needs Pebble to have the buffer's changes, so it empties the buffer. That undid half of the gain as soon as new holders listed their metadata, which is the natural thing for them to do.
So the buffer has a Bloom filter of the shards whose metadata it has changed, and a list of any other leaves it alone.

| the storm, with a list each millisecond | meanwhile, µs | in all, µs | latest write, ms |
|---|---|---|---|
| each empties the buffer | 2.5, 2.4 | 3.4, 3.4 | 78, 74 |
| a filter with one bit for a shard | 1.7 | 2.4 | 26 |
| **three bits** | 1.0, 1.2 | 2.1, 2.1 | 18, 28 |

Emptying a full buffer takes 0.3 s or more, and a leader whose read takes 0.5 s gives way. So a list that finds over 200,000 keys ahead of it starts them on their way, and is refused with a hint.

## The Raft log

A flat file in place of Pebble gave 15% more writes at the peak, in a prototype that could not recover. It was left: it needs a new format, and every proof about damage again.
