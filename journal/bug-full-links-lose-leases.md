# full-links-lose-leases: a fleet that needs far more packets than the links pass loses healthy leases

**Partly fixed.** Found [on real machines](real-machines.md), whose tunnels passed 40,000 to 65,000 packets a second.

**How it showed.** Three servers carried 20,000 nodes, 5,000 routers and a ttl of 3 s. One was lost with a zone. The other two's links were full for over ten seconds, and each sent 10,000 to 25,000 packets a second again. Nearly every lease lapsed. Five servers on the same machines lost none.

**Cause.** Each call or pulse costs a server two packets in. By arithmetic the two links had 27,000 a second for heartbeats, 40,000 for reads and writes, 25,000 for routers, 10,000 for 9,000 handshakes, and 30,000 for the failover. A full link drops them all alike, and a heartbeat that is lost three times is too late.
Credit does notice, and asks for its longest gap. But that saves little where a node makes only two or three calls a second, and routers and notices do not heed it. Each lapse then adds a vacancy.

**A first attempt.** The code is in "Try three ways for other traffic to give way on a full link". Each is one run, on hosts that lost up to four cores and were already behind before the fault.

| | leases lost |
|---|--:|
| nothing | 1,687,134 |
| under a long gap, reads and writes wait for the next heartbeat; and a server that is behind tells a router at most every 420 ms | 766,492 |
| those, and notices slow down with the gap | spoiled: the state was not loaded in time, perhaps for that reason |

In the second, renewals had nearly recovered 7 s after the fault, which they had not in the first. But routers took the slower pulses for silence, and gathered on one server.

## Counting the packets

We then played a quarter of that fleet on links of 13,750 packets a second, on eight cores of a shared machine, and captured every packet.

- Two in five were bare acknowledgements, in both directions. Once an answer takes 40 ms, the server acknowledges each call separately, so slowness adds packets.
- After the fault, 3,333 nodes sent 11,000 messages a second, though their leases needed 3,333. Routers took a fifth of each link, and more once they began to hedge.
- A server told all of its sessions of a new leader at 200,000 packets a second. On real machines it sent 9,000 to 26,000 a second again in the next two seconds. With the slow pace it sent 2,000 to 8,000, mostly to the dead zone, and in one run 16,000.

| one run each | leases lost | unled, s |
|---|--:|--:|
| before | 117,263 | to the end |
| reads and writes wait for a heartbeat, and nodes send no pings | 282,901 | to the end |
| those, and routers and notices slow down | 255 | 8.4 |
| **the hold, which leaves the pings alone** | 0 | 8.1 |

The middle rows are "Try giving way on a full link again, with no pings under a long gap". All four gave up some requests.

## What was kept

**The hold.** While the queue in a server's link stands, its gap goes on rising past 500 ms, by up to 900 more. A node keeps reads and writes for that long, or until a heartbeat takes them along. A router is told at most once in half of it,
and the leader sends as few as 9,000 notices a second. It is the same number as the gap, so it needs no new field, and older nodes ignore what is over 500. A lack of CPU never raises it, so failovers on wide links are as they were.

**One pace for views.** Idle sessions are told at about 5,000 a second, whatever the news. That deleted the two ranks of news.

On real machines, with three servers and the whole fleet ([the runs](real-machines.md#every-run)). "Stolen" is the most of eight cores that a surviving host lost to its neighbours.

| run | | survivors | stolen | leases lost | unled, s | longest wait, s | renewals' p99.9, s |
|---|---|---|--:|--:|--:|--:|--:|
| 88 | neither | s2, s3 | 1.1 | 0 | 6.3 | 2.6 | 1.13 |
| 82 | **both** | s2, s3 | 1.0 | 0 | 7.5 | 1.2 | 0.28 |
| 89 | the views alone | s1, s3 | 1.2 | 12,078 | 9.1 | given up | 1.70 |
| 81 | **both** | s1, s3 | 1.4 | 0 | 8.3 | 1.4 | 0.53 |
| 79 | the hold alone | s1, s2 | 4.2 | 289,335 | to the end | given up | 2.83 |
| 80 | **both** | s1, s2 | 1.2 | 33,543 | 11.7 | given up | 2.21 |

Runs 80 to 82 told views at half of the present pace. The hosts' speed moved from run to run, so only the first two pairs are comparable, and each is of single runs.

**Cost.** Where the links would just have sufficed, as in run 88, the failover takes about a second longer. We chose that, since a lapse stops a healthy primary. A write can wait 0.9 s in its node.
If every path from a server grows longer by over 10 ms, that passes for a full link for up to 10 s.

**What is left.** Run 80 still lost leases. The gap swings between 150 and 1,400 ms about every 1.6 s, and the link drops packets at each low. A slower fall was not tried. A message with a heartbeat, a read and a write still draws three answers.
Routers leave a new leader, so the last follower of three has them all.

**Wrong guess.** That pings were much of the load. The gap already makes a call late only after a second.

**Test.** `TestLeasesOutliveLinksThatAreTooNarrowForAFailover` in `verify/e2e` plays it with `--packets`. The lab used to narrow the links before the fleet had started, and two runs never reached the fault: the first grants took 106 s in one, and stalled in the other.
It now narrows them once the state is loaded. At `c9171e98` its command lost 13,324 leases, and left shards unled for 7.4 s.

## A lapse in the audit

At `ccab0891` the audit failed `slowness-costs-no-lease`, having passed it at `09d4ddbc` and `c9171e98`. The leader was killed while a needed voter fetched 12 MB over 24 Mbit/s. One of four steady nodes had no renewal accepted for 2.0 s, and its lease of 2 s lapsed for 0.27 s. No answer was wrong.

Another caller's heartbeat waited out its whole 1.5 s just then. We suppose that this node's did too, and that it sent no other, since a node has [one renewal at a time](bug-squeezes-lose-leases.md) with a server that asks for a gap.
That is not confirmed, and not fixed, so **the audit can fail by chance.** A second renewal once half of the ttl has passed is the thing to try, against the squeezes.
