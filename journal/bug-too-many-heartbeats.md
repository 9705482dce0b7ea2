# too-many-heartbeats: far more heartbeats than the servers can carry lose leases

**Open.** Listed by a model that read what was known of `e5991674`.

**How it shows.** In the simulator, three servers kept a hundredth of their two cores for 6 s, under the load of 4,000 nodes with a ttl of 2 s. There were 300 lapses with each of four seeds.

**Cause.** The servers have the CPU for less than one heartbeat from each node in a ttl. The losses of earlier runs were not traced. [Milder squeezes](bug-squeezes-lose-leases.md) have a page of their own.

**Test.** `TestMoreHeartbeatsThanTheServersCanCarryLoseNoLease` in `verify/sim/squeeze` is expected to fail. It plays the first of those seeds.
