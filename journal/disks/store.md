# Tuning the store

## The problem

2 GB of values that do not compress, nine in ten of 200 bytes: 7.7 million keys, overwritten 20,000 times a second with a Zipf
skew. The store shares four cores and one disk with the log, whose syncs every write waits for. Without cgo Pebble's memory
tables and cache are on Go's heap, where the collector doubles them.

Fixed from the start, and not measured against their opposites: no write-ahead log (the Raft log is one), no compression,
writeback every 512 KB, paced deletions, and 128 MB for memory tables and cache together.

## The options

`BenchmarkState` loads the keys in no order, then overwrites them, reads 1,000 a second, and times small syncs on the same disk.
Four threads; single runs, mostly four at once on one shared VM. The figures are for the whole process after the load, and so
include the compactions that the load left owing. "Depth" is how many overlapping files of values a table may refer to before a
compaction rewrites them in order.

| 20,000 writes a second | cores | bytes written per byte | sync p99, ms | on disk, MiB |
|---|---|---|---|---|
| *for 30 s, one run at a time* | | | | |
| values in the tables | 1.45 | 42 | 3.4 | 2,571 |
| the same, up to 3 compactions at once | 1.09 | 32 | 2.3 | 2,249 |
| values in files of their own, depth 100 | 0.77 | 8.7 | 0.6 | 2,811 |
| *for 200 s* | | | | |
| values in the tables | 0.55 | 9.8 | 2.3 | 2,425 |
| values apart, depth 100 | 0.37 | 2.0 | 2.1 | 3,061 |
| **values apart, depth 1,000** | 0.31 | 1.1 | 2.2 | 2,716 |
| the same, compacting at 12 overlapping flushes, not 4 | 0.30 | 1.0 | 2.2 | 2,714 |

| 200,000 writes a second, for 60 s | cores | bytes written per byte | peak memory, MiB |
|---|---|---|---|
| values in the tables | 1.95 | 3.9 | 306 |
| values apart, depth 100 | 1.84 | 1.9 | 332 |
| the same, compacting at 12 | 1.75 | 1.8 | 327 |
| and with memory tables of 64 MB, not 32, in 224 MB | 1.34 | 1.2 | 506 |

Every variant kept up, loaded the 2 GB in 8 to 11 s with no update waiting over 0.3 s, and answered reads in under 0.4 ms at p99.9
(0.44 ms at worst at the higher rate). A scan of everything, as for a backup, took 14 s with values in the tables and 15 to 17 s with them apart.

## The choice

Values apart, depth 1,000, one compaction at a time. The guess was that 200-byte values were too small to gain from separation.
They write a ninth as much, on little more than half the CPU, for 12% more disk. Larger memory tables would save a
quarter of the CPU at ten times Harrowgate's rate, for 170 MB; not taken. The peak is 345 MiB at the default setting of the collector,
above the 250 that was the aim.

With 8 GB (one run, on an overloaded machine) the load took 52 s, with the same longest wait, and memory peaked at 380 MiB. In the
20 s after it the store kept up on 1.3 cores, with reads at 1.8 ms at p99.9.

The price is that Pebble calls the feature experimental, and the fault tests found two ways in which it panics
([damaged-disks.md](damaged-disks.md)). Runs of hours, in which the rewriting of half-dead files of values would settle, were not made.
