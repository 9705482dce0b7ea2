# jitter-holds-calls: a link whose delay varies is taken for a full one

**Partly fixed.** Found in a review of [the hold](bug-full-links-lose-leases.md#what-was-kept). All figures are single runs on a shared machine.

**Cause.** A server takes its link for full if, for 100 ms, every echo is over 10 ms slower than the quickest of the last few seconds.
That compares the best of ten echoes with the best of hundreds, so enough jitter passes for a queue. One such interval multiplies the gap by 2.25 and a good one by 0.8.
The gap therefore grows if only a quarter of the intervals are unlucky.

**How it showed.** Three idle servers talked through a proxy, which delayed their bytes by a random time in each direction and kept them in order. We read each server's credit 40 times.

| most extra delay each way | readings with a hold, of 120 |
|--:|--:|
| 0 | 0 |
| 10 ms | 13 |
| 20 ms | 99 |
| 30 ms | 119 |

Before there was a hold, 30 ms gave a gap of 250 ms or more in 117 readings. But a gap delays only a node that has just sent another call, and a hold delays a lone call too.

A route that gets longer has the same effect until the old round trip is forgotten. In the lab, 50 nodes sent a heartbeat each second, and we delayed what the leader received by 15 ms.
For six seconds the slowest writes took 0.95 s, and afterwards 0.04 s. Without the hold they took 0.2 to 0.5 s. No renewal took over 33 ms, and no lease was lost.

**Options.** The first was built, at 1,000 calls a second.

| option | drawback |
|---|---|
| Ask for a hold only at a server that carries thousands of messages a second | one more constant, and a large fleet on such links would still be held |
| Require lost packets as well, from `TCP_INFO` | Linux only, and a link with a deep queue loses little |
| Compare with the usual best of an interval, and not the best of all | a queue that stands would become the usual in half of the time |

**Tests.** `TestAnIdleLinkThatJittersAsksForNoHold` passes, and `TestABusyLinkThatJittersAsksForNoHold` is expected to fail.
