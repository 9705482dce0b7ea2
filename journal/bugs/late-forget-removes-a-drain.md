# late-forget-removes-a-drain: a delayed forget removed a later drain

**Fixed.** Found by a model that tested e5991674.

**How it showed.** The node came back undrained.

**Cause.** A forget was compared only with the node's registration.

**Fix.** It is compared with all that goes with the node: its drain, moves to it, and pauses that keep shards for it.

**Test.** `TestALateOrderUndoesNoNewerOne` and `TestEveryDatedCommandIsTriedLate` in `internal/core/state`.

**Cost.** It is in force from version 9.
