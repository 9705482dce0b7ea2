# full-links-lose-leases: a fleet that needs far more packets than the links pass loses healthy leases

**Open.** Found [on real machines](../runs/real-machines.md), whose tunnels passed 40,000 to 65,000 packets a second.

**How it showed.** Three servers carried 20,000 nodes, 5,000 routers and a ttl of 3 s. One was lost with a zone. The other two's links were full for over ten seconds, and each sent 10,000 to 25,000 packets a second again. Nearly every lease lapsed. Five servers on the same machines lost none.

**Cause.** Each call or pulse costs a server two packets in. By arithmetic the two links had 27,000 a second for heartbeats, 40,000 for reads and writes, 25,000 for routers, 10,000 for 9,000 handshakes, and 30,000 for the failover. A full link drops them all alike, and a heartbeat that is lost three times is too late.
Credit does notice, and asks for its longest gap. But that saves little where a node makes only two or three calls a second, and routers and notices do not heed it. Each lapse then adds a vacancy.

**What was tried.** The code is in "Try three ways for other traffic to give way on a full link". Each is one run, on hosts that lost up to four cores and were already behind before the fault.

| | leases lost |
|---|--:|
| nothing | 1,687,134 |
| under a long gap, reads and writes wait for the next heartbeat; and a server that is behind tells a router at most every 420 ms | 766,492 |
| those, and notices slow down with the gap | spoiled: the state was not loaded in time, perhaps for that reason |

In the second, renewals had nearly recovered 7 s after the fault, which they had not in the first. But routers took the slower pulses for silence, and gathered on one server. None of it was kept.

**What would help.** Heartbeats need a way that other traffic cannot fill, or routers and second sessions must be told to stay away.

**Test.** `TestLeasesOutliveLinksThatAreTooNarrowForAFailover` plays it with `--packets`. **It does not yet show this bug.** Its command was run twice on quiet VMs of 32 EPYC cores, and neither run reached the timed period.

| commit | what happened |
|---|---|
| `69ddf734` | The first grants took 106 s. Then a process of the fleet ended with status 2, before the routers had started. Its log was not kept, so the cause is unknown |
| `b56ff466` | 29,303 of the 2 million shards were held, and no more for 36 s, so the lab gave up. Nodes logged that a server did not answer |

Both verdicts say `lost_leases=0`, because nothing was measured. The test fails outright on such a run. So the test gives `--narrow-late`, and the links narrow only once the fleet has started.
[The stall of the first start](first-start-stalls.md) has a page of its own.
