# Runs 30 to 44, on up to 400 machines

These are of earlier code than [the latest runs](machines-four-cores.md), and mostly on servers of 8 cores. They are the last in which power, networks, disks and clocks were made to fail
on real machines. [The 29 before them](machines-runs-1-29.md) include many failures, and the comparison with etcd.

- **No wrong answer, lost write or lost lease was found in runs 30 to 44, and no request took over 2 s** outside the excused windows.
  Those are the two in each power run when no majority could meet, and they include some seconds of recovery (6 s and 2.5 s in run 37). The longest other wait was 1.8 s, which is little to spare.
- **The largest had 400 machines.**
- **One limit was missed in them.** With servers of 4 cores, the loss of a zone left shards unled for 12.2 s, against 12.
- **Not all the gain is the code's.** The same story had collapsed on 300 machines (run 29). Two [likely causes were mended](../serving/narrow-links.md),
  but the hosts were also quieter this time. The comparison on equal terms is in that entry, on one machine with narrowed links.

## The setting

The machines were virtual, and joined by tunnels about 2 ms apart. A server had 8 cores, unless it says 4, and an 8 GiB data disk. In the small
runs the 4,000 nodes were on ten more machines, and two or three runs went on at once, each on its own machines. Two things about this rig show in every figure:

- A machine's tunnel is one thread, which is nearly full at 70,000 separate messages a second. Tunnel and kernel take 1.5 to 2.5 of a leader's cores, on top of its own.
- Hosts were shared. Some servers lost two cores to their neighbours, and others nothing. The tables give the most that one lost.

The load is `main-job.yaml`'s: 120,000 leases of 10 s, 40,000 renewals, 8,000 heartbeats, 20,000 writes and 2,000 reads a second,
over 2 GB, with mutual TLS and discovery by DNS. The main job sends each renewal by itself, as that workload does. The rest let
renewals ride on heartbeats, as the client does by default, so that what is seen is the fault and not the tunnel. The limits are
`main-job.yaml`'s, and for 3, 5, 7, 3 `harrowgate.yaml`'s. Speeds vary between runs, and processors by up to a factor of two.

Each machine ran [`tenure-lab fleet`](../../docs/evidence/lab.md#on-many-machines), and the records were judged together with a diary of the servers.
Holdings, grants, fencing and every wait over 100 ms were checked exactly, and reads on one shard in 100, as far as [the clocks](#clocks) allow.
A loss of power dropped unsynced writes. Waits were excused for 10 s when all servers lost
power, and for 6.9 s when the old voters were cut from the new. Probes of a server in a zone that was cut off were excused, since the prober was outside it.

## The runs

Runs 43 and 44 are of f9a5942. Runs 32 to 42 are of 1a58e4a, and 30 and 31 of c147afa, which has the same
servers and client. They lack a lane for relayed writes, the rule for what is shed first, the way round a slow follower, and the fix for a rare panic in a node.

Waits are in milliseconds, and "any" is the longest of a request of any kind. Rates are averages over the run, with the time for which nodes were off.

| run | renewals/s offered, served | writes/s served | renewal p50, p99, p99.9, longest | any | leases lost | unled | catch-up | verdict |
|---|---|---|---|---|---|---|---|---|
| 30 echo, 300 machines | 40,376, 40,376 | 19,927 | 6, 13, 31, 73 | 80 | | | | |
| 31 300 machines | 28,810, 28,808 | 14,378 | 11, 31, 163, 606 | 749 | 0 | 10.1 s | 23 s | pass, [once its clocks were measured](#clocks) |
| 32 power, spoiled | 40,138, 40,135 | 19,820 | 10, 34, 379, 949 | 1,160 | 0 | 0.8 s | 45 s | failed: the rig missed the second change and its cut |
| 33 3, 5, 7, 3 new | 39,996, 39,993 | 19,759 | 28, 47, 95, 179 | 296 | 0 | 0.3 s | 18 s | pass |
| 34 echo | 40,006, 40,006 | 19,857 | 8, 223, 347, 496 | 496 | | | | |
| 35 echo, riding | 38,996, 38,996 | 19,937 | 4, 8, 17, 44 | 44 | | | | |
| 36 network | 40,717, 39,425 | 19,373 | 31, 117, 282, 543 | 725 | 0 | 11.5 s | | pass |
| 37 power | 39,932, 39,929 | 19,686 | 12, 40, 95, 789 | 969 | 0 | 0.7 s | 46 s | pass |
| 38 disks and clocks | 40,037, 40,034 | 19,853 | 12, 37, 95, 469 | 692 | 0 | 0.9 s | 39 s | pass |
| 39 main job | 39,763, 39,759 | 19,700 | 15, 87, 152, 355 | 444 | 0 | 10.2 s | 20 s | pass |
| 40 rediscovery | 14,718, 14,717 | 7,264 | 10, 20, 26, 44 | 103 | 0 | 3.1 s | 15 s | pass; all back in 2.0 s |
| 41 network, 4 cores | 40,721, 39,303 | 19,028 | 62, 278, 580, 723 | 1,276 | 0 | 12.2 s | | failed: unled |
| 42 power, 4 cores | 40,113, 40,110 | 19,602 | 12, 80, 411, 957 | 1,204 | 0 | 1.0 s | 42 s | pass |
| 43 echo, 400 machines | 39,821, 39,821 | 19,901 | 8, 26, 56, 80 | 103 | | | | |
| 44 400 machines | 28,588, 28,586 | 14,329 | 12, 195, 496, 762 | 1,802 | 0 | 10.1 s | 32 s | pass |

| run | each server's cores, averaged over the run | each server's most memory, MB | most cores lost to the host |
|---|---|---|---|
| 30 | 0.5 | 94 | 0.0 |
| 31 | 0.6, 0.2, 0.6, 0.5, 0.4, 0.4, 0.3 | 589, 474, 578, 412, 541, 484, 442 | 0.1 |
| 32 | 0.6, 0.5, 0.6, 0.9, 0.7, 0.9 | 676, 630, 726, 506, 489, 620 | 0.2 |
| 33 | 0.4, 0.2, 0.2, 0.2, 0.2, 0.1, 0.1, 1.1, 0.6, 0.7 | 1,100, 433, 420, 503, 483, 534, 476, 527, 506, 453 | 0.3 |
| 34 | 1.1 | 96 | 0.1 |
| 35 | 0.6 | 94 | 0.2 |
| 36 | 1.1, 0.8, 1.0 | 920, 472, 717 | 0.3 |
| 37 | 0.8, 0.7, 0.7, 0.8, 0.7, 0.8 | 932, 597, 548, 648, 503, 548 | 0.4 |
| 38 | 1.3, 0.3, 1.1, 0.9 | 858, 743, 728, 598 | 0.5 |
| 39 | 1.4, 0.3, 1.3, 1.2 | 785, 562, 586, 496 | 1.5 |
| 40 | 0.2, 0.1, 0.2, 0.5, 0.6, 0.5 | 700, 589, 614, 450, 594, 477 | 0.3 |
| 41 | 1.1, 0.7, 0.7 | 757, 760, 795 | 1.3 |
| 42 | 0.7, 0.6, 0.7, 0.7, 0.6, 0.6 | 682, 612, 705, 666, 492, 527 | 0.1 |
| 43 | 0.5 | 96 | 0.0 |
| 44 | 0.6, 0.2, 0.7, 0.5, 0.4, 0.3, 0.3 | 604, 473, 576, 591, 593, 476, 438 | 0.5 |

The first voters come first. The fleet [spread](../serving/narrow-links.md), as it then could, at some point in every run of Tenure, mostly while the state was loading. In run 33 it
did so only after all three changes, so that pass owes nothing to it.

### What failed

- **Run 41, not mended.** The next leader took office 0.2 s after the cut, and waited out a ttl, as it must. Granting the zone's shards then took 1.9 s, against 1.3 s
  with 8 cores. That server lost 1.3 of its 4 cores to its host over the run, but only 0.4 while granting, and dropped no packets, so want of cores is a guess.
  It had also been deposed once with no fault, while the state was loading.
- **Run 32** was spoiled by its script, whose faults came 26 s late. The second change was rightly refused, and the cut fell after the end. Run 37 is its repeat.

### Fault by fault

The longest wait of any healthy node's request, in the ten seconds after each fault, with servers of 8 cores.

| fault | run | longest wait | |
|---|---|---|---|
| the leader loses power, silently | 37 | 262 | a new leader within 0.2 s of the witnessed cut. 317 with 4 cores; 444 in run 39 |
| all servers lose power at once | 37 | excused | restarted after 2.5 s, and led 1.1 s later |
| one old and one new server lose power, while catching up | 37 | 258 | 766 with 4 cores |
| the same while joint; handing over; leaving | 37 | 759; 969; 593 | the leader was hit in the second. With 4 cores 1,204; 1,035; 578, and the leader was hit in the last two. These are 4 to 5 s apart, so their ten seconds overlap |
| the old voters cut from the new for 4 s, while joint | 37 | excused | a leader within 0.15 s of the witnessed healing, with 4 cores too |
| the leader cut from the other servers; mute; deaf | 36 | 382; 454; 443 | three zones, 10 ms apart. Mute and deaf were towards the other servers and nine tenths of the nodes. With 4 cores 471; 788; 623 |
| the leader cut from nine tenths of the nodes | 36 | 301 | no election. 576 with 4 cores |
| a follower cut off | 36 | 103 | 852 with 4 cores |
| 1% of packets lost between zones; 5% of the leader's | 36 | 514; 334 | no election. 651; 529 with 4 cores |
| a zone cut off, with the leader and 30% of the nodes | 36 | 725 | 1,276 with 4 cores |
| 3 to 5; to 7; to three new servers, over the whole change | 33 | 132; 87; 243 | 17, 18 and 16 s. The old machines were destroyed within 0.5 s of the command's return |
| the leader's disk slowed to 20 operations a second | 38 | 619 | it handed over after 0.5 s |
| a learner's disk slowed to 20 MiB/s for 25 s | 38 | 124 | the change took 39 s |
| a server removed while it was cut off returns | 38 | 80 | it retired at once, and the term did not move |
| the leader's disk fills | 38 | 282 | it stopped, and said why |
| that server returns, 20 s behind | 38 | 170 | |
| wall clocks jump by 5 and 10 hours, both ways, on servers and nodes | 38 | 87 | |
| a voter's machine is replaced by an empty one at its address | 38 | 504 | it voted again 18 s after its start, with no command given. The wait came as the machine was destroyed (67 in run 23; the fleet was spread this time) |

The scripts of the earlier runs had not been kept, so these were rebuilt from their records, with the same workloads, seeds and limits. Cuts lasted 12 s where
the records did not say. A stream of datagrams witnessed each cut. By it the zone's was aimed to land at the moment from which shards count as unled; in run 26 it
seems to have been 0.9 s late, and would otherwise have passed, so the better figure shows no gain in the code. No cut outlasted its healing, so run 27's 21 s is still unexplained. The power runs hold each phase of
a change for 5 s, and are judged against 48 s for catching up.

A clock that jumps back to before a certificate was issued makes that certificate not yet valid. New connections in that state were not tried.

## On 300 and 400 machines

Seven servers, one machine for DNS and the operator, and the rest, of one core each, for the fleet: 10 to 14 nodes to a machine. At this size the
tunnels are opened on demand, so every machine sent each server a packet every 12 s or so to keep them open. The story is run 29's.

| at | | run 29, 300 machines | run 31, 300 | run 44, 400 |
|---|---|---|---|---|
| 10 s | a follower is replaced under load | refused | 18 s; longest renewal in its first ten seconds 52 ms | 32 s; 250 ms |
| 55 s | a tenth of the nodes lose power | writes had stopped | led again in 10.1 s | 10.1 s |
| 85 s | the leader's machine is destroyed | missed the leader | longest wait 749 ms | 1,802 ms |
| 110 s | every node loses power, and all servers are replaced | 23 s | 23 s | 15 s |
| 165 s | every node starts, knowing no live server | back in 20 s; 11 elections | back in 1.9 s; none | 2.0 s; none |

The 1.8 s was a write, in the second after the election. The next leader's link dropped 1,500 packets in that second, as the calls that had been held were answered.
That is the thinnest margin that we know of.

## Clocks

Run 31 was first judged to have **two holders, twice**. Both times node 299 seemed to be granted a shard 54 to 66 ms before its last holder sent the release that
freed it. The judge had been told that clocks were within 25 ms of true. So every machine's clock was measured, by round trips of 1 ms to one server: that node's was 69 ms behind the
median, and no other was more than 32 ms from it. The order of its tokens alone gives 67 ms.

Rather than allow more, the judge now [corrects each record](../../docs/evidence/lab.md#on-many-machines) by its measured clock, and allows 2.5 ms for each machine. All the runs on this page were judged so. Planted
overlaps of 6 and 10 ms were caught. But clocks drift apart by up to 19 ms in eight minutes, so an overlap under about 25 ms could still be missed. Run 44 passes uncorrected too.

## Not run

- The small runs on f9a5942, and any run of this code on hosts as starved as those of runs 18 to 29.
- A change of all servers under load on the large clusters: there the fleet is off by then, as that story needs.
- etcd beside this code, with TLS, or with a lease for each shard.
- Anything longer than six minutes.
