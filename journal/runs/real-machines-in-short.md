# On real machines

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/performance.md) has the present state.

One machine hides a good deal: its servers share a disk and a clock, its network never queues, and a killed process keeps its
unsynced writes. These runs gave each server a machine of its own. Each story's latest run is below, and is of a build shortly before this one. [The journal](real-machines.md) has every run.

- **The lost zone misses its target of 4.5 s, and of 5 s until routed.** Six losses took from 7.2 s to over 27 s, and healthy leases lapsed in five. When the leader's loop fell far behind, it was still behind at the end of the run.
- **Power cuts and a lost majority lose no write, and never give two holders.** With the failsafe, 4,000 nodes kept all their leases but 15, each granted in the last second before an outage. The run with 20,000 nodes was void.
- **The brief's story fails on 1,000 machines,** with no wrong answer and no lost write. Five and seven servers bore the load. Three did not once one was lost, since their links were full.
- **Three servers were too few for 20,000 nodes.** With one lost, the others' links were full, and [nearly every lease lapsed](../bugs/full-links-lose-leases.md).

## The setting

The machines were virtual, on shared hosts, and joined by tunnels 2 to 3 ms apart. A tunnel is one thread. It passed 35,000 to 65,000 packets a second among 27 machines, and 13,000 to 30,000 among 1,000.
Hosts lost from none to five of their eight cores to their neighbours, and processors differ by up to a factor of two.

Every run has mutual TLS, servers of eight cores, quorums with a replica in each zone, and leases that ride on heartbeats. The stories are in [`workloads/machines`](../../workloads/machines), and [the lab's page](../../docs/evidence/lab.md#on-many-machines) has the commands.
Holdings, grants, fencing and every long wait are checked exactly, and reads on one shard in 100.

## The runs

| story | machines | leases lost | longest unled | longest wait | verdict |
|---|--:|--:|--:|--:|---|
| `lost-zone.yaml`: 20,000 nodes, 2 million shards and 5,010 routers lose a zone, and the leader of five | 27 | 0 to 317,551 | 7.2 s to over 27 s | given up in five of six | **fails** all six times. Routed after 7.6 s at best. The three runs of the latest build took 13.8, 17.7 and over 27 s |
| `five-cuts.yaml`, with the failsafe: 4,000 nodes; two of five servers lose power, then all, and then three for a minute | 27 | 15 | 0.5 s | 0.8 s | **fails** for those new leases alone. Waits are excused during each outage, and for 15 s more |
| `large-cuts.yaml`: the same with 20,000 nodes | 27 | 274,326 | | given up | **void:** the fleet's machines were full in each outage. Before that, the loss of two servers made requests wait over 3 s |
| `brief.yaml`: 4,000 nodes and 2 GB; growth to five and seven servers, two swaps of all, and the loss of the leader, a zone and the fleet | 1,000 | 1,315 | 22.6 s | given up | **fails.** After the leader's loss nothing was committed for 15 s. A swap took 73 s against 60, and a node's return 11 s against 5 |

No record has a wrong answer or a lost write. One run of the lost zone has no final reads, since they got no answer.

[The page on sizing](../../docs/operate/sizing.md) has what each server used.

## Run only on earlier versions

[Partitions, slow disks and jumping clocks](machines-runs-30-44.md), [squeezes and leases of one second](machines-four-cores.md), and [etcd on the same machines](machines-runs-1-29.md#etcd-on-the-same-machines).
