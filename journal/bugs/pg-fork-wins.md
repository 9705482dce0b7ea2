# pg-fork-wins: a replica that had been promoted by hand, reset or forked was believed

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A standby that was given `pg_ctl promote`, and a primary that was given `pg_resetwal`, each had the highest offset and won. A forked former primary took its successor's timeline from an archive, and confirmed commits that it could never replay.

**The cause.** An offset was believed whoever had written it, and a standby was connected first and examined afterwards.

**The fix.** Led data is a fork if its timeline has no signature, if that timeline has a record which follows no other, or if it last ran as a primary on another node's timeline. All three are read from [the files](../databases/postgres-files.md) before a start, and noted in `tenure.forked`, since the start erases the last. A server starts sealed, and is connected only once the end of its WAL lies in the holder's history. A fork is copied and never rewound. `tenure.adopt` is the way out.

A reset [passes unseen](pg-reset-is-recycled.md) if more than `wal_keep_size` is then written by hand on the last primary, which recycles its record.

**The cost.** A start waits for the WAL to be read since the last checkpoint.

**The test.** `TestAcceptanceAStandbyThatIsPromotedOrWrittenToByHandIsAFork`, `TestAcceptanceAResetIsAForkUntilAnOperatorAdoptsIt` and `TestAcceptanceAForkIsNotConnectedAndAHungArchiveStopsNoFailover`. Our copy of the script for a hand promotion starts its three members two seconds apart, and does not wait for the first to be reported as primary.
