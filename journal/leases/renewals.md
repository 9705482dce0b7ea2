# Renewals: in memory, or in the log

A renewal must be answered only by a leader that still has its majority. It can learn that from a quorum round, which
touches no disk, or by committing the renewal as an entry. The log is the simpler way: one path for every call.

Commit `f7d84e9` has both, and the next takes the log out again. With `TENURE_LOG_RENEWALS=1`, a renewal becomes a
command, is batched into entries with the writes, moves the deadline on every server, and is answered when it is applied.
It is not written to the store.

## The run

`workloads/bench/uneven.yaml`: 30,000 renewals a second that fall due a node at a time, skewed placement and keys, and
5,000 writes a second of up to 16 KB. Three runs each way, in turn, on a 32-core VM whose load average was 55 to 78 from
other work. One run in memory was void, the tool having fallen behind; it is counted. Medians, with the range.

| | in memory | logged |
|---|---|---|
| median renewal wait, ms | 2.2 (2.1-2.7) | 3.6 (3.2-5.7) |
| cores, all servers | 2.35 (2.33-2.61) | 2.38 (2.21-2.74) |
| p99 of writes over the whole run, ms | 382 (372-476) | 451 (405-532) |
| **longest renewal wait, ms** | | |
| calm | 39 (20-126) | 21 (16-35) |
| 40,000 writes a second | 131 (45-406) | 81 (55-190) |
| the leader's disk stalls for 3 s | 52 (36-59) | 569 (547-577) |
| both followers' disks stall for 1 s | 129 (120-142) | 1,131 (1,127-1,218) |
| the leader loses power | 130 (128-133) | 136 (128-147) |

## The choice

Memory. A logged renewal waits out every stall of a majority's disks, and a stall of the leader's until it has handed
over. One in memory hardly notices either.

The guess that logging would cost much more CPU was wrong: batched, the difference is lost in the noise. Nor did a busy
disk hurt it. In the calm and in the surge the logged runs had the shorter worst waits, though the ranges overlap and
the machine was too busy to settle it. With disks that never stall, the log would have been good enough.

Not measured: a logged design could drop the marks that keep elections from prolonging a dead node's leases, since every
server would know each deadline. That would be less code, and this build did not take it out.

## How often a round begins

With nothing but renewals to serve, each follower used 0.4 cores. A profile showed little but the waking of threads and small sends: some 400 rounds a second, each for twenty
heartbeats. So after a round that has served eight calls or more, the next waits until 5 ms have passed. An idle cluster still answers at once.

We first meant to slow only the rounds that hold nothing but renewals. But the nodes' trials of their standbys are 800 reads a second, so nearly no round is of that kind. Trying
standbys less often would have slowed a failover, so that was not considered further.

Three runs of each in turn on a quiet machine. `b238fb9` has the old way; the new was measured at `dc7aaac`, with a few other small changes.

| | a round as soon as possible | at most every 5 ms |
|---|---|---|
| renewals alone: cores, all servers | 1.71, 1.85, 1.81 | 1.08, 1.22, 1.15 |
| median renewal, ms | 3.6 | 6.8 |
| p99.9, ms | 9.8, 7.2, 8.6 | 13, 22, 17 |
| the whole load: cores | 4.16, 4.05, 4.10 | 3.99, 3.83, 3.91 |
| median renewal, ms | 4.3 | 7.7 |
| p99.9, ms | 24, 22, 18 | 24, 28, 22 |

It is a real trade, and we took the cores: a renewal has seconds to spare, and writes and grants wait for no round. The price is 3 ms on every read under load, and about 2 ms on
a tail that was already short of its aim. Whoever values reads more should set `crowdedRoundEvery` to zero.
