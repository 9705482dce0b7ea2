# The Raft log: Pebble, or an append-only library

## The problem

Every acknowledged write waits for this log's sync. It takes about 1,000 entries and 7 MB a second, at times 60 MB a second,
and is held to 2 GB while a learner catches up. Entries and the `HardState` must reach the disk together: a commit index
that is older than the entries beside it can give two leaders. An LSM tree looks like the wrong tool for a queue.

## The options

**Pebble, used as a queue.** The obvious layout has one key for the `HardState`. Every flushed table would then span from
that key to the newest entry, overlap every other, and be compacted. So each write ends with a record keyed by the last
index and a count of writes, and keys only rise. Compactions are off; a trim is an *excise*, which drops whole tables with
one change to the manifest. Each entry carries the bytes before it, so trimming by size and finding where each term starts
are binary searches, with no index in memory. With 2.1 GB in 300,000 entries and 20 terms: 255 tables that do not overlap,
17 MB of heap, 39 ms to open and load, 2.5 ms to trim.

**hashicorp/raft-wal**, built in commit `5f71c46` (`internal/seglog`) with appends, conflicts, reads and trims, but not the
reset for a snapshot. A batch is atomic, but has no place for a `HardState`, so the commit index rode in each entry and the
term and vote went to its side store first. It does not check what it reads, so each entry got a checksum of ours. Version
0.4.0 failed the first test written: after a conflict and a restart, the entries *before* the conflict could not be read
("sealed segment has no index block"), and `Close` left its side store locked. Version 0.4.2 passed, and is what was measured.

tidwall/wal was not built.

## The numbers

`BenchmarkUnevenTraffic`: 30 s of Poisson arrivals, 1,000 a second, of 7 KB on average, 60 KB in every fifth second and now and
then 4 MB, with a trim and a read from behind each second, and five conflicts. Four runs each, alternately, on ext4 on a VM
whose 32 cores and disk were badly overloaded by other work (load 44 to 84). Times are in ms; a wait runs from an entry's arrival.

| | Pebble | raft-wal |
|---|---|---|
| sync, p50 | 0.41, 0.44, 0.40, 0.43 | 0.58, 0.54, 0.49, 0.45 |
| sync, p99 | 3.7, 4.4, 2.6, 5.5 | 3.1, 3.6, 3.5, 5.3 |
| sync, p99.9 | 7.7, 13, 7.0, 16 | 12, 12, 23, 19 |
| wait, p99 | 6.9, 14, 6.3, 29 | 14, 13, 26, 27 |
| wait, p99.9 | 18, 34, 26, 107 | 30, 34, 71, 98 |
| a new leader's first write, with a conflict, median | 0.5, 0.6, 0.6, 0.8 | 6.8, 7.6, 4.5, 5.0 |
| cores | 0.23, 0.23, 0.24, 0.20 | 0.19, 0.18, 0.18, 0.17 |
| bytes written per byte | 2.5 | 1.1 |

## The choice

Pebble. The guess was that the append-only log would win on the tail; it did not, though on a machine this noisy the tails
say only that neither is far ahead. Three results held in every run. The library writes less than half as much, and saves
a twentieth of a core. Pebble's median sync is shorter. And Pebble's first write after an election is six to thirteen times quicker,
being one sync and not several transactions, at the moment when everything is waiting.

What decided it is that one `Append` is one atomic write, with no argument needed about the states in between, and that the
log runs on the same crashable file system as the state. The library would also have brought a second Raft implementation,
bbolt and part of etcd 3.3 into the build.

On a disk that is capped near 150 MB/s, writing 2.5 times over would cap the log near 60 MB/s, and the choice should be made again.
