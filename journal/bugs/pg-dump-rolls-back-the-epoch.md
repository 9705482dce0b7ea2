# pg-dump-rolls-back-the-epoch: a restored dump gave a lagging standby the highest epoch

**Fixed.** A model tester found it in 699a9561.

**How it showed.** `pg_restore --clean` put an old token into `tenure.epoch`. A standby that had missed the restore won the next failover, and 50 of 50 confirmed rows were rewound away. A URL that named another database of the server did the same.

**The cause.** The epoch was an ordinary row.

**The fix.** The epoch is the token with which the timeline was signed, and is read from [the files](../databases/postgres-files.md). The table is still written, for applications and for the release before. It is believed only for a timeline which that release began, and only if it is above the last signature.

**The cost.** After `pg_upgrade` the data has no epoch, so its first grant needs `--accept-loss`. A `hold` of 699a9561 has the bug until it is upgraded.

**The test.** `TestAcceptanceNoStatementChangesTheEpochOrStopsAPromotion` and `TestAcceptanceWhatTheReleaseBeforeStoredIsLedOn`.
