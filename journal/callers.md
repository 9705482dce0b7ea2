# An account for each caller

## The problem

[Credit](credit.md) made a fleet of honest nodes safe to overload. It did nothing about one caller that heeds no credit. Every bound was on a queue or a session, so
a hundred connections had a hundred times the room, and whoever filled a queue had everybody else refused. A message was decoded before its sender's role was looked at.

We wrote the floods first (`verify/lab/flood`), and aimed each at all three servers for 12 s. Beside them were 200 nodes with 6,000 leases of 10 s. Servers, fleet and floods shared three cores, so
the waits say more about that machine than the lost leases and the memory do. These are single runs. "Never" means that a request was given up after 10 s.

| flood | before: leases lost | longest wait | MB | after: leases lost | longest wait | MB |
|---|--:|--:|--:|--:|--:|--:|
| `idle` | 0 | 0.5 s | 209 | 0 | 0.6 s (void) | 332 |
| `handshakes` | 0 | 0.2 s | 211 | 0 | 0.3 s | 223 |
| `unread` | 0 | never | 359 | 0 | 1.1 s | 313 |
| `unfinished` | 720 | never | 2,792 | 0 | 0.6 s | 608 |
| `json` | 6,279 | never (void) | 10,645 | 0 | 0.2 s | 209 |
| `grpc` | 3,495 | never | 14,055 | 0 | 0.4 s | 205 |
| `renewals` | 0 | never | 858 | 0 | 0.6 s | 684 |
| `calls` | 4,215 | never | 411 | 0 | 2.1 s | 272 |
| `watches` | 0 | 8.8 s (void) | 457 | 0 | 1.1 s | 364 |
| `heartbeats` | 3,135 | never | 467 | 0 | 0.7 s | 317 |
| `writes` | 0 | never | 465 | 0 | 0.6 s | 378 |
| `reads` | 472 | never (void) | 1,155 | 0 | 0.9 s | 574 |
| `stands` | 5,979 | never (void) | 1,712 | 0 | 0.6 s | 296 |

A void run is one in which the lab itself was late. After, `calls` missed the 2 s: writes were slow from 7 s until after the flood had ended, while renewals took under 50 ms. We take that for the disk, which other work shared,
but did not measure it. These runs came before the last two changes to the charges, which are told below.

Before, the `idle` flood cost the nodes nothing, and left `/livez` unanswered for 7.7 s. After, no flood kept it for longer than 0.4 s.

## The options

1. **A limit for each flood:** fewer elements, fewer connections for a certificate, a shorter idle time. That is what the server had begun to collect (a count of calls in a frame, a lobby on the
   Raft port, a separate limit for HTTP). The next flood is always another one. We found three while writing this.
2. **Only a window:** a caller may have so much open, and is not read beyond that. It needs no rate and wastes nothing. But a refused call is never open, so the cheapest floods escape it. And a socket
   cannot be left unread for one class alone, so a node's slow writes would stop its heartbeats.
3. **Throttle only while the server is behind.** Then the server is behind half of the time, and the credit that says so narrows the honest nodes' windows too.
4. **An account for each caller,** with a pace, a share of the open calls, and a common room from which the largest is turned out. Chosen.

Only the fourth was built. The lobby and both limits on listeners went, since the room does their work.

**Time is charged, not measured.** A server that is frozen or throttled would bill the pause to whichever node it was reading. The charges are rough, and need only be within a few times of the truth.

**The pace is not one number.** A fixed rate would cap a benchmark, or a fleet in plain text behind one address, at a small part of an idle server. So it is the cores divided by the callers, and never less than an eighth
of a core. A handshake is paid by its address and refunded when it proves a certificate, so 4,000 nodes can come through one gateway at once.

**A caller in debt is not refused.** A refusal costs nearly what a heartbeat does. It is left unread, and TCP does the rest. The poller gives such a connection to a goroutine, which waits its caller's turn and makes one read.

**gRPC had to be watched from outside.** It keeps a message until the last byte has come, and an answer until the caller lets it be sent, and tells nobody of either. So we count HTTP/2's data frames on the way in, and lend it
the buffers on the way out.

## What we got wrong

- **A read weighs nothing until it is done.** With accounts in place, 4,096 open reads of a 1 MiB value still deposed the leader. Allowing 256, and charging for each answer, left waits of 2.2 s. Those came in
  bursts of just 1.5 s, which is a retry: the leader's link to a follower was full, and dropped other nodes' answers with the flood's. Sessions already had the rule that large answers give way, and now links have. The longest wait fell to 0.87 s.
- **That limit hurt an honest node.** One with a thousand reads at once went from 50,000 a second to 1,200, since each refusal has a hint to wait out. A session that is refused for its share is now given a window
  of credit, and holds its calls back instead.
- **A candidacy was charged as if it were a heartbeat.** The small runs passed. Beside the whole fleet, a flood of stands had two leaders deposed and 99,000 requests waiting. A stand now costs 120 times its weight.
- **Hanging up did not stop the reading.** After `shutdown` the kernel still hands over what it has, which was megabytes for each of a hundred connections. A banned node's calls would have been served meanwhile.
- **Our first floods were too weak.** They ran at low priority on the fleet's cores, and some sent half of what they do now. They have a core of their own.

## Beside the whole fleet

`workloads/fleet/bad-callers.yaml` and `costly-calls.yaml` have the load of `main-job.yaml` over TLS, with 2 GB of state, on servers of two cores and not four.

They are single runs, on a machine and a disk that other work shared. **`bad-callers` has passed once, and `costly-calls` has not.**

| code | floods | leases lost | longest wait | MB | verdict |
|---|---|--:|--:|--:|---|
| before | ten, in turn | 127,730 | never | 19,459 | void |
| accounts | the same ten | 0 | 1.9 s | 1,507 | void: the fleet had only four cores, and was late |
| before two changes to the charges | `bad-callers` | 0 | 3.0 s | 2,277 | fails |
| before two changes to the charges | `costly-calls` | 0 | 4.5 s | 1,078 | fails |
| with those two | `bad-callers` | 0 | 7.0 s | 2,073 | fails |
| and outboxes that shrink | `bad-callers` | 0 | 0.72 s | 1,230 | passes |

In the first run of `bad-callers`, the wait came with an election as `json` gave way to `grpc`. The leader was accused of getting nothing done, while its renewals stayed prompt, which points to the disk; we have no timing of its syncs to prove it.
Apart from that the longest wait was 1.4 s. Memory grew during `calls` and `heartbeats`, whose refusals the flood read too slowly. We had counted each for 256 bytes, and now count a kilobyte, for its pointers and the collector's allowance.

In `costly-calls` the leader used 1.8 of its two cores, and writes waited for up to 4.5 s in bursts, while no renewal took over 1.1 s. We had charged a heartbeat or a write about what it costs at the door, and the leader serves what comes through three
doors. Each now costs 8 µs more, and a stand twice what it did. No health check in either run took over 0.22 s.

Those two changes were not enough. In the run with them no renewal took over 0.94 s and no health check over 0.41 s, but other calls waited for 7.0 s as `renewals` gave way to `calls`, and for 2.3 to 2.5 s in three other stretches. Neither
of those two floods reaches the log, and the other run of them had waits of 0.7 and 1.4 s. `costly-calls` has not been run since the changes. Both workloads should be run with a disk to
themselves, and once with no flood, to show what the fleet alone does to servers of two cores.

### Where the memory went

We then ran only `renewals`, `calls` and `heartbeats`, beside 100 nodes on three cores, and took the leader's profiles. These are single runs.

- **An outbox kept room for its largest burst.** A frame of 30,000 calls leaves 30,000 refusals, and the ledger forgot them once they were sent. But the empty queue kept its array, 2.9 MB for each session, and that is full of pointers, so the
  collector allows as much garbage again. It was 72 MB of the heap by the end, and it grows with each connection that gets its turn, to nearly 300 MB for a hundred. An empty outbox now lets go of it, and outboxes then had 11 MB.
- **One caller may fill the whole room.** `renewals` holds 4 MB of an unfinished frame on each of a hundred connections. Those were 374 MB of a heap of 419, and the process had 680 MB. That is by design, and has not changed. It is the
  step of 400 MB that all three servers show in the large run.
- **The floods overlap.** A paced caller's connections outlive it, since the kernel has 4 MB queued for each. 24 s after `renewals` had ended, its frames still held 90 to 200 MB, and `calls` was being served throughout `heartbeats`.

The peak of the small run was 699, 833 and 761 MB before the change, and 687 MB in one run after. The table's last row is the whole workload after it: memory fell through `calls` and `heartbeats`, where it had risen, and the peak
came with `renewals`. The wait of 7 s appeared in none of these runs, but we never caught it in a profile, so we have not shown that the outboxes caused it. The leader used 1.84 of its two cores both with it and without.

`costly-calls` was then run twice on a quiet machine. It lost no lease and kept every limit, with waits of 1.9 and 1.2 s and at most 861 MB, and **the verdict was still a failure** both times. In the second, the program that floods
with reads ended with an error on a connection of its own, so the record counts as incomplete. We did not keep the first one's reason. That is not mended.

## The price

A renewal's way through the door, outside the loop and the sockets, took 1.3 to 2.1 µs before and 1.3 to 2.0 µs after, in five runs each on a noisy machine, with eight allocations in place of ten (`BenchmarkARenewalAtTheDoor`). With 800 nodes and 14,000 calls a second,
three servers used 1.37 to 1.38 cores before and 1.39 to 1.40 after, in three runs each. That was before small messages were spared the count of their fields.

One node among thirty can no longer have a whole server. These are single runs on three cores. The busiest node of the main job writes about 1,600 a second.

| one node, as fast as it can | before | after |
|---|--:|--:|
| small writes a second, 1,000 at once | 62,000 | 14,000 |
| small reads a second, 1,000 at once | 84,000 | 40,000 |
| reads of 1 MiB a second, 64 at once | 191 | 88 |

## Bans

A ban goes by role and name, because that is what an operator knows; the serial number of a stolen certificate is in a file that has just been replaced. To let the same name go on, a ban can spare what is valid from a
given time, and the command reads that time from the new certificate. So no clock is trusted, and any authority will do.

We did not try to count the operators that are left, since the cluster does not know which certificates exist. It is enough that nobody can ban the certificate that asks. That is checked when the entry is applied, with whether the asker has been banned
meanwhile, or two operators could ban each other in the same instant. A server cannot be banned: `tenure certs init` gives all servers one certificate, and a newcomer must speak Raft before it has any list.

Making a holder run out needed nothing new. [Revoking](revoke.md) ends the renewals of one lease, whichever way they are asked for, and a ban ends all of a node's.
