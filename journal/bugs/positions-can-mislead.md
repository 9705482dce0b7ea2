# positions-can-mislead: a position can be of another history

**Narrowed.** The journal admitted it, and a model that read `699a9561` listed it.

**How it shows.** With bare numbers, a standby that copies a former primary, or a forked disk that returns after `node rebuilt`, wins with its fork. An epoch from another cluster wins once this cluster's tokens have passed it.

**What was narrowed.** After a restore, bare numbers that differ wait for an operator. A replica with another shard's live token gets no first grant.

**What is left.** A bare number says nothing of its history, so only an epoch cures the first two. The third needs the cluster's id beside each stored token, which was not tried.

**Test.** `TestAnEpochOfAnotherClusterNeverWins` in `internal/core/placement` is expected to fail.
