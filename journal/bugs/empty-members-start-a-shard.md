# empty-members-start-a-shard: empty members got the first grant beside one that had data

**Fixed** after a restore or an accepted loss, and **open** for data from before Tenure. Found by a model tester. `699a9561` has both cases.

**How it showed.** A shard with 2 of 2 was made after a backup, and confirmed 500 writes. Tenure was restored, and one member's disk was replaced. That member's `hold` started first, and it led with nothing. The same happens with no restore, if a database is adopted and the `hold`s of its empty standbys start first. So it does if the database with the data takes over 5 s to answer.

**Cause.** A shard with no lease starts on n−k+1 empty members, which is one of two, or two of three. That shows that nothing was confirmed under the quorum only if no member has been emptied. It says nothing of older data. And a shard that is newer than the backup has no record that could say that it was restored.

**Fix.** In a cluster that has ever been restored or has accepted a loss, every declared member must answer.

**Cost.** In such a cluster a new shard does not start with a member off, unless an operator accepts the loss.

**What stays open.** To the servers, a member that is off with data looks just like one that is off with none. The cure is to wait for all members always. That would end the start of a pair's primary before its standby exists, which the drivers' tests rely on, and was not tried. A driver refuses to overwrite the older data, but hooks need not.

**Tests.** `TestEmptyMembersStartNoShardThatALostHistoryMayHaveLed` in `internal/core/placement`. `TestEmptyMembersPassOverNoDataFromBeforeTenure` there is expected to fail.
