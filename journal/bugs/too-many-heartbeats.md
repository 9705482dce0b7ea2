# too-many-heartbeats: far more heartbeats than the servers can carry lose leases

**Open.** Listed by a model that read what was known of `e5991674`.

**How it shows.** In the simulator, three servers kept a hundredth of their two cores for 6 s, under the load of 4,000 nodes with a ttl of 2 s. There were 300 lapses with each of four seeds.

**Cause.** The servers have the CPU for less than one heartbeat from each node in a ttl. The losses of earlier runs were not traced. [Milder squeezes](squeezes-lose-leases.md) have a page of their own.

**No rule of pacing can cure that case.** In a ttl each server has 40 ms of CPU, and its loop, which is one thread, at most 20. By the simulator's costs a heartbeat takes the leader 21 µs if it comes directly, of which 4 are the loop's, and 6 µs of the loop if it is relayed.
So at most 1,066 of the 4,000 can come directly, and one heartbeat from each node then takes the loop 21.9 ms. That is with nothing for Raft, and no slack in any lease. Only a cheaper renewal, or a longer ttl, would do.

**Test.** `TestMoreHeartbeatsThanTheServersCanCarryLoseNoLease` in `verify/sim/squeeze` is expected to fail. It plays the first of those seeds.
