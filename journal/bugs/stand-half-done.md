# stand-half-done: a Stand that was refused had entered 4,096 candidacies

**Fixed.** The parts of a large `Stand` or `Withdraw` are checked together, and started in one step. Found by a reviewer of `e249da6`.

They were sent one after another, and the loop stopped at the first error. A bad name in the second part failed the call after the first had taken effect, and
if the context ended, the later parts were never sent, though the change was said to go on.

Only the cluster's limits can still refuse one part and not another. The error then matches `ErrOutcomeUnknown`.

A sibling: the node changes its own list of candidacies ahead of the cluster, and kept the change when the cluster refused it. After a refused `Stand` with `Unfit`, it declined
that shard for good. A refused change is now undone.

`TestAStandInPartsIsWholeOrNothing` and the story `refused_stand` show it. It cost nothing.
