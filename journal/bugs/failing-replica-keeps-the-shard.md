# failing-replica-keeps-the-shard: a replica that stores its token and then fails keeps all others out

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** With epochs and no bound, let the winner's promote hook store the token and fail, every time. It is then the furthest, and is tried again for ever beside a standby that has all of the applications' writes.

**Cause.** Nothing shows that it took no write under those tokens. [Only a bound](../leases/epochs-and-quorums.md) lets another pass it.

**A cure to try.** A release as `NEVER_LED` could vouch that no write was taken, if the hook promised that.

**Test.** `TestAReplicaThatFailsAfterStoringItsTokenGivesWay` in `internal/core/placement` is expected to fail.
