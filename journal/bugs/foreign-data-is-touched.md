# foreign-data-is-touched: another shard's data, or data from before Tenure, was overwritten, relabelled or adopted

**Fixed.** Found by model testers in five ways, on the real programs of 699a9561.

**How it showed.** A Redis of another shard that was still loading was told to follow. A wrong line's demotions and readings stored the wrong name. A standby from before Tenure copied an empty holder.
A MariaDB standby that was given another shard's dump went on following, and the next promotion relabelled it. PostgreSQL's rebuild script replaced the data of another shard.

**Cause.** The stored name was read once, by an examination that could fail, and over another connection than the one that acted.

**The fix.** Each demotion, reading, promotion and following is [judged on the connection that acts](../databases/one-contract.md), and data whose owner cannot be read is admitted for nothing.
Data with no token is replaced only if it is already a copy of that holder's. The rebuild hook runs only when the driver has just shown the data to be the shard's, and never for data that is foreign.

**The cost.** A Redis standby from before Tenure that missed its primary's first reign must be emptied by hand.

**Tests.** `TestWhatEachReplicaIsAdmittedFor` in `internal/database`; `TestAnotherShardsServerIsNotTouched` and `TestAStandbyFromBeforeTenureFollowsOnlyItsOwnPrimary` in `internal/database/redis`; `TestForeignDataIsNeverRebuilt` in `internal/cli/sidecar`.
