# Forgetting nodes and retiring shards

Nothing was ever deleted. After 64 dead candidates a shard could not be led, a shard that had been dropped alerted for ever, and at 131,072 names nobody could register. One node could also stand for the whole table.

## What may be forgotten

| option | |
|---|---|
| Forget at once, and end the node's leases | Two holders, if it was only cut off. It is now a planted bug, which the simulator finds at its first seed |
| Forget at once, and let the leases run out with no node | Every deadline is counted from a node. That is a second kind of lease, in the files on which safety rests |
| **Forget only a node that has no lease** | Chosen. The command waits for a ttl, and no line about deadlines changes |

The same goes for a shard. No tombstone is needed for either, because tokens and incarnations are revisions.

A node must also have been given up by the log. To forget a live one would be safe, but it would come back without its drain, which is the opposite of what `drain` and then `forget` mean.

## When

A day by default, counted by every server from when it applied the suspicion, as the deadlines are. A count that began at each election might never end. Logging a time of day would outlast restarts too, but would
make a wall clock matter.

A day is no help to a table that fills in an hour. So at three quarters of a limit the dead go at once, and a shard with 64 candidates makes room by forgetting one. My first thought was to drop only that candidacy. But if
the node was merely cut off, nothing would tell it, and it would believe for ever that it stood. Being forgotten is something that it is told.

## Coming back

A process that is told `STALE_INCARNATION` must stop, or two with one name would take it from each other for ever. So the refusal now says `forgotten`, and the registration that follows is conditional. It carries the process's first
request id, so that a late copy of either request is recognized. Giving the node its old incarnation back would have spared the client all of that, but its request ids would then be honoured again with their receipts gone.

## Deleting metadata

The loop only notes that a shard was retired. The store deletes its keys, in the log's order among the writes. `BenchmarkRetire` deletes Harrowgate's 120,000 shards of 65 keys, 256 shards to an update (one run each, on three cores):

| the store | µs a shard |
|---|---|
| a range tombstone for each shard | 84, and 43 with a quarter as many |
| key by key | 32, and in proportion to the keys |
| tombstones, with one iterator for an update | 76 |
| **and a flush after 4,096 of them** | 18 |

Pebble sorts all of a memory table's range tombstones again after each new one, so the first row is quadratic. Shards of up to 32 keys are deleted key by key.

I believed that this was done once the loop was spared. `tenure-lab turnover` then showed three faults, none of which touched a renewal.

1. **Reads waited for 4.4 s.** Retires are small and commit at once, so 30,000 shards' worth gathered in the store, in front of every read. I had counted them towards the 32 MB that may wait there, which bounds
   memory and not time. The leader now admits a thousand shards at a time, until they are stored. With that and the cheaper deletion, the longest read was 122 ms.
2. **106 MB stayed on disk.** Pebble compacts as flushes gather, and reckons what a tombstone frees without the values that are in files of their own. A store that has been quiet for 10 s now compacts the span that was deleted.
3. **A list deposed the leader.** Just after 2 GB had gone, one page passed over 120,000 tombstones in 3 s, and a store that ends no read for half a second is taken to have stalled. A page is bounded in what it
   returns, but Pebble cannot bound what it skips. So lists have workers of their own, and do not count towards a stall.

## Memory

Ids of nodes are used again. Shards take the lowest free id, and empty blocks of shards and of vacancies are dropped; the second of those was 22 MB after 2.7 million shards. Go's maps do not shrink, and
those of nodes, tokens, routes and receipts keep about 20 MB between them on a leader.

One run ended with 135 MB on each server that Go knew nothing of, and I blamed huge pages. I had built it with cgo, so that Pebble's cache was in C's heap. That run is not among those below.

## What it shows

At `91098c9`:

| | nodes | shards | heap, MB | resident, MB | state on disk, MB | log, MB | list nodes, ms | list shards, ms |
|---|---|---|---|---|---|---|---|---|
| a new cluster | 8 | 8 | 11 | 14 | 0.0 | 0 | 3.7 | 1.6 |
| the first wave has come | 98,201 | 883,728 | 788 | 1,401 | 111 | 150 | 382 | 3,365 |
| and has just gone | 8 | 8 | 270 | 1,609 | 17 | 198 | 19 | 46 |
| the tenth has come | 98,199 | 883,728 | 762 | 1,317 | 118 | 433 | 358 | 3,364 |
| and has just gone | 8 | 8 | 241 | 1,561 | 20 | 433 | 1.5 | 33 |
| at rest, 21 s after the last retire | 8 | 8 | 273 | 418 | 0.1 | 468 | 1.2 | 0.9 |

That is one run with `--full 10000`, in which three servers and the load shared ten cores. A server's figure is that of the server with the most. No lease lapsed and the leader stayed; the longest renewal took 93 ms, and the longest read 106 ms.

Memory does not go back to that of a new cluster. It goes back to where it was after the first wave, by when the store's cache (128 MB), the feed for watchers and the log's tail are full. The log on disk likewise stays at its
fixed length. In another run, on three cores, 120,000 shards with 2.2 GB of metadata were retired in about 9 s. The longest renewal meanwhile took 104 ms and the longest read 163 ms, and the disk was back at 0.1 MB 23 s later.

A second run of a million names at that commit, on three cores, ended with a heap of 236 MB, 308 MB resident and 0.1 MB of state, with no election and no renewal over 209 ms.
An earlier one, before the three faults above were found and with no metadata filled, ended with a heap of 238 MB, 366 MB resident and 0.1 MB of state.

## What is left

- A list that is asked for in the seconds after gigabytes were deleted can take longer than 2 s, and is then refused and asked again.
- A quiet store frees a file of values only when all of it is garbage. The rest waits for the next writes.
- Of two processes with one name that were both cut off and forgotten, the first to return keeps the name, even if it is the older.
