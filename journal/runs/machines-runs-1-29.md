# Earlier runs on real machines

These led to the fixes that [runs 30 to 44](machines-runs-30-44.md) have; that page has the setting. Most of runs 18 to 29 failed a limit, and in runs 27 and 29 healthy nodes lost leases.
No wrong answer or lost write was found in any. Their clocks were not measured, but taken to agree within 50 ms.

## Runs 18 to 29

Runs 18 to 27 are of c3501e3, and 28 and 29 of 82f51f0. Between the two lie a fix for a disk that hangs in a read, and one for nodes whose server is cut off
from the majority. Waits are in milliseconds, and "any" is the longest of a request of any kind. Rates are averages over the run, with the time for which nodes were off.

| run | renewals/s offered, served | writes/s served | renewal p50, p99, p99.9, longest | any | leases lost | unled | catch-up | verdict |
|---|---|---|---|---|---|---|---|---|
| 18 network, 4 cores | 40,388, 39,067 | 18,631 | 62, 297, 504, 771 | 5,934 | 0 | 13.9 s | | failed: wait, unled |
| 19 power, 4 cores | 40,109, 40,105 | 18,838 | 31, 287, 1,323, 2,140 | over 10 s | 0 | 2.2 s | 52 s | failed: p99.9, wait, catch-up |
| 20 echo | 39,996, 39,996 | 19,687 | 28, 397, 499, 637 | 653 | | | | |
| 21 main job | 39,697, 39,693 | 17,395 | 277, 1,552, 1,842, 2,278 | 3,552 | 0 | 15.6 s | 19 s | failed: p99.9, wait, unled |
| 22 3, 5, 7, 3 new | 40,024, 40,020 | 19,614 | 40, 221, 553, 3,284 | 3,553 | 0 | 3.8 s | 75 s | failed: wait |
| 23 disks and clocks | 39,943, 39,939 | 19,829 | 17, 34, 73, 348 | 910 | 0 | 0.7 s | 61 s | failed: catch-up |
| 24 echo, riding | 39,013, 39,013 | 19,924 | 6, 13, 22, 47 | 73 | | | | |
| 25 rediscovery | 13,731, 13,730 | 6,842 | 17, 31, 73, 103 | 103 | 0 | 7.2 s | 20 s | pass; all back in 4.5 s |
| 26 network | 40,435, 39,135 | 19,200 | 31, 158, 300, 709 | 869 | 0 | 12.8 s | | failed: unled |
| 27 power | 39,991, 38,147 | 18,070 | 18, then over 10 s | over 10 s | 119,863 | 35 s | 106 s | failed: every limit but memory and rejoining |
| 28 echo, 300 machines | 23,636, 23,636 | 10,632 | 6, 47, 80, 124 | 150 | | | | incomplete: 121 of 292 machines did not join |
| 29 300 machines | 22,196, 22,188 | 4,584 | 193, 2,347, 3,881, over 10 s | over 10 s | 11,736 | 45 s | 23 s | failed: probes, and every limit but memory and catch-up |

| run | each server's cores, averaged over the run | each server's most memory, MB | most cores lost to the host |
|---|---|---|---|
| 18 | 1.2, 0.9, 0.6 | 1,041, 603, 611 | 0.6 |
| 19 | 0.8, 0.7, 0.7, 0.5, 0.6, 0.7 | 997, 583, 645, 525, 367, 504 | 0.5 |
| 20 | 1.5 | 101 | 0.1 |
| 21 | 1.8, 0.3, 0.9, 1.3 | 1,050, 428, 504, 522 | 0.8 |
| 22 | 1.1, 0.6, 0.5, 0.5, 0.4, 0.2, 0.2, 1.0, 0.3, 0.5 | 1,143, 428, 441, 524, 322, 307, 284, 544, 336, 382 | 1.2 |
| 23 | 1.5, 0.3, 0.9, 0.6 | 1,089, 589, 579, 380 | 0.8 |
| 24 | 0.9 | 94 | 0.0 |
| 25 | 0.2, 0.1, 0.1, 0.6, 0.5, 0.9 | 1,018, 426, 453, 447, 422, 571 | 1.1 |
| 26 | 1.4, 0.9, 1.2 | 976, 594, 639 | 0.5 |
| 27 | 1.2, 0.8, 1.1, 0.7, 0.7, 0.9 | 972, 639, 560, 515, 398, 484 | 0.9 |
| 28 | 0.4 | 58 | 0.1 |
| 29 | 0.2, 0.6, 0.4, 0.1, 0.4, 0.4, 0.5 | 425, 779, 743, 10, 577, 532, 591 | 0.5 |

The first server is the one that led while the state was loaded.

### What failed, and why

This is what we knew at the time. [Narrow links](../serving/narrow-links.md) says what was then found and mended.

- **Runs 18 and 19 failed on four cores,** perhaps for want of them, though runs 16 and 17 had met the limit on waits with four. Runs 26 and 27 repeat them on eight, which is an easier test, and do not replace them. The leader's process used 1.1 to 1.5 cores, but its machine 3.3 of 4, with 0.4 to 0.8 lost to the host.
  The median write then took up to 1 s. The longest waits were writes of the busiest nodes. A node may have 1,024 writes open, which we take to be why theirs queued.
  So the sizing table came to say 8, and the two stories were run again with 8, as runs 26 and 27.
- **Run 21** was behind from its first second, before any fault. The echo shows that this load nearly fills a tunnel, and Tenure's leader also sends the log through it.
  But Tenure's median was ten times the echo's, and run 3, on older code, had 37 ms. We did not establish whether the machines or the code made that difference.
- **Run 22.** Its long waits came in the seconds when newcomers, their snapshots installed, were fed from the log: 1.5 s with two of them, and 3.6 s with three and
  six other followers. The leader's host was not short then, so the likely cause is that log on the leader's link. The first change took 75 s
  because one snapshot came at 40 MB/s, from a server that was losing up to two cores. The old machines were destroyed 16 s after the command returned, not at once as in run 8.
- **Run 23.** The learner whose disk had been slowed took 39 s over its snapshot and 21 s over the log, 1.1 s too long in all. The leader's exit on a full disk is meant, and was not counted against it.
- **Run 26.** The next leader took office 1.25 s after the cut, and must wait a whole ttl from then. Granting 36,000 shards took 1.5 s more.
  That is within the ttl + 5 s allowed when the leader is lost as well, but not within this workload's 12 s.
- **Run 27.** The old voters were cut from the new while joint, and the cut was lifted after 4 s. Yet new TCP connections between the two sides timed out, on five
  servers, until 21 s after it. A leader took office 0.2 s after they succeeded, and the change went on. By then every lease had run out. We believe that the network stayed
  cut, but nothing outside Tenure was watching it, so that is not proven. Runs 6, 17 and 19 made the same cut, and had a leader within 5 s of it.
  Before that, its first change took 106 s, with snapshots of 53 to 58 s. That delay also put the loss of power that was meant for the joint phase before it.

To aim faults at a change, the power runs hold each phase. The hold was 9 s in runs 5 and 6, which missed the limit of 60 s on catching up.
It was then shortened to 5 s. By our estimate that takes 12 s off, so runs 19 and 27 are judged against 48 s.

### Fault by fault

The longest wait of any healthy node's request, in the ten seconds after each fault, with servers of 8 cores.

| fault | run | longest wait | |
|---|---|---|---|
| the leader loses power, silently | 27 | 442 | a new leader within 0.4 s |
| all servers lose power at once | 27 | excused | restarted after 2.5 s, and led 1.8 s later |
| one old and one new server lose power, while catching up | 27 | 244; 1,041 | twice. The download resumed |
| the same while handing over; while leaving | 27 | 1,279; 1,052 | the leader was hit in the first. While joint: 980 in run 17, and 3,445 in run 19 |
| the leader cut from the other servers; mute; deaf | 26 | 457; 446; 551 | three zones, 10 ms apart. Mute and deaf were towards the other servers and nine tenths of the nodes; run 7's sides may have differed |
| the leader cut from nine tenths of the nodes | 26 | 336 | no election |
| a follower cut off | 26 | 348 | |
| 1% of packets lost between zones; 5% of the leader's | 26 | 311; 428 | no election |
| a zone cut off, with the leader and 30% of the nodes | 26 | 869 | |
| 3 to 5; to 7; to three new servers, over the whole change | 22 | 229; 1,474; 3,553 | 75, 22 and 31 s |
| the leader's disk slowed to 20 operations a second | 23 | 910 | it handed over after 0.8 s |
| a learner's disk slowed to 20 MiB/s for 25 s | 23 | 139 | it got no vote until it had caught up |
| a server removed while it was cut off returns | 23 | 87 | the term did not move |
| the leader's disk fills | 23 | 494 | it stopped, and said why |
| that server returns, 20 s behind | 23 | 62 | 1,472 in run 9 |
| wall clocks jump by 5 and 10 hours, both ways, on servers and nodes | 23 | 103 | |
| a voter's machine is replaced by an empty one at its address | 23 | 67 | it voted again 24 s after its start, with no command given |

A clock that jumps back to before a certificate was issued makes that certificate not yet valid. Open connections went on; new ones in that state were not tried.

## On 300 machines

Seven servers, one machine for DNS and the operator, and 292 for the fleet, with 13 or 14 nodes each. All but one of those had one core. At this size the
tunnels are opened on demand, so every machine sent each server a packet every 12 s or so to keep them open. The same script had passed on 108 machines at a tenth of the load (run 15).

| at | what was meant | what happened in run 29 |
|---|---|---|
| 0 s | the load begins | renewals took over 1 s at once, and the leader was deposed at 4 s. No write was served from 6 to 27 s, nor from 41 to 69 s. Renewals went on, mostly in under 1 s |
| 10 s | a follower is replaced | refused: the leader counted only one of the three as up |
| 55 s | a tenth of the nodes lose power, for 15 s | it fell in the second stop of writes |
| 85 s | the leader's machine is destroyed | that server had not taken up the handover before, so a follower was destroyed |
| 110 s | every node loses power, and all servers are replaced | done in 23 s, with no load; the old machines were destroyed within 6 s |
| 165 s | every node starts, knowing no live server | the last was back after 20 s. There were 11 elections in 35 s, leases just granted ran out, and it had not settled when the run ended at 210 s |

No answer was wrong. A leader's process used 1.0 to 1.8 cores, and its machine 3 to 5.7, of which one lost 2.9 to its host for a time. So the process was not short of cores,
and we suspect its one tunnel, shared by 292 peers and by Raft. The network was poor: for the echo, 121 machines could not reach the server within 30 s. But the 171 that could had a p99.9 of 80 ms,
so **the echo does not show that the network alone would have failed the run**, and a fault in the code since run 13 is not ruled out. Either way,
a leader that falls behind in this manner is deposed again and again, and Tenure did not recover by itself in the time that it had.

A first try, on other servers, had loaded only 77% of the state in the 126 s allowed, and left nothing to judge. For run 29 that time was doubled, and loading took 40 s.

## Runs 1 to 17

| run | commit | renewals/s offered, served | writes/s served | renewal p50, p99, p99.9, longest | any | leases lost | unled | catch-up | verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 echo | 41c2fef | 40,046, 40,046 | 19,738 | 17, 355, 514, 707 | 720 | | | | |
| 2 main job | 41c2fef | 39,758, 39,755 | 19,242 | 34, 459, 682, 1,429 | 1,432 | 0 | 11.1 s | 17 s | failed: the lab's probes |
| 3 the same, nodes spread | 41c2fef | 39,759, 39,755 | 19,322 | 37, 302, 547, 1,057 | 1,073 | 0 | 10.4 s | 28 s | failed: the lab's probes |
| 4 echo, riding | cebfac2 | 39,220, 39,220 | 19,901 | 8, 20, 26, 37 | 47 | | | | |
| 5 power | 3e5f89b | 39,997, 39,994 | 19,816 | 14, 40, 259, 425 | 542 | 0 | 0.6 s | 102 s | failed: catch-up |
| 6 power again | 3fccce2 | 40,029, 40,025 | 19,697 | 13, 40, 186, 872 | 1,000 | 0 | 0.9 s | 62 s | failed: catch-up |
| 7 network | 2d98e56 | 40,348, 39,313 | 19,308 | 31, 138, 406, 878 | 1,119 | 0 | 12.5 s | | failed: unled |
| 8 3, 5, 7, 3 new | 2ccdd12 | 39,973, 39,969 | 19,735 | 28, 56, 87, 282 | 334 | 0 | 0.5 s | 24 s | pass |
| 9 disks and clocks | 2ccdd12 | 39,972, 39,969 | 19,772 | 14, 67, 190, 1,107 | 1,472 | 0 | 1.1 s | 43 s | pass |
| 10 rediscovery | 2d98e56 | 14,229, 14,228 | 7,117 | 9, 26, 47, 73 | 105 | 0 | 5.9 s | 17 s | failed: rejoining |
| 11 the same | 3fccce2 | 5,488, 5,487 | 2,272 | 18, 2,560, 3,555, 5,519 | over 10 s | 0 | over 40 s | 16 s | failed: collapse |
| 12 the same | cebfac2 and 6ba7d0a | 13,728, 13,727 | 6,979 | 10, 31, 44, 67 | 103 | 0 | 6.3 s | 17 s | pass |
| 13 100 machines | 7da0491 | 28,619, 28,618 | 14,287 | 14, 73, 116, 436 | 625 | 0 | 10.2 s | 23 s | pass |
| 14 echo, 108 machines | bc82daa | 3,859, 3,859 | 1,991 | 4, 6, 9, 14 | 422 | | | | |
| 15 108 machines, a tenth of the load | bc82daa | 2,891, 2,891 | 1,462 | 5, 10, 22, 167 | 188 | 0 | 10.2 s | 4 s | pass |
| 16 network, 4 cores | 283e8d4 | 40,691, 39,317 | 19,147 | 28, 145, 277, 439 | 656 | 0 | 12.9 s | | failed: unled |
| 17 power, 4 cores | 283e8d4 | 40,057, 40,053 | 19,504 | 20, 193, 847, 1,394 | 1,818 | 0 | 1.3 s | 44 s | pass |

Their servers averaged at most 2.8 cores and used at most 1.35 GB. In runs 16 and 17 no server lost more than 0.1 cores to its host.

- **Runs 2 and 3** were within every limit, but the lab sent its probes on a connection to a process that had lost power. Runs 5 to 13 gave a restarted server up to 6 s of
  grace for that, without which run 5 has seven failed probes. From run 14 there is no grace: the lab hangs up once nothing listens, and no probe of a restarted server has failed.
- **Runs 5 and 6** held each phase for 9 s. In run 5 all three newcomers also fetched from one follower. They are now dealt out over the followers.
- **Runs 7 and 16** took 2 s and 1.7 s to grant a lost zone's shards again. Grants are now [gathered](../leases/mass-grants.md), which has not been enough. In run 7 two spares also failed to start,
  because a server of the run before held their port.
- **Run 9** passed, but a returning voter was fed as fast as the leader's link allowed. The bytes in flight to a follower were cut from 8 MiB to 2.
- **Run 10:** the last node was back after 6.1 s, against a limit of 5. The fleet had overflowed the DNS server's queue, and a lost packet cost 2 s. The client now asks again after 150 to 450 ms (79cae4f).
- **Run 11:** the leader looked at all 120,000 vacancies every 25 ms, and its invitations ran out before it read their answers. Of 4,208 acquires a second, 345 were granted. That work is now bounded (6ba7d0a).
- **Run 13** had the whole load and run 29's story, on 92 machines of ten parts each.
- **Three tries left nothing to judge.** One at run 9 met the port that was held. One at run 17 had not loaded its state by the start. One at run 16 lost its records; its servers'
  logs show two elections with no cause but the healing of a cut between the leader and 3,600 nodes.

## etcd on the same machines

etcd 3.7.5 went through the main job's story with a lease for each node, in plain text, as [tuned for it](../proof/etcd.md). It
fell behind before the first fault.

| | renewals/s offered, served | writes/s served | renewal p50 | leases lost | unled | replacing a server | cores | most memory |
|---|---|---|---|---|---|---|---|---|
| etcd | 38,757, 23,248 | 3,052 | 4.8 s | 388,518 | 149 s | 101 s | 2.3, 3.1, 1.8, 3.1 | 13.4 GB |
| Tenure, run 3 | 39,759, 39,755 | 19,322 | 37 ms | 0 | 10.4 s | 28 s | 2.7, 0.5, 2.5, 1.8 | 1.2 GB |

It gave no wrong answer in that run. An earlier one did as badly, but our script for the replacement gave up too soon and never
finished it. There the judge found 604 shards with two holders, after five changes of leader. That record is gone, but the same
has since been reproduced and [traced to etcd](../proof/etcd.md#whose-the-wrong-answers-are), whose deposed leader goes on revoking leases.
