# nodes-keep-a-lost-configuration: nodes called the servers of the next reshape strangers

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A growth was lost, and the loss accepted. The next reshape had the lost one's number, so nodes kept the lost list, and a healthy primary was demoted.

**Cause.** Nodes take only a higher number, and only the leader of a term that is no lower. The acceptance raised neither.

**Fix.** Both go on from the [epoch](../consensus/epochs.md). Nodes need no change, so those that were built earlier are cured too.

**Test.** `TestALostHistoryThatReturnsAfterItsLossWasAcceptedChangesNothing` in `verify/sim/world`, with the planted bug `epoch-keeps-the-term`.
