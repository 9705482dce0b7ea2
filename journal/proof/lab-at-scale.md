# A lab for 20,000 nodes, with routers and delays

## The problem

The lab of `6f57596e` refused 20,000 nodes. With 15,000 nodes and 2 million shards it sent 32% of its requests late, so the run was void.
In a profile, a quarter of the fleet's time went on the plan: each of 60 workers built its own tables, and woke for every request of the whole fleet.

Every figure here is from a shared 32-core virtual machine on which other builds and tests ran all the time, with a load average of 50 to 300.
The hypervisor took up to a fifth of a core. Most figures come from one run, so trust only large differences.

## What each change gained

The workload is a quarter of `large-fleet.yaml` without routers: 5,000 nodes and 500,000 shards on two cores, with three servers of one core.
A zone and the leader lose power, and return. A run is void above 0.1% late. Each row has the changes above it.

| change | fleet's cores | late |
|---|---|---|
| `6f57596e` | 1.89, which was all that it could get | 5.6% |
| one mapped plan; a request's shard is looked up only if it may be ours; no goroutine for each request; one firewall rule for a whole zone | 1.72 | 3.1% |
| one worker for each core, with huge pages; the dead leader's core is borrowed | 1.15 | 0.15% |
| `Tuning.Inline`, and generated code to decode deliveries | 1.03 | 1 request in 524,000 |

The changes within a row were not measured apart, except for these, in calm:

| nodes to a worker | threads | huge pages | cores |
|---|---|---|---|
| 250 | 4 | no | 1.50 |
| 250 | 1 | yes | 1.24 |
| 1,000 | 1 | no | 0.90, 0.99 |
| 1,000 | 1 | yes | 0.82, 0.90 |
| 2,500 | 1 | yes | 0.75 |
| 2,500 | 2 | yes | 0.88 |

We had expected the shared plan to be most of the cure. It was the number of processes. What is left is a flat profile of cache misses, two fifths of it in
the kernel, and a request costs 40 to 70 µs. One thread is cheapest in calm, but was later in the failover (4.1% against 3.1%), so workers kept four. Large ones [now have two](../leases/lost-zone.md#why-the-runs-on-the-epyc-are-void).

The client started a goroutine, a context and a timer for each shard of a canvass. That was only a sixth of the CPU, but Go has no priorities, and
heartbeats waited for over a second behind those goroutines. `Tuning.Inline` calls `Position` and `OnLease` directly.

## Stale tokens

With 50,000 tokens due at the instant of SIGCONT, every one was late. Building the writes before the pause did not help, because a node that resumes first finds each
lease lapsed. A token costs at least 8 µs, so 200,000 would need 32 cores to leave within 50 ms.

We could have called each write due when the worker reached it, or noted the end of the pause afterwards. Either takes those requests out of the test for a void run.
Instead the nodes really resume in turn, on a fixed schedule, and their writes are held to it. At 60,000 tokens a second for each core, none was late without routers and 908 of
33,000 with them. At 40,000, none was. The cost is that a large group wakes over about a second, and a rack of `main-job.yaml` over 40 ms.

## Handshakes

When 3,300 nodes restarted under TLS on two cores, 1.9% of requests were late behind the handshakes. Letting few handshakes compute at once brought that to 0.18%, but in
that run 9,258 leases were lost, and we suspect that half-finished handshakes waited behind new ones. With those under way going first it was 0.21%, and none was lost.
That is still void. The fleet's cores were full for about 7 s, so such a run measures the lab as much as Tenure. Ordering the work hides that from the test for a void run, so the
report now says for how long the lab's cores were full.

## Routers

To record every change at 5,000 routers would take tens of millions of entries. A sample alone would miss a router that stalls while its few shards are quiet. So lag
is measured from the revisions that each router reaches, and the sample checks that those revisions tell the truth.

With names such as `shard-4321`, no prefix has a thousandth of 2 million shards. Shards are now named by nested districts, but only in workloads that need them.

At a sixth of the size, routers made 1,900 of the nodes' requests late in two failovers. With a niceness of 5 it was 150.

## Delays

The kernel here has no netem, and a relay would double every socket and hide resets and losses. Packets wait in NFQUEUE instead. A library that wakes for each packet
took 0.6 cores for about 13,000 packets a second. Polling the socket and reading only the last id takes 0.25, most of which is the delivery itself. The kernel empties these queues whenever
any hook is removed, so a fault that ends under delays leaves its empty chain behind.

## Tried and dropped

- Loading the state in order of shard, to spare the servers' compactions, took 80 s against 82. Loading 8 million keys still takes three to four minutes.
- An event loop over `holder.Node` was not built. It would be a second copy of the client's sessions, and the lab would no longer test the real ones.

## The judge

It gave the same verdict and figures as the old one on the old lab's record of 2 million shards, in 22 s on five cores. A collapsed run of 23 million entries took 31 s and
6.8 GB, or 34 s and 4.3 GB with more frequent collection. Memory is still in proportion to the record.

## Comparison with earlier figures

Both labs ran a sixth of `main-job.yaml` in turn, three times each, against the servers of `6f57596e`.

| | old lab | new lab |
|---|---|---|
| servers' cores | 1.40, 1.40, 1.42 | 1.43, 1.44, 1.42 |
| renewals' median, ms | 6.1, 6.9, 6.1 | 6.7, 6.6, 5.9 |
| renewals' p99, ms | 47, 72, 34 | 48, 48, 53 |
| first grants, s | 0.55, 0.46, 0.48 | 0.37, 0.40, 0.35 |
| the lab's cores | 1.18, 1.17, 1.18 | 0.97, 0.99, 0.98 |

`first_grant_s` is a quarter shorter, and that gain is the lab's.

## What is still short

On a quiet machine, one run of `large-fleet.yaml` with 15,000 nodes at `0106707e` was valid, and took five minutes. Tenure lost no lease, and had one election. Its 5,010 routers filled in 5.2 s, and were at most 0.92 s late.
It failed four limits: 17.6 s unled, a rejoin of 11.9 s, a p99.9 of 909 ms for renewals, and 12,763 requests given up when the zone returned. The runs on a busy machine were void:

| run | late | |
|---|---|---|
| `large-fleet.yaml` with 15,000 nodes, and all its shards and routers | 7.3% | a profile showed other programs on about 3 of the fleet's 8 cores. The lab used 4.9 |
| the same with one key in each shard | 12.6% | the lab used 5.1 cores, and about 8% was stolen. Other programs were not measured |
| 20,000 nodes with no routers, through a surge of reads, a pause and a lost zone | 30% | other programs had about half of the fleet's cores |
| a quarter of the first, on two cores, with no server replaced | 0.04% | valid; Tenure failed its limits |

Both runs of 15,000 were often late while a server was being replaced, when the fleet has only 8 cores. On the quiet machine those were enough.
In the second, 1,283 routers heard nothing more after the first 30 s. [One possible cause](../bugs/router-waits-for-a-needless-list.md) is fixed.

A surge to 150,000 reads a second was void at both proportional sizes: 37,500 on two cores, and 25,000 on two cores beside routers. It needs at least 12 cores of this
machine, or a cheaper path through the client's sessions.
