# failing-nodes-take-turns: two broken replicas passed a shard back and forth

**Fixed.** [choosing.md](../leases/choosing.md) has the design, the other options and the costs.

**How it showed.** Of three replicas at one position, the two with the higher priority failed each promotion. They had 16 to 20 grants in 40 s, the sound one had none, and the status mostly called the shard led.

**Cause.** Only the last releaser was remembered.

**Fix** (`placement/failures.go`). The leader keeps each candidate's failures, and prefers the equal with the fewest. The sound replica leads after 3.2 s and three grants. A shard with three failures counts as unled until a holder lasts.

**Tests.** In `TestTheRightReplicaIsChosenAfter` of `verify/sim`: `some-fail` and `all-fail`.
