# slow-at-full-size: mass events at 2 million shards take two to four times their targets

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Run the lab's workloads for [mass events](../leases/mass-events.md#what-is-left) with 20,000 nodes and 2 million shards. A restart of the fleet or an orderly stop of a zone leaves shards unled for about 20 s, a zone's drain takes 73 s, and some writes are given up.

**Cause.** One goroutine at the leader makes and applies every grant, at about 4 µs a shard in a failover, and more in a handover.

**A cure to try.** Divide the shards among several goroutines, with each entry's tokens reserved in advance.

**Test.** `TestTheLargeFleetRestartsInTime` in `verify/e2e` (slow) is expected to fail.
