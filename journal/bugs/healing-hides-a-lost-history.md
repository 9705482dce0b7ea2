# healing-hides-a-lost-history: healing replaced the only server with the lost writes, and the status fell silent

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** A running server had the only copy of 20 writes, and the status named it. After `--dead-after` it was replaced as dead, and set its data aside. `health --strict` then said `healthy`.

**Cause.** A server with another history counts as silent, and the healer went by silence.

**Fix.** The healer takes it for heard. An operator's reshape, or the repair of another server, still makes it set its data aside, since it cannot tell that from [the real cluster beside an old majority](../consensus/epochs.md).

**Test.** `TestHealingLeavesAServerWithALostHistoryAlone` in `verify/sim/world`.

**Cost.** The cluster tolerates one failure fewer until an operator chooses.
