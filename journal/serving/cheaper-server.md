# A cheaper server

**Most of what could be saved was in how often things happen, and not in how much each costs.** The steady tail was Go's timers standing still during a collection.
The largest saving of CPU came from making fewer entries. Pebble, protobuf and the garbage were each worth less.

## The problem

`main-job.yaml` took 5.1 cores and 1,100 MB, with a p99 of 18 ms for renewals. On machines of four cores that left the leader no headroom. Nearly every slow renewal overlapped a garbage
collection, and the leader made 120 MB of garbage a second, so we set out to make less garbage.

Unless it says otherwise, a figure here is from one run of `workloads/bench/steady.yaml`, of 12 to 18 s, on a 32-core VM that ran nothing else. Runs of the same code differed by 0.2 to 0.4 of a core, and
waits come from histograms that round up by 9%. Only figures in one table are from one machine.

## Timers stand still while the collector marks

The collector marks on every core that is idle. It gives a core back when a goroutine is runnable or a descriptor is ready, but it does not look at timers. The poller sleeps between
its passes, and the loop is woken by a tick. So for as long as a collection marked, each of those sleeps lasted until the scheduler preempted the marking. Raft's heartbeats go by the same tick.

`internal/process/punctual` sleeps on a timerfd, which is a descriptor. `BenchmarkSleepWhileCollecting` shows the difference, on four cores of a busy machine:

| a sleep of 1 ms | mean, ms | p99, ms |
|---|---|---|
| `time.Sleep` | 3.6 | 20.2 |
| a timerfd | 1.2 | 5.5 |

## Room for garbage

Go lets as much garbage gather as there is live heap. Two thirds of ours is Pebble's memory tables and cache, which have no pointers and cost nothing to mark. `tenure serve` now allows
128 MB, or as much as the heap that has pointers if that is more. It [later became](../leases/unscanned-table.md) 256 MB, or half as much as that heap. `GOGC` overrides it.

More room is no cure for anything. With `GOGC=2000` a server grew to 3.1 GB, the servers took 5.1 cores against 3.7, and the p99 was 37 ms against 13. We put that down to page faults, which are dear in a VM.

## Combining writes before Pebble

A tenth of a leader's profile, and a sixth of a follower's, was the search of Pebble's skip list. Half of what went in was soon overwritten: the head, each node's receipts, the hot keys. The store now gathers 4 MB of updates in a map,
and another goroutine gives what is left to Pebble as one sorted batch. Committing to Pebble then took about 1% of the leader and 2% of a follower.

It has two prices. A scan must first empty the buffer, so a stream of listings takes the gain away. And memory tables fill more slowly, so a restart replays up to the whole 10 s between flushes, where by our
reckoning it replayed about four.

| with 300 MB of state | cores | p99, ms | p99.9, ms | memory, MB |
|---|---|---|---|---|
| `254aa6c` | 5.03 | 18.3 | 31 | 784 |
| the three changes above, two runs | 4.70, 4.72 | 21.8, 16.8 | 40, 26 | 570, 575 |

So the p99 had not moved. The timers explain waits of over 25 ms, and those are under 1% of all. The p99 was made of the poller's pass, then the wait for a ReadIndex batch, and then the sending of 250 answers in a burst.

## Fewer passes, rounds and entries

An entry costs every server a sync and wakes a dozen threads, whatever it holds, and the leader made one for each envelope that a follower relayed. Now, after an entry with calls from eight sessions or more, writes
of metadata gather for 3.5 ms. Any other command goes at once and takes them along. It counts sessions and not calls, because a single caller that waits for its answers would only be slowed.

A renewal used to wait twice, for the pass and then for the batch. Now a batch begins as soon as it has 48 calls, which one pass over a busy fleet brings, so the period of the passes sets both.

| a pass every | writes gather | cores | median, ms | p99, ms | p99.9, ms | p99 of writes, ms |
|---|---|---|---|---|---|---|
| 2 ms | no | 4.93 | 4.2 | 12.9 | 40 | 17 |
| 4 ms | no | 4.32 | 6.5 | 16.8 | 26 | 20 |
| 4 ms, with one writer for sessions and not three | no | 4.38 | 10.9 | 28.2 | 31 | 13 |
| 4 ms, two runs | yes | 3.72, 3.67 | 6.5, 5.9 | 12.9, 11.9 | 17, 15 | 17, 15 |
| **3 ms** | **yes** | 3.92 | 5.0 | 11.9 | 20 | 17 |

These rows also have one plain bug mended. Each tick built a refusal, with its formatted message, for every relayed write that had *already been answered*, and threw it away. That was 5% of a follower.

## Generated codecs

Protobuf's reflection was about a tenth of every server. Code from vtprotobuf encodes and decodes an entry of 64 writes in 62 to 66 µs, against 151 to 153 (`BenchmarkEntry`, on a busy machine). In one run each the servers took
3.99 cores with it, and 4.46 and 4.06 without, which is within the noise; the first grant took 0.65 s against 0.79 and 0.74.

It costs 30,000 lines of generated code. That code does not check UTF-8 and keeps unknown fields, so what callers send is still decoded by the library. A test has each read what the other wrote, for every message.

## What is left

`main-job.yaml` has been run only once with all of this, at `2b69764`, and its VM's host withheld 355 s of CPU during the run, against under 20 in the others here. It passed, with 561 MB, but took 5.3 cores and had a p99 of 62 ms.
So the saving of memory is shown, and **the savings of CPU and of the tail are shown only on `steady.yaml`**, where they are just enough for the targets of 4.0 cores and 12 ms.

With riding renewals and nothing else, at the same commit, the leader took 0.85 cores for 120,000 shards and 0.76 for 1.2 million. All three servers took 1.43 and 1.34.

## Wrong guesses

- *The tail is the garbage.* We did not make less: with the buffer before Pebble the leader made 150 MB a second. Marking and allocating together are about a tenth of its time.
- *There are system calls to save for each frame.* There is one `recv` and one `send`, and a node's frames are 80 ms apart, so none can share. The `send` alone is 40% of the leader, since on loopback it
  includes delivering the packet and waking the receiver. Only fewer messages would help, and heartbeats that keep all leases are that.
- *Fewer writers would contend less.* One saved nothing, and took the p99 from 17 ms to 28.
