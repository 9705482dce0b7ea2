# The large fleet, and the brief's, on real machines

**Packets are what these machines run out of.** Two faults that one machine had hidden were mended: routers' news filled the links in a failover, and the last follower of three got the whole fleet.
[A third](../bugs/full-links-lose-leases.md) is open. [The manual](real-machines-in-short.md) has the setting.

## The questions

Each was written down before its cluster was started.

1. **Is a lost zone led again in 6 s with 20,000 nodes, TLS, five servers of eight cores and a real network?** On one machine of 32 cores the servers have four cores each, share one disk, and leave the fleet
   eight cores, which it filled. No run there has a network that queues. We began with six hosts of eight cores, and eight machines of four for the fleet.
2. **Does a fleet still fill one server's link,** as it did [on 400 and 600 machines](machines-runs-45-62.md#on-400-and-600-machines)? Nineteen machines did not predict that, so the smallest cluster that answers it has 400.
3. **Does the rule for restarts bear power cuts that drop unsynced writes,** under the brief's load? One machine can only imitate those. It needs three hosts.
4. **Does the brief's story now pass above 400 machines?** The most that could be had was 500.

## Every run

All had mutual TLS, `--style riding` and `--sample 100`. "Stolen" is how many of a host's eight cores went to its neighbours at the time that mattered.

| run | story; machines | build | unled, s | longest wait, s | leases lost | routers, s | verdict |
|---|---|---|--:|--:|--:|--:|---|
| 63 | `large-fleet`; 14 | 0faa6d88 | 8.4, and 18.1 at the return | given up | 0 | 1.68 | void. The zone's 6,666 nodes restarted on three machines. The swap took 50 s, and so met the fault |
| 64 | `large-fleet`; 27 | A | 7.46 | 0.89 | 0 | 1.48 | **fails.** 1 to 2 stolen from the leader. The hosts left before the final reads had ended |
| 65 | `lost-zone`; 27 | A | 5.72 | 0.71 | 0 | 1.51 | **fails** for routers. None stolen from the leader |
| 66 | `new-cluster`; 400 | b8feaf04 | 10.8 | 6.18 | 0 | | **fails** for that wait, and for a swap of 63 s |
| 67 to 70 | a lost leader of three, at 30,000 writes a second; 15 | see below | | 0.35 to 0.51 | 0 | | void: the fleet was late |
| 71 | `power-cuts`; 15 | | | | | | spoiled: we started it too late to load the state |
| 72 | `power-cuts`; 24 | 12ba669b | 0.52 | 0.23 | 0 | | pass |
| 73 | `large-fleet`; 27 | 12ba669b | 6.31 | 1.67 | 0 | 0.68 | **fails** for that, and for a rejoin of 5.46 s. 1 to 2 stolen from the leader |
| 74 | `lost-zone` with three servers; 27 | 12ba669b | 22.5 | given up | 1,939,846 | 13.4 | **fails** |
| 75 to 77 | the same without the return; 24 | [experiments](../bugs/full-links-lose-leases.md) | | given up | 766,492 and more | | **fail**; one was spoiled |
| 78 | `new-cluster`; 500 | 5ddf701e | | given up | 115,967 | | **fails,** and its record is incomplete |

A is 0faa6d88 with the first change below.

## Routers' news filled the links

In run 63 the followers took in up to 75,000 packets a second during the failover, and sent 5,000 to 20,000 a second again. The leader's loop was a quarter idle.
A batch of news gathered for longer only once it used half of a budget of *cores*. Servers of eight cores could afford nearly 20 batches a second for each of 1,700 routers, and each message is a packet that draws another.

A batch now gathers for 120 µs for each watcher that the last one woke, up to the same 200 ms. In runs 64 and 65 the peak was 55,000 packets, and nearly all that was sent again was for the dead zone.
Run 64 also had more machines for the fleet, and one more follower at the fault, so the gain is not this change's alone. Charging the link a fixed number of bytes for each message was not built: it would starve a low `--watch-rate`.

In runs 64 and 65 the latest router was the one that records every change of the whole map. The lab has it in one process with nine more of that size, and its machine lost one or two cores of four. In run 73 it was 0.1 to 0.3 s behind the other nine. That was not traced further.

## The last follower got the whole fleet

In run 66 no write was given up, and there was no needless election, where run 61 had nine. But nodes prefer any follower to the leader. When one server of three was dead, the other follower's tunnel was full, at 30,000 packets a second,
while the leader had 2,000 to 10,000. Delay did not move them: the leader saw a queue on the way to its only peer, took that for its own, and asked for a gap, and reads and writes never move to a leader that does.

A leader that hears only one other voter is now a home like any other. That needs no feedback. In turn, on the same machines:

| run | | packets a second: follower; leader | until calm, s | renewals' p99, ms |
|---|---|---|--:|--:|
| 67, 69 | before | 62,000; 5,000 to 13,000 | 6.9, 7.0 | 117, 42 |
| 68, 70 | after | 36,000; 38,000 | 0.4, 0.9 | 48, 48 |

The price is that such a leader's loop has half of the fleet's calls first hand. Splitting only while the follower asks for a gap was not built, since the fleet would gather again each time that it worked.

## Run 78

From 71 s, s6's host lost five of its eight cores, and had about 1.4 for the server, the kernel and the tunnel. It was deposed. Its successor s5 had lost three or four. When s5 lost power at 90 s, the majority needed s6, and no leader took office
until s5 was back 12 s later. Nearly every lease lapsed. [An old fault of the election](../bugs/stuttering-majority.md) fits the logs, and is partly mended. The run was not repeated.

We also let the hosts stay only 25 s, which was too little for the final reads. The records of about 25 of the fleet's machines were not ready when the rest were gathered. The judge therefore reports 3,571 live tokens that nobody had asked for.
The five that it shows are all held by nodes below 120, and a shard counts as unled from the first instant, which fits missing records. The records were not kept, so **this run has no verdict on answers.**

## Wrong guesses

- **That the leader's loop would be the limit,** as it is on one machine. It was only once the links had room, and then mostly for stolen time.
- **That a longer swap meant a slow download.** In run 66 one newcomer left its follower within seconds, and all three then shared the other at 50 MB/s each. With no load the same swap took 22 s. That is unmended.

## Run 78's reports, on one machine

A model that tested e5991674 played run 78's story at a tenth of its size. The whole record had no wrong answer, though 11,882 of 12,000 leases lapsed. Judged without one fleet machine's part, it had 1,259 breaches, and those shown were of tokens that nobody had asked for.
A second run gave 0 and 1,203. So a missing record gives just those reports. Run 78's own records are gone, and it can have no verdict.
