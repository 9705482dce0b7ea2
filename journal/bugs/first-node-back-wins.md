# first-node-back-wins: after the fleet was cut off, shards went to whichever replica came back first

**Fixed.** [choosing.md](../leases/choosing.md) has the design, the other options and the costs.

**How it showed.** Twelve shards had replicas at 1000, 900 and 5. All nodes were cut off for 25 s and let back at one instant. Six shards went to a replica that was behind, one of them to position 5.

**Cause.** A vacancy waited 150 ms for its other candidates, and nodes redial over about 2 s.

**Fix** (`placement/returning.go`). A choice among candidates that have all just come back waits, for a bounded time, for those that have not. All twelve now go to position 1000.

**Tests.** In `TestTheRightReplicaIsChosenAfter` of `verify/sim`: `fleet-cut-off`, `fleet-restarts` and `servers-away`, and `zone-lost` for the cost.
