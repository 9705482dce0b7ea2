# slow-heartbeat-stops-a-failover: a dead holder with a long heartbeat was taken to have ignored its probes

**Fixed.** Found by a model that tested f76ffb45. [The new rules of doubts and floors](../leases/floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** A holder with a heartbeat of 10 s and a `max_lag` was killed, and no standby was ever chosen.

**Cause.** A dead node passes for live for two heartbeats, which were over 15 probes.

**Fix.** The shard is marked only if the holder has just been heard from.

**Test.** `TestTheSilenceOfADeadHolderWithALongHeartbeatStopsNoFailover` in `internal/core/placement`.
