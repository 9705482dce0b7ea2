# lost-history-is-remembered: before a loss is accepted, a retired server can stop the cluster

**Open.** Found by a model, in the simulator, while it built [epochs](../consensus/epochs.md). No answer is wrong, and the data is set aside, not deleted.

**How it showed.** A swap was lost, and the old voters served again. Before anybody had accepted the loss, a server that had retired in the lost history was started. It showed that s1 had once stored more, and s1 set its data aside.

**Cause.** Its state is a beginning of both histories, or it has none, so no stamp tells against it. And its evidence is true: that disk was put back.

**Why it stays.** The same evidence is what ends an old majority that is serving beside the real cluster. To ignore it would turn a stop into two holders. Once the loss is accepted, it is ignored.

**Test.** `TestARetiredServerOfALostHistoryStopsNothingBeforeTheLossIsAccepted` in `verify/sim/world`, which is expected to fail.
