# One way to the leader

**Calls about leases go straight to the leader, and reads and writes go by a follower.** That replaced [spreading for an hour](narrow-links.md).
A follower's loss now costs renewals 40 to 240 ms, by how busy the servers are, where it cost half a second. It uses more cores than gathering, and
writes fare worse than under an even spread when one of three small servers is down.

## The problem

Spreading was meant for a full link, but any mass grant set it off. The fleet then had two topologies, a rule for changing between them, and four
patches for the second: homes, sluggishness, a longer allowance for followers, and the hour. While it was spread, a follower's death held up a third of all renewals for about 0.45 s.

## The options

All four are in `3771ac5`. Choose one with `go build -ldflags "-X tenure/internal/core/holder/routing.Topology=NAME" ./cmd/...`.

| name | renewals | reads and writes |
|---|---|---|
| gather | to the leader | to the leader |
| alternate | to the leader and a follower in turn, so that no single failure need be noticed | by the follower |
| split | to the leader | by the follower |
| **overflow** | to the leader, but in turn while it takes over about 20 ms | by the follower |

All judge sessions in one new way. A node used to guess from a session's silence, with five different timeouts. Now a late answer only starts a *trial*, the same heartbeat
on both sessions, and a session is suspected if the other answers well before it. An election delays both alike, so a follower needs no allowance of its own, and a slow
one loses its trials, so it needs no second measure.

## The numbers

Each run had three servers on VMs of four cores, with mutual TLS, and 4,000 nodes on three VMs of eight. Traffic went through tunnels, which took about as much of a server's cores as
its process did. Four such sets of machines ran side by side, and they differed in speed: compare within a set (A to D) where you can. Every run is listed. Times are in ms.

`follower-lost.yaml` with `--style riding`, heartbeats every 500 ms, and the leader losing power at the end. No lease was lost.

| | set | cores | median renewal | longest renewal: follower cut | follower dead | leader dead | longest wait of any call |
|---|---|---|---|---|---|---|---|
| the hour | B | 3.46 | 18 | 472 | 486 | 297 | 555 |
| gather | A | 2.73 | 21 | 285 | 76 | 314 | 1,120 |
| split | B | 3.23 | 14 | 63 | 73 | 516 | 1,250 |
| overflow | C, D | 2.94, 2.98 | 11, 12 | 125, 36 | 41, 39 | 299, 373 | 379, 493 |

`follower-lost.yaml` as it is, with 40,000 renewals a second in messages of their own. That is more than two of these servers can carry, and every run failed its limits. No lease was lost.

| | set | median renewal | p99.9 | longest renewal | longest wait of any call |
|---|---|---|---|---|---|
| the hour | A | 47 | 519 | 694 | 5,479 |
| gather | B | 183 | 1,595 | 2,278 | given up |
| split | C | 263 | 2,386 | 3,655 | 7,087 |
| alternate | D, C | 26, 37 | 250, 328 | 460, 487 | 1,531, 4,753 |
| overflow | A, B, D | 95, 73, 28 | 1,143, 755, 302 | 1,786, 1,617, 514 | given up, given up, 3,555 |

`narrow-links.yaml`, with each server's interface held to 45,000 packets a second. No lease was lost.

| | set | verdict | median renewal | p99.9 | longest wait of any call | rejoin, s |
|---|---|---|---|---|---|---|
| the hour | C | fails: rejoining | 28 | 139 | 677 | 6.7 |
| gather | D | fails | 176 | 1,223 | 3,077 | 3.2 |
| overflow | C, D | passes; fails | 23, 16 | 411, 534 | 1,516, 4,831 | 4.0, 5.1 |

`workloads/machines/main-job.yaml` failed every time. The servers were also stopped too soon for the final reads, so those were not checked.

| | set | cores | longest wait during the swap | leases lost |
|---|---|---|---|---|
| the hour | B | 4.83 | given up | 338,697 |
| overflow | A, C, D | 4.39, 3.94, 4.52 | 6,054, 240, 809 | 11,679, 0, 127,195 |

On one machine of eight cores, with a quarter of the fleet and of its load, `follower-lost.yaml` passed five times of five with overflow. Its longest renewals were 34, 40, 40, 191 and 200 ms, and
its longest waits of any call 139 to 235. It used 1.6 to 2.4 cores, about a fifth more than the old code on the four machines where that passed, with longest renewals of 37 to 150 ms. On the fifth the old code's was 429.
On narrow links of that size the median renewal was 304 to 325 ms with gather, and 5 to 8 ms with each of the others, though the lab fell behind in all those runs.

Short leases, in the first table's story, with five heartbeats to a ttl. With 1 s the rows add, one by one, the three corrections that lead [the wrong guesses](#wrong-guesses). The other tables are from before them.

| 1 s | sets | leases lost | longest renewal: follower cut or dead | leader dead | longest wait of any call |
|---|---|---|---|---|---|
| the hour | A, B, C | 0, 0, 0 | 639, 601, 481 | 227, 210, 254 | 727, 662, 557 |
| overflow | A, B, A, C, D | 209,804; 20; 0; 25,524; 0 | 269, 508, 268, given up, 226 | given up, 877, 392, given up, 611 | given up in four; 727 |
| not to a slower follower | A, B | 5,621; 7,277 | 263, 608 | given up | given up |
| and no trial for a usual wait | B, D | 0, 339 | 431, 188 | 424, 839 | 881, 852 |
| **and each node's own follower** | A, B, C, D | 0, 0, 0, 0 | 142, 238, 173, 201 | 245, 259, 392, 297 | 347; given up, after 1 s, in three |

With 0.5 s, before those corrections, 1,500 nodes lost no lease in two runs. 4,000 nodes lost 154,000 and 177,000, and one of those runs never recovered. That was not repeated afterwards.

## The choice

Gathering is the cheapest, and cannot pass a narrow link. Split passes it, but renewals that name their leases are by themselves too many for a small leader. Alternating carries those
best, but on an idle cluster it puts half of all renewals behind a follower for nothing. Overflow is split while the leader is quick and alternates while it is not. That is a
feedback again, but it is one comparison in each node, with nothing told or dialed.

## Wrong guesses

- **That a crowded leader means a better follower.** With one follower left, it is the more crowded of the two. Heartbeats now turn aside only if it is less than twice as slow.
- **That patience should be cut to fit the ttl.** We first held all of it, round trips included, to an eighth of the ttl. Once answers usually took longer than that, every heartbeat started a trial: a scripted
  cluster that answers in 120 ms was sent 224 heartbeats in place of 100. Now only the fixed part follows the ttl.
- **That a node could stay with any follower that serves.** One follower's absence then gathered every node at the other for good, and the leader's loss left a single server with the whole fleet.
  Each node now draws its follower by lot, and goes back to it.
- **That a call which stays late should be tried again.** One slow write drew a trial every 52 ms. Only a call that no later one has passed counts as late.
- **That sessions can be judged one at a time.** One session's trial sent a heartbeat on another, which was hung up in the same instant, and the client crashed. 5,000 simulated seeds had missed it, and overloaded machines found it at once.
- **That a call may as well be given up after a ttl.** A relayed call crosses one more server, and on servers that run in slices nodes with 2 s leases then never saw an answer (two seeds in 100,000).
  Reads and writes now get at least 10 s. The lab still gives them a ttl, as it does every system.

## What is left

- With one of three servers down, the other follower relays every read and write, and the leader takes none of them. That is probably why writes waited seconds above, where an even spread did better.
- Nothing here was run on one large quiet machine, so the cores and the tail of `main-job.yaml` cannot be set beside the 5.4 and 58 ms from before.
