# Runs of 2b69764 on real machines of four cores

One machine hides a good deal: its servers share a disk and a clock, its network never queues, and a killed process keeps its
unsynced writes. These runs gave each server a machine of its own. Earlier code ran [on up to 400 machines](machines-runs-30-44.md), through losses of power, partitions, slow disks and
jumping clocks, and [before that](machines-runs-1-29.md) beside etcd.

**These runs are all older than [the latest fixes](../../CHANGELOG.md), and no run on 1,000 machines was made.**

- **No run had a wrong answer or a lost write.**
- **The brief's load no longer loses leases on servers of four cores.** At 254aa6c `main-job.yaml` failed four runs of four there, and one lost 283,811 leases. Of 13 runs since, none lost a lease and 10 passed.
- **Four cores leave too little slack for the promise of 2 s.** On the slowest machines, writes waited for 5 s and more after the leader was lost.
- **Leases of 1 s hold, but a failover takes 1.4 to 3.3 s there,** and the aim was 1.5.
- **Leases of 500 ms do not survive the loss of a leader,** on small servers.

## The setting

The machines were virtual, on shared hosts, and joined by tunnels about 2 ms apart. A tunnel is one thread, and with the kernel it takes about as much CPU as the server does. How fast a machine was
varied by a factor of two or three. The load is the brief's: 4,000 nodes, 120,000 leases of 10 s, 40,000 renewals, 8,000 heartbeats, 20,000 writes and 2,000 reads a second, over 2 GB, with mutual TLS.
Renewals either go *by name*, each in a call of its own, or *ride* on heartbeats, which is the client's default.

[The lab's page](../../docs/evidence/lab.md#on-many-machines) has the commands. Holdings, grants, fencing and every long wait are checked exactly, and reads on one shard in 100. Times are in milliseconds.

## The main job, on four cores

A follower is replaced, 400 nodes lose power and return, and the leader loses power and returns. The limits are 1 s for the renewals' p99.9, and 2 s for any request.
These ran at once on 2b69764, each on one of six sets of machines.

| style | set | renewals: p50, p99, p99.9 | longest wait | leases lost | catch-up | elections with no fault | verdict |
|---|---|---|--:|--:|--:|--:|---|
| by name | 0 | 37, 266, 413 | 796 | 0 | 59 s | 0 | pass |
| | 1 | 37, 344, 814 | 2,230 | 0 | 16 s | 0 | void: the lab fell behind |
| | 2 | 80, 328, 424 | 804 | 0 | 25 s | 0 | pass |
| | 5 | 73, 722, 1,067 | given up | 0 | 33 s | 1 | **fails** |
| riding | 0 | 10, 29, 57 | 585 | 0 | 42 s | 0 | pass |
| | 1 | 11, 44, 90 | 637 | 0 | 15 s | 0 | pass |
| | 2 | 14, 65, 97 | 702 | 0 | 21 s | 0 | pass |
| | 5 | 19, 409, 537 | 5,155 | 0 | 24 s | 1 | **fails** |

Five more, on builds from the hour before, all passed: by name with longest waits of 582, 498 and 769, and riding with 1,530 and 717. Six others never became runs. In four, on sets 3 and 4, the 2 GB had not been loaded by the
time fixed for the start, and two were set up wrongly.

In set 5's run by name, the server that took over had a machine on which its loop was already half busy as a follower, five times as much as its peer's. As leader it was saturated for 13 s. It kept every lease, and closed
each node's window to one write, but writes still stood for a second in its inbox. Some expired there every time that they were sent. Then it got nothing done for over half a second, and was replaced by the quicker server, which was calm in 3 s.
A leader that is merely slow is not replaced, even when a quicker one is at hand. We did not trace the riding run.

## A squeeze, on four cores

Every server runs for a quarter of the time, for 15 s. At 254aa6c up to 186,063 leases were lost, and one cluster never recovered. [The journal](../serving/credit.md) has runs at a tenth.

| style | set | renewals, p99.9 | longest wait | leases lost | elections | verdict |
|---|---|--:|--:|--:|--:|---|
| by name | 0 | 980 | 1,312 | 0 | 0 | **fails**: a renewal took 267 after the calm was due, against 250 |
| | 1 | 1,094 | 1,576 | 0 | 0 | **fails** likewise, with 253 |
| | 2 | 909 | 1,374 | 0 | 0 | pass |
| riding | 3 | 1,197 | 2,789 | 0 | 0 | void: the lab fell behind |
| | 4 | 606 | 1,560 | 0 | 0 | pass |

One on an earlier build passed, with 743 and 947. In one more, on set 5, a third of the fleet had not loaded its state in time, and never started.

`storm-cold-start.yaml` passed its one run. **`storm-many-shards.yaml` failed four of four:** when the zone returned, writes waited from 5 s until they were given up. It lost no lease. Those runs came before the last changes to it; [on one machine](../../docs/evidence/performance.md) it has since passed one run of two.

## Leases of one second, on four cores

| workload | fault | longest unled | limit | leases lost |
|---|---|---|--:|--:|
| `fast-failover.yaml`, with 100 MB of state | a rack | 1.58 to 1.78 s | 1.5 s | 0 |
| | a zone and the leader | 1.85, 3.3, 1.83 and 2.66 s | 1.5 s | 0 |
| `bench/rack-then-leader.yaml` | ten racks, each followed by the leader | 1.40 to 2.34 s; about 2.0 at the median | 1.5 s | 0 |

All of them fail. [The journal](../leases/failover.md) says where the time goes.

## An hour of storms

`tenure-lab campaign --storms --for 12m --cores 8` ran on five machines at once, on 2b69764. Each run is one machine's: three servers of one core, and up to 1,500 nodes. Of 72 runs, 52 passed, 9 were void because the lab
fell behind, and 11 failed.

| | pass | void | fail | |
|---|--:|--:|--:|---|
| storms, with leases of 2 to 10 s | 31 | 7 | 0 | one void run lost 20 leases |
| storms, with leases of 500 ms | 0 | 1 | 6 | six of the seven lost leases, from 3 to 63,484 |
| squeezes, with leases of 10 s | 11 | 1 | 2 | the renewals' p99.9 was 2.4 and 2.8 s, against 2. No lease was lost |
| squeezes, with leases of 4 s | 10 | 0 | 3 | those lost 1,904 to 3,356 leases |

After each of 208 faults, all shards were led again within 9.5 s of the worst moment. After each of 34 squeezes, calm returned within 7.4 s.

![Time to recover, against shards lost](recovery.svg)

## Sizing

For each server, at Harrowgate's load. Only this load was measured; [the journal](what-gives-way-first.md) reasons about more.

| | measured | give it | grows with |
|---|---|---|---|
| cores | 1.2-1.9 for the leader's process, and 0.5-1.5 for a follower's. Kernel and tunnel take as much again | 8. Four keep every lease, but a slow machine of four then misses the 2 s | messages, and writes |
| network | on one machine, links of 45,000 packets a second each way were too narrow for a leader with the whole fleet. Spread over three servers they bore the loss of one, and links of 30,000 did not | 45,000 or more. Let renewals ride on heartbeats | nodes, and writes times voters |
| memory | 0.6-0.8 GB, besides the page cache | 4 GB and the state's size | nodes and shards |
| disk | 3.5 GB; in run 7, 6.0 GB while fetching a snapshot over an old state | 3 times the state, and twice what is written during a download | state |
| open files | two sessions a node, spread evenly over the servers; one, if they are short of files | twice the nodes, over the servers that are left after a loss, and 2,048 | nodes |
| adding or replacing servers | 15-59 s with no fault; in run 22, 75 s from a starved follower | | state, over the slowest link or disk |
| distance | zones 10 ms apart made the median renewal about 30 ms, from 12 | | |

Any voter may lead, so size them alike. Give the DNS server room for every node to ask at once.

## Not run

- **`workloads/machines/new-cluster.yaml` on 1,000 machines.** So many could not be had. Its one small rehearsal was spoiled by a wrong start time on one machine.
- Power cuts that drop unsynced writes, partitions, slow disks and jumping clocks, on real machines, since [runs 30 to 44](machines-runs-30-44.md).
- etcd beside this code on real machines.
- Anything longer than six minutes.
