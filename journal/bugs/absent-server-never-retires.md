# absent-server-never-retires: retired servers did not answer one that had missed an epoch

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** A server was down through an acceptance and two swaps. It reached only retired servers, and never learnt that it had been removed.

**Cause.** Only members answered an envelope from before the [epoch](../consensus/epochs.md).

**Fix.** So does any server that knows a later configuration, as for other gossip. It costs nothing.

**Test.** `TestAServerThatMissedAnEpochHearsOfItFromRetiredOnes` in `verify/sim/world`.
