# pg-failed-clone: a clone that could not be stamped made the node forget what it had acknowledged

**Fixed.** The witness forgets the figure only once it has stopped vouching for the old data.

**How it showed.** Found by reading, and then reproduced. A finished clone could not be stamped, as on a full disk, so the node kept its old data. That then lost the end of its WAL, the primary died, and the node promised as if it had everything. A row was lost.

**The cause.** `errors.Join(n.claim(…), n.forgetAcknowledged(0))` took the second step though the first had failed. The end of a rewind did the same.

**The fix** is `claimInstead` in `witness.go`, for both. For the same reason a node no longer takes up a follower's role when its start has failed. It costs nothing.

**The test.** `TestAcceptancePostgresKnowsWhatItHasAcknowledgedAfterACloneHasFailed` lost a row without the fix.
