# Runs 45 to 62: short leases, and a new cluster

Every run on real machines since [those of 2b69764](machines-four-cores.md), failed and spoiled ones too. That page has the setting.
The stories are in [`workloads/machines`](../../workloads/machines); those with a ttl under 10 s were in its `short-leases` at 4ef5ed0, but for the storm, which is `workloads/storm-short-leases.yaml`.

Servers had machines of four cores, and the fleet ten machines of two, unless a row says otherwise. All runs had mutual TLS, `--style riding` and `--sample 100`.
Waits are in milliseconds. A request is given up after a ttl.

| run | story, ttl | build | renewals: p50, p99, p99.9 | longest wait | leases lost | unled | catch-up | verdict |
|---|---|---|---|--:|--:|--:|--:|---|
| 45 | `new-cluster`, 10 s | A | 13, 87, 147 | 3,686 | 0 | 11.2 s | 20 s | **fails**; mended |
| 46 | `power-and-network`, 2 s | A | 15, 194, 496 | 1,066 | 0 | 0.7 s | 3 s | pass |
| 47 | `slow-servers`, 2 s | A | 11, 382, 520 | given up | 1,587 | 2.8 s | 7 s | **fails**; mended |
| 48 | `storm-short-leases`, 2 s | A | 11, 200, 300 | given up | 0 | 6.1 s | 6 s | **fails** |
| 49 | `power-cuts`, 2 s | A | 10, 65, 319 | 643 | 0 | 0.4 s | | pass |
| 50 | `three-five-seven`, 2 s | A | 18, 192, 622 | given up | 1,558 | 1.2 s | 37 s | **fails**; mended |
| 51 | `new-cluster`, 10 s | B | 17, 181, 265 | 878 | 0 | 11.6 s | 34 s | pass |
| 52 | `slow-servers`, 2 s | B | 17, 395, 534 | 1,629 | 0 | 1.8 s | 4 s | pass |
| 53 | `rack-then-leader`, 1 s | B | 21, 220, 385 | 677 | 0 | 2.7 s | 4 s | **fails**: unled |
| 54 | `three-five-seven`, 2 s | C | 17, 199, 634 | 1,695 | 0 | 1.3 s | 34 s | pass |
| 55 | `new-cluster`, 10 s, in 991 parts on 16 machines | C | 19, 197, 262 | 2,571 | 0 | 11.8 s | 24 s | void: the lab fell behind |
| 56 | `new-cluster`, 10 s | D | | | | | | never began: the default quota refused the state |
| 57 | `rack-then-leader`, 1 s | D | 17, 212, 491 | given up | 0 | 2.3 s | 2 s | **fails**: unled, and one heartbeat |
| 58 | `rack-then-leader`, 1 s | D | 20, 209, 519 | 793 | 0 | 1.9 s | 2 s | **fails**: unled, and the p99.9 |
| 59 | `rack-then-leader`, 1 s | D | | | | | | spoiled: half of the fleet never started |
| 60 | `new-cluster`, 10 s | D | | | | | | stopped after 125 s and not judged; it was only to try a quota of 4 GiB |
| 61 | `new-cluster`, 10 s, on 400 machines | D | 12, 1,029, 2,327 | given up | 0 | 27.2 s | 31 s | **fails** |
| 62 | `new-cluster`, 10 s, on 600 machines | D | 159, 1,599, 3,361 | given up | 0 | 13.1 s | 88 s | **fails** |

A is e249da6. B has the fixes of 2df263f, and C those of f686d12 too. D is 9fc1f49, in which [a new leader goes on with the count](../leases/last-seen.md).

## What failed

- **Runs 45, 47 and 50** were three ways for a node to go on waiting for a dead server. [The journal](../serving/hedging.md#three-ways-to-wait-for-the-dead) has each. Runs 51, 52 and 54 are the same stories after the fixes.
- **Run 48, not mended.** A third of 480,000 shards were granted again between 2.5 and 6 s after the fault, at 25,000 to 70,000 a second. The limit is 5 s. Meanwhile some 880 reads and writes were given up or took over 2 s, nine in ten of them at three nodes with very busy shards.
- **Run 55** was void, but its long waits look like run 48's. While the zone's shards were being granted, a node that wrote 200 times a second got a dozen answers or fewer in most fifths of a second, for 1.5 s. Credit is the same for every node, so the busiest queue at their own gates.
- **Run 56.** The default quota is an eighth of the disk, and the disks had 8 GiB. Later runs set `TENURE_QUOTA=4GiB`, and used 3.1 GB of each.
- **Run 57.** One heartbeat, sent 0.3 s after an election, was never answered, while its node's next ones were. We did not trace it.
- **Run 59.** Five parts started while the last run's first host still told the time, and refused to join a run that had begun. The judge reports the keys that they never loaded as lost, and the record as incomplete.

## On 400 and 600 machines

A request for 1,000 machines was refused. We had 400, and added 200 while run 61 went on, which may have disturbed it. Nine were hosts of eight cores, on which each server was confined to four. The rest had one core, and 6 to 11 nodes each.
At this size tunnels open on demand, so each machine sent each host a packet every 10 s. Both runs used the same nine hosts.

Each host noted its packets, its drops and the CPU that it lost to its neighbours, once a second. Every stretch of long waits that we looked at had drops in it.

| | packets dropped by each host's interfaces, over the run |
|---|---|
| run 45, on 19 machines | none on seven; 92 and 2,904 |
| run 51, on 19 | none |
| run 61, on 400 | 1,129 to 17,205 |
| run 62, on 600 | 3,135 to 88,029 |

- **Run 61, the leader lost.** The two servers that were left each took in 70,000 to 95,000 packets a second, and dropped up to 570. Their processes used about a core, and they lost almost none to neighbours. Some 54,000 writes took over 2 s, until the third was back.
- **Run 61, the fleet's return.** 96,000 shards were granted in 6 s. Then the hosts dropped up to 2,800 packets a second, and two lost one or two cores. Servers accused each other of silence, and eight terms went by in 12 s, with hardly a grant for six of them.
- **Run 62, the first 90 s.** The first leader's host was losing 3.5 cores and dropping packets before the load began, and there were four elections in 8 s with no fault. Then the traffic gathered on the leader. It took in 100,000 packets a second and dropped up
  to 1,400, while one follower had 10,000. About 456,000 writes were given up, a quarter of those due. We believe that nodes left their followers because the leader's full link delayed what those relayed, which filled it further, but the record does not have
  the nodes' choices. The replacement took 88 s, so the leader that lost power at 90 s was still an old one. Once the new servers led, the longest wait was 0.3 s until the next fault.

Neither is mended. Credit follows what waits in a server, and nothing waits there when packets are dropped before they reach it.

## A rack and then the leader

The longest time unled, in seconds, with leases of 1 s. The limit is 1.5. Run 53 was on other machines than the other two.

| the leader is lost after | 0.05 | 0.15 | 0.25 | 0.35 | 0.45 | 0.55 | 0.65 | 0.75 | 0.85 | 0.95 s | median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| run 53 | 2.70 | 2.04 | 2.18 | 1.96 | 2.10 | 1.70 | 1.55 | 1.62 | 1.68 | 1.70 | 1.83 |
| run 57 | 1.84 | 1.72 | 1.54 | 1.79 | 1.55 | 1.78 | 2.28 | 1.93 | 1.86 | 1.84 | 1.81 |
| run 58 | 1.69 | 1.65 | 1.86 | 1.68 | 1.92 | 1.75 | 1.55 | 1.83 | 1.94 | 1.70 | 1.72 |

## Power and clocks

In run 49 the lab did not run the servers, so that each loss of power could drop what had not been synced. Twice all three lost power, about a second apart, and were started within 2 s of the last; waits were excused for 15 s, and were
calm again after 7 and 9. In between each lost power alone, 8 s later than the workload says. Two servers' wall clocks and those of 400 nodes were set 5 or 10 hours forward, and back again. Clocks were not measured in this run, so an overlap under 200 ms
would not have been seen. In the others that bound is 4 to 8 ms.
