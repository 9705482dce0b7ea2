# lost-leader-wakes: a paused leader of a lost history had every working server set its data aside

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** The lost history had a later configuration, and nobody had accepted its loss. When its leader woke, both servers that were serving became spares.

**Cause.** A server that [has parted](../consensus/epochs.md) gave way to any leader in office with a later configuration. One that wakes says that it is in office, though nobody follows it.

**Fix.** By its own clock, the leader must have finished work that began half a second after the parting. So a lost history is set aside that much later.

**Test.** `TestALostLeaderThatWakesSetsNobodyAside` in `verify/sim/world`.
