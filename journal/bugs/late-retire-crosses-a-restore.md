# late-retire-crosses-a-restore: a copy of a retirement deleted keys that had been restored

**Fixed.** Found by a model that tested `671975ec`. e5991674 has it too.

A shard was retired by mistake, and a backup restored at the same addresses. A retry of the dated JSON request then deleted the restored key, in 3 runs of 3. The command was safe, since it names its cluster.

**Cause.** The leader vouched for every date after the backup's revision, and the old cluster had gone on from there.

**Fix.** A dated retirement that deletes is `TOO_OLD` if its date is before the history's first revision, or if a restored cluster has yet to raise its revision. That covers an accepted loss too.

**Cost.** A retirement that is running when a loss is accepted must be run again.

**Test.** `TestARetirementFromBeforeARestoreIsTooOld` in `internal/core/lease`, and the planted bug of this name. The simulator's specification follows no restore and no accepted loss, so it allows no refusal for them.

**Later.** A `node/forget` had no such check, and both kinds of deletion took effect between the showing of a loss and its acceptance. Both are now refused then, since a date is a bare number and names no history.
Before the loss shows, nothing tells that date from one of this history: that is [lost-history-goes-unseen](../consensus/assumptions.md#lost-history-goes-unseen). `TestADeletionThatIsDatedInALostHistoryTakesNoEffect` in `verify/sim/world` failed in all three ways.
