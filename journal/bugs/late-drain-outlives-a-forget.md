# late-drain-outlives-a-forget: a delayed drain struck the name's next machine

**Fixed.** Found by a model that tested e5991674.

**How it showed.** The node was forgotten, and another registered under its name, before the drain came.

**Cause.** The new node inherited the old one's date.

**Fix.** A new node's date is its own registration, once any node has been forgotten.

**Test.** `TestALateOrderUndoesNoNewerOne` and `TestEveryDatedCommandIsTriedLate` in `internal/core/state`.

**Cost.** It is in force from version 9.
