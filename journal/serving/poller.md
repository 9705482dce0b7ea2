# The poller against plain goroutines

**The poller stays.** Goroutines for each connection, on the same frames, cost 10 to 35% more cores in steady running, 0.4 to 1.0 of a core in all, and had
the longer tail on most loads. They were level at 100 ms heartbeats over TLS, and perhaps better when a leader of 4,000 nodes is lost.

## The problem

[Sessions left gRPC](sessions.md) for two things at once: plain frames, and an epoll loop of our own. Only the pair had been measured. If the gain
was all the framing's, then 400 lines with raw system calls and `unsafe` could give way to code that any Go programmer reads at a glance.

## The options

All speak the same frames to the same sessions, and pass the same tests. All are in `34ae465`, where they were measured, under
`internal/server/switchboard`. The last commit that has the losers is `783a4ab`.

| | how it works | lines |
|---|---|---|
| **poller** | one goroutine for every eight cores reads all that is ready, every 1 or 2 ms; three for every four cores write | about 400 |
| goroutines | each connection has a reader and a writer, and the runtime polls | 208 |
| shared writers | each connection has a reader; the writers are a pool like the poller's | about 300 |
| two readers | the poller, with two readers on four cores | one changed |

The goroutines were given every advantage of the poller's that they could take:

- The server's loop is rung by one goroutine, at the poller's pace, and not for each frame. So as many calls share an entry and a sync.
- A writer sends all that has gathered in one frame and one system call. Buffers are 2 KiB, and are used again.
- Deadlines are moved every few seconds, and not for each message.
- Saturation, which [a flood](overload.md) needs, is sensed by timing a byte through a pipe, whose reader queues behind the connections'.

## The numbers

Three servers of four cores, and the lab's fleet, on a 32-core VM that ran nothing else. Each run is 12 s of `workloads/bench/steady.yaml`: 120,000 shards,
20,000 writes and 2,000 reads a second. *Each* means 40,000 renewals a second in messages of their own, and heartbeats every 500 ms. In the other loads, renewals
are piggybacked on heartbeats at the interval named. Automatic spreading was built out, so the leader has every connection. The designs ran alternately,
and every run is listed in its order. Waits come from histograms, which round up by as much as 9%.

| load | design | cores, all servers | the leader's | renewal p50, ms | p99, ms | p99.9, ms | longest wait of any call, ms | memory, MB |
|---|---|---|---|---|---|---|---|---|
| 4,000, each | poller | 4.00, 3.82, 3.74 | 2.72, 2.63, 2.56 | 8, 8, 8 | 18, 24, 14 | 31, 37, 24 | 73, 56, 37 | 350-358 |
| | goroutines | 4.61, 4.62, 4.59 | 3.30, 3.31, 3.30 | 8, 8, 8 | 48, 40, 40 | 62, 52, 48 | 87, 213, 67 | 446-452 |
| 4,000, 250 ms, TLS, no reads or writes | poller | 1.56, 1.58, 1.61 | 1.09, 1.12, 1.13 | 8, 8, 8 | 13, 14, 18 | 22, 18, 24 | 24, 20, 28 | 390-411 |
| | goroutines | 2.13, 2.11, 2.17 | 1.56, 1.54, 1.58 | 7, 7, 7 | 28, 34, 62 | 48, 48, 73 | 52, 52, 87 | 509-533 |
| 4,000, 250 ms, TLS, `--spread` | poller | 5.31, 5.59, 5.30 | 2.10, 2.21, 2.09 | 8, 9, 8 | 18, 24, 20 | 28, 34, 44 | 47, 47, 52 | 405-420 |
| | goroutines | 6.50, 6.02, 6.35 | 2.40, 2.24, 2.36 | 8, 8, 8 | 37, 34, 34 | 48, 48, 44 | 80, 62, 67 | 469-479 |
| 4,000, 100 ms, TLS | poller | 3.99, 3.99, 4.00 | 2.81, 2.76, 2.77 | 14, 12, 12 | 56, 87, 52 | 67, 102, 56 | 309, 366, 80 | 464-480 |
| | goroutines | 4.57, 4.58, 4.56 | 3.23, 3.27, 3.29 | 9, 10, 10 | 67, 62, 56 | 80, 67, 67 | 95, 103, 106 | 563-570 |
| | shared writers | 4.65, 4.43, 4.45 | 3.31, 3.10, 3.15 | 11, 8, 9 | 73, 52, 56 | 104, 62, 73 | 124, 87, 103 | 519-528 |
| 12,000, 250 ms | poller | 4.66, 4.62, 4.67 | 3.19, 3.27, 3.24 | 12, 17, 13 | 62, 87, 95 | 73, 104, 104 | 104, 855, 457 | 406-411 |
| | goroutines | 5.14, 5.12, 5.03 | 3.64, 3.60, 3.58 | 20, 13, 17 | 125, 105, 104 | 143, 175, 110 | 874, 1,406, 350 | 711-714 |
| 12,000, each, TLS | poller | 4.89, 4.75, 4.81 | 3.62, 3.62, 3.59 | 40, 31, 28 | 145, 95, 154 | 165, 104, 182 | **6,517, 3,230, 3,406** | 694-711 |
| | goroutines | 5.18, 5.69, 5.29 | 3.78, 3.34, 3.76 | 95, 95, 40 | 258, 407, 279 | 293, 551, 362 | **given up, given up, 4,783** | 1,030-1,059 |
| | shared writers | 5.19, 5.16, 5.09 | 3.71, 3.72, 3.73 | 28, 48, 87 | 156, 191, 232 | 199, 220, 274 | 1,220, 1,856, **9,400** | 912-934 |

A wait in bold is over the limit of 2 s, and its run failed; a call is given up after 10 s. That last load is more than one leader of four cores can carry, in any design.
Of 20,000 writes a second, the poller served 17,300 to 18,600, the goroutines 15,000 to 18,000, and shared writers 16,400 to 19,400. The goroutines' second run
also had a needless election. No run in either table lost a lease.

With the leader losing power after 4 s, over TLS:

| load | design | cores, all servers | renewal p99.9, ms | longest wait of any call, ms |
|---|---|---|---|---|
| 4,000, 100 ms | poller | 4.28, 4.08, 4.07, 4.46, 4.24, 4.35 | 278, 158, 190, 73, 286, 214 | 409, 265, 316, 608, 458, 688 |
| | goroutines | 4.72, 4.71, 4.71, 4.97, 5.08, 4.87 | 143, 104, 95, 211, 124, 216 | 252, 233, 257, 870, 824, 662 |
| | two readers | 4.79, 4.70, 4.51 | 214, 175, 95 | 355, 293, 329 |
| 12,000, 250 ms | poller | 5.23, 5.05, 5.21 | 312, 551, 537 | **2,396, 5,321, 4,148** |
| | goroutines | 6.08, 5.49, 5.42 | 947, 506, 768 | **given up in all three** |
| | two readers | 5.24, 5.31, 5.32 | 549, 639, 593 | **4,140, 3,031, 4,075** |

The last three runs of the first two rows, and all of the other rows, were on a second VM, as were the loads with no writes and with `--spread`. One of the goroutines' runs
at 12,000 had a second election.

To repeat a row, as root at `34ae465`:

```sh
internal/server/switchboard/compare.py build /tmp/poller
internal/server/switchboard/compare.py build /tmp/goroutines goroutines
for i in 1 2 3; do for d in poller goroutines; do internal/server/switchboard/compare.py run /tmp/$d 100ms-4k+tls; done; done
```

## Why the poller

It used fewer cores in every one of the 27 pairs of runs, and the ranges of the two designs never met. On a leader of four cores the difference is about half a core, which is what
short leases will need for their heartbeats. At 12,000 connections it also has 300 MB less memory, and it gives way more gently.

The difference is in the scheduler. In one profile of each leader, on a shared VM at 100 ms heartbeats, system calls took the same time (3.1 and 3.2 s in 4 s), but `runtime.schedule`
took 0.19 s under the poller and 1.25 s under the goroutines. That is 1.06 s of the 1.28 s between them. Sharing the writers hardly helped, so we put it down to the readers. The runtime
wakes a thread when a frame comes, where the poller lets frames gather for 2 ms, and a program cannot ask the runtime to poll less often.

## What tells against it

- **The tail after losing a leader of 4,000 nodes.** The median p99.9 of six runs was 202 ms, against the goroutines' 134. The ranges overlap widely, and we have not traced it.
- **Heartbeats at 100 ms over TLS.** The goroutines had the lower median, by 2 to 5 ms, and twice a call waited over 300 ms under the poller. We suspect that its one reader is nearly full there
  and finds itself saturated, which refuses writes; the refusals were not counted.
- **There are still two implementations.** A system without epoll gets 95 lines of plain goroutines, without any of the above, which is enough for `tenure dev`.

## Wrong guesses

- *The goroutines lose because the loop wakes a thousand writers at once.* A pool of writers saved at most 0.15 of a core, of a gap of 0.6. It did do better in the load that is too much, passing twice.
- *The poller's tail after a failover is its one reader's.* Two readers cost about 0.3 of a core at 4,000 connections, with a p99.9 inside the same range, and were no better at 12,000. Their longest waits
  at 4,000 were shorter than one reader's on the same VM (293-355 ms against 458-688), so this may be worth another look.
- *The poller is what cured gRPC's tail*, as [sessions.md](sessions.md) reads. Plain goroutines had no needless election at 4,000 connections either, and a p99 under 50 ms on the load that gave gRPC over 130.
  That was other code on another day, but it suggests that most of the cure was leaving gRPC and bounding the loop's intake.
