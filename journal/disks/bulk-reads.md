# Reading all of the state: a start, and a backup

All figures are from a VM that much other work shared, and the same binary varied by a third with that load.

## A start

A server with 1.2 million shards took 9 s to start, and every restart and replacement waits for that. `BenchmarkStart` opens and loads 2 million shards with 6 million candidacies, on two cores.

Each shard must be parsed, and entered under its name, its token and its holder, and each candidacy must find its shard. That is about 25 million misses of the cache. At 200 ns each they would take 5 s,
and with ten overlapping, 0.5 s. With the parsing, the floor on one thread is about 1.2 s.

| each on top of the last | s |
|---|---|
| before | 13.0 |
| records are parsed in place, and a page's shards are found together | 7.6 |
| Pebble is scanned on another goroutine | 5.1 |
| huge pages | 4.4 |
| shards are loaded 256 at a time, after their slots, tokens and holders have been fetched | 3.9 |
| the same, with the machine's load at 20 and not 80 | 2.7 |

The aim was 2 s, and is missed. The profile is now flat. Its largest part is the Go map of tokens, at 0.4 s, whose misses do not overlap. Loading on several cores was not built, since the table has one owner and no locks.

## A backup

A backup of 8 GB was unfinished after 75 s. It ran at the leader, which has the least time to spare. And neighbouring keys have their values in different files,
1,195 of them in 8 GB, of which Pebble's iterator keeps its place in five.

- **Send a checkpoint's files.** That would go at the speed of a snapshot. But a backup would then be in Pebble's format and hold its garbage, and older programs could not take or check one. Not built.
- **Keep the format, and fetch each window of keys' values file by file.** Chosen. It is the same scan that a start uses.

| a scan of the first 2 GB of 8, values of 200 and 2,000 bytes | s |
|---|---|
| key by key | 11.2 |
| windows of 2 MB | 8.3 |
| **8 MB** | 7.2 |
| 32 MB | 6.6 |

The guess was a far larger gain. What remains is Pebble's cost for each block of 4 KB: a read, an allocation, and a place in its cache. Larger blocks would cost every ordinary read. A backup holds two windows, 16 MB.

Any server now serves a backup. It asks the leader for an index, which a majority confirms, and waits until its own store has that. The command tries the follower that lags least, and the leader if that has not begun in 2 s.
Older programs ask the leader, as before.

Under 45,000 writes a second, with three servers of four cores, the command took a backup of 2.6 GB onto the servers' own disk. It was run once each way.

| | s | longest renewal, ms | longest request, ms |
|---|---|---|---|
| the file is synced at its end | 12.7 | 48 | 1,886 |
| **it is synced every 8 MB** | 10.7 | 33 | 156 |

The first was a surprise: one sync of gigabytes seems to have held up every server's log. At the second rate 8 GB would take 35 s.

Under the load of `large-state.yaml`, with no fault, 8.2 GB took 44 s in one run on a quiet VM. The longest renewal took 111 ms, and the longest request 693.
