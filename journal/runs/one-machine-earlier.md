# Earlier performance, against etcd

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/performance.md) has the present state.

These figures are of earlier versions. [performance.md](../../docs/evidence/performance.md) has those of the present code.

Tenure and etcd 3.7.5 under the same [lab](../../docs/evidence/lab.md), fleet and judge: three servers of four cores, 4,000 nodes and 120,000
shards. [journal/proof/etcd.md](../proof/etcd.md) says how etcd was helped; its figures here are from before its driver paced its grants and made every write conditional. Figures are medians, with the worst in brackets.

The machine is a 32-core AMD EPYC VM with ext4 on a virtual disk. It ran nothing else, but its host had other tenants, and
each batch of runs had a fresh VM. From `44f4187` on, about 50 GB of its memory was touched first, so that the runs would not
pay for that. Servers and fleet talk over loopback. [scale.md](real-machines-in-short.md) has runs on many machines.

`sudo make bench ROW=NAME` repeats a row, with fresh seeds and the systems in turn; [rows.go](../../verify/lab/bench/rows.go)
defines them. Each figure names its commit. All are from before the fleet could [spread](../serving/narrow-links.md), which a mass grant usually
set off for an hour, until [that was replaced](../serving/topology.md). On `04a7319`, spread, riding renewals took 1.53 cores (1.57) and the steady load 5.0 (5.2), against 1.11 (1.14) and 3.7 (3.7) in turn with them. The steady p99.9
was 15 ms (16) against 20 (24), a handover 48 ms (86) against 69 (86), and a leader's loss of power 181 ms (192) against 162 (195). On `f9a5942`, `main-job.yaml` passed three runs of three, in turn with `195f4a5`: p99.9 56 ms (67) against 67 (73), longest wait 218 ms (224) against 231 (262), and 5.3 cores (5.4) against 4.1 (4.4).
The other rows were not measured again.

## The targets

| | Tenure | etcd | ratio | must | aim | `ROW` |
|---|---|---|---|---|---|---|
| `main-job.yaml` and `harrowgate.yaml` | [below](#the-two-long-workloads) | | | every limit, met | | `main-job`, `harrowgate` |
| leader loses power: longest renewal wait | 166 ms (192) | 2,230 ms (2,802) | 1/13 | 1/2, met | 1/5, met | `leader` |
| leader killed | 184 ms (199) | 2,326 ms (3,250) | 1/13 | 1/3, met | 1/10, met | `leader` |
| planned handover | 63 ms (92) | 188 ms (294) | 1/3.0 | 1/2, met | 1/10, **missed** | `leader` |
| a reshape that replaces the leader | 74 ms (101) | that handover | 1/2.5 | 1/2, met by the median | 1/10, **missed** | `reshape RUNS=5` |
| steady load: p99.9 of renewals | 24 ms (28) | collapses | under 1/100 | 1/50, met | twice an echo's 10.5 ms, **missed** | `steady` |
| riding renewals: cores, all servers | 1.15 (1.22) | 1.93 (2.14) | 0.60 | 1, met | 1/2, **missed** | `riding` |
| batched renewals a second, at p99 under 100 ms | 2,400,000 | 36,000 | 67 | 25, met | 100, **missed** | `batched` |
| fenced writes a second over 2 GB | 95,000 (77,000) | 7,900 (6,900) | 12 | 3, met | 10, met by the median | `writes` |
| first grant of 120,000 shards | 0.84 s (0.90) | 3.94 s at best | 1/4.7 | 1/5, **missed** | 1/10, **missed** | `riding` |
| new server voting, 2 GB | 8.1 s (8.2) | 38 s (40) | 1/4.6 | 1, met | three times `cp`'s 1.5 s, **missed** | `writes` |
| peak memory in `main-job.yaml` | 827 MB (850) | | | 2 GB, met | 1 GB, met without TLS | `main-job` |

The rows that name no size have 35 MB of state, one key for each shard. Only `main-job.yaml` was run on the baseline, `cd13f83`.

- **`leader`** (`34e4b31`; 12 faults of each kind, in three runs). etcd's three runs are older (`568c4a4`), and took turns with
  a Tenure that gave 165, 182 and 61 ms. Tenure has the whole load: one renewal a message, and 20,000 writes a second. etcd
  has a lease per node, 1,000 writes a second, and one replica of each shard; with 2,000 and three it had not got over one
  fault by the next. A handover is a SIGTERM, at which etcd's driver moves the leader first; the three seconds from it count.
  Neither lost a lease. These rows time renewals: Tenure's longest wait for any request was 510 ms.
- **`reshape`** (`34e4b31`; ten replacements, in five runs). The longest wait for any request was 377 ms. With four
  replacements in a run, the servers leave the fleet only eight cores; it was late, and the waits were 233 to 315 ms
  (`750bf7a`). **Two of `harrowgate.yaml`'s three reshapes miss the target** of 94 ms: a renewal waited 45 ms while growing to five, 169
  while growing to seven, and 134 while shrinking to three. There too the fleet has eight cores, and ten servers share 24.
- **`steady`** (`dc7aaac`; three runs of 15 s, in turn with the echo). Tenure gave 22, 24 and 28 ms, and the echo 10.3, 10.5
  and 12.4. etcd cannot be given this load: with a lease per shard it had granted only 76,000 to 99,000 shards after two
  minutes, three times out of three (`31ec090`). So it was offered the same messages a second over 12,000 shards, once, on a
  busier machine. Its median wait was 3.0 s, more than 1% of renewals were never answered, and 2,949 leases lapsed.
- **`riding`** (`dc7aaac`; three runs of each, of 10 s, with no reads or writes). etcd has a lease per node. Its median
  renewal is the faster: 0.9 ms against 6.8. Tenure paces its quorum rounds to save CPU; just before it did (`b238fb9`, run in
  turn with these), it took 1.81 cores and 3.6 ms. etcd's first grants took 3.94, 4.17 and 5.33 s. In 13 runs of
  other rows on `34e4b31`, without TLS, Tenure's took 0.74 to 0.92 s.
- **`batched`** (one run of `44f4187` and two of `dc7aaac`; 4 s). Tenure's p99 was 14, 16 and 78 ms, on 1.8 to 2.5 cores. etcd
  cannot batch, so it has a lease per shard, over 18,000 shards. It bore 36,000 every time, and 45,000 once, against which the
  ratio is 53. Two runs at 3,750,000 did not end in the 100 s that they were given. In one of them the cluster **changed
  leader again and again** while it was being loaded, and reached term 11. The cause was not found.
- **`writes`** (one run of `44f4187` and two of `dc7aaac`; three of etcd). A follower is replaced, and then the writes climb
  in steps of 6 s until the system gives way. The figure is the most served in a step in which every second's p99 was under
  1 s: 107,000, 77,000 and 95,000. So no run passes, and Tenure's are void too, with up to 0.4% of requests sent late.
  Offered 180,000 a second, Tenure left writes unanswered, but lost no lease and held no election. etcd, offered up to
  14,000 or 18,000, let 29 to 6,259 leases lapse. During the replacement Tenure has 20,000 writes a second and etcd 2,000.
  `time { cp --reflink=never state copy; sync; }` took 1.40 to 1.49 s for a file of 2 GB on the same kind of disk.

## The two long workloads

`main-job.yaml` three times in each column, and `harrowgate.yaml` once, on `34e4b31`. Every run met every limit in its file.
The [baseline's runs](baseline.md) are older, from the same kind of machine. `harrowgate.yaml` also passed on
`44f4187`, with a longest wait of 239 ms; it has **not** been run three times on one commit.

| | baseline, `cd13f83` | `main-job` | ratio | with mutual TLS | `harrowgate` |
|---|---|---|---|---|---|
| median renewal wait, ms | 20.9 (28.8) | 7.4 (7.4) | 0.35 | 8.1 (8.3) | 7.4 |
| p99 | 134 (237) | 19 (20) | 0.15 | 28 (32) | 16 |
| p99.9 | 252 (412) | 49 (54) | 0.19 | 60 (89) | 39 |
| longest, when the leader is lost | 801 (887) | 160 (160) | 0.20 | 177 (188) | 155 |
| longest wait of any request | 826 (955) | 237 (264) | 0.29 | 259 (277) | 214 |
| p99 of writes | 140 (269) | 23 (23) | 0.16 | 32 (39) | 18 |
| leases lost | 0 | 0 | | 0 | 0 |
| longest unled, s | 10.30 (10.30) | 10.21 (10.21) | 0.99 | 10.21 (10.22) | 0.34 |
| rejoin, s | 0.51 (0.53) | 0.21 (0.22) | 0.42 | 0.34 (0.37) | |
| a new server's catching up, s | 12.3 (17.5) | 8.2 (8.6) | 0.67 | 8.9 (9.0) | 11.3 |
| peak memory, MB | 1,213 (1,235) | 827 (850) | 0.68 | 1,248 (1,253) | 833 |
| cores, all servers | 5.33 (5.43) | 4.05 (4.07) | 0.76 | 4.35 (4.42) | 4.12 |
| first grant, s | 1.8 (5.0) | 0.84 (0.86) | 0.46 | 1.07 (1.11) | 0.74 |


## Headroom

12,000 nodes, 1,200,000 shards, 400,000 batched renewals a second, 20,000 writes a second and 8 GB, through a replacement and
a leader's loss of power (`ROW=headroom`). The target allows servers of eight cores, but those leave the fleet too few of 32.
So they have five. **Only one run is valid.** In a void one the lab itself sent over 0.1% of its requests late.

| commit | cores | verdict | p99.9, ms | longest wait, ms | leases lost | replacing a server, s | memory, MB | first grant, s |
|---|---|---|---|---|---|---|---|---|
| `750bf7a` | 8 | void, 1.1% late | 692 | **2,432** | 0 | 64 | 2,191 | 28 |
| `44f4187` | 5 | pass | 472 | 730 | 0 | 47 | 2,157 | 19 |
| `dc7aaac` | 5 | void, 0.12% late | 215 | 830 | 0 | 43 | 2,148 | 14 |

None gave a wrong answer. In the valid one the leader also changed with no fault, after the timed period, while every shard
was being read back.

## Scaling

![Cores, memory and the first grant against nodes, shards, state and servers](scaling.svg)

Each point is the mean of **two** runs of 8 s (`44f4187` and `dc7aaac`; `ROW=scaling`), with riding renewals, 20,000 writes a
second and servers of three cores. Cores are those of all servers, and memory is the largest server's. The dotted line is
growth in proportion, and nothing reaches it. Twelve times the nodes cost 1.5 times the CPU. Sixteen times the shards cost 4%
more CPU, 2.2 times the memory and 9 times as long a first grant. Each voter beyond three costs about 0.7 cores.

One of the 18 runs failed: with 12,000 nodes a request waited 2,090 ms, against 104 ms in the other run. The host withheld 371
seconds of CPU during that round, and 10 during the other.

## The misses

The profiles are of the leader, on another 32-core VM than the figures above. Take one from `/debug/pprof/profile` on a server's HTTP port.

- **First grant.** It was 2.5 s before [grants were batched](../leases/mass-grants.md). About 0.25 s now goes on the fleet's standing and on the 150 ms for which
  a shard gathers its candidates, which etcd's first-come grant does without. The rest is 4 µs a shard on the leader's loop. At 1.2 million shards the
  loop was busy all the time: 38% of it applying, and much of the rest decoding and encoding, with nothing that stands out. Next: name shards by number in canvasses, bids and
  accepts, which would save three of the five lookups of each name.
- **Steady p99.9.** Two fifths of the leader's CPU is the kernel's `send` and `recv`, once for each message, which the echo pays too. The loop has a fifth, and garbage collection 4%.
  Beyond the echo a renewal waits for the poller's pass (2 ms), for a round to begin ([up to 5 ms](../leases/renewals.md#how-often-a-round-begins)) and for the round itself. Without
  that pacing it was 22 ms and not 24, so we would next look at the followers' delays, which we have not traced.
- **Riding cores.** The kernel's calls are a third of the leader's profile and the waking of threads an eighth; a follower's is little else. Pacing the rounds took
  1.81 cores to 1.15. Next: poll less often when only heartbeats come.
- **Handover and reshape.** By the logs, the change of leader takes 7 to 10 ms, in which the new one goes through every lease to start its count again. Then 4,000 nodes are told over 15 ms, and
  each moves its calls; in a reshape they also close a connection. The lab's fleet is itself late at that moment, by up to 47 ms in a valid run, and that counts in the wait. No CPU profile
  is fine enough for so short an event. Next: start the counts lazily, and let the old leader relay for a second while nodes move at leisure.
- **New server voting.** 2 GB at the default `--snapshot-rate` of 500 MiB/s is about 4 s, and a newcomer must then keep up for 2 s before it may vote. Those two alone exceed the aim of 4.4 s.
  The first protects the other servers' disks and network, and the second is a promise, so we changed neither.
- **Batched renewals.** The lab cannot send much more than was borne, so the limit is not known, and nor is the cause of the elections at 3,750,000. We suspect the
  loop, which answers a whole round's renewals in one turn however many they are. Next: bound that, as applying is bounded.
