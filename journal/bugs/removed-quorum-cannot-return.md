# removed-quorum-cannot-return: an operator removed a quorum that `hold` would not set again

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** `lease quorum --remove` succeeded for a shard whose files gave copies. A laggard later won without 200 confirmed writes.

**Cause.** Only a change that needs a reading was checked against the holder.

**Fix.** An operator cannot remove a quorum that the holder declares. If every node declares one and the record has none, all members must answer.

**Cost.** None.

**Test.** `TestAnOperatorCannotRemoveAQuorumThatTheHolderDeclares` in `internal/core/placement`.
