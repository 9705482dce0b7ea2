# wait-outlasts-its-remedies: the advice for a wait on a doubt did not always work

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). `tenure node rebuilt` ends a mark. The rest of this page is from before that.

Found by a model that tested f76ffb45. The waits are cases of [doubt-stops-a-failover](doubt-stops-a-failover.md).

**How it showed.** A former primary had stood still ahead of the holder. That crashed and restarted with all its data, and nobody led, though the reason said to bring it back.
Nor did a drain prevent a wait when the holder died just as the former primary returned.

**Cause.** Only the very process that led, or a floor, can say that a replica is beyond the shard's history. A drain counts only once the replica has been compared.

**What was done.** The reason and the manual now say when each remedy works.

**What failed.** We let the holder's next process say so too, if it was not below its last report. That cured the first case. But with readings 3 s old, `TestNoGrantLosesWritesThatALiveReplicaHas` then lost writes in 5 of 600 runs:
a holder that returned short of its last writes condemned a sound standby. So it was removed.

**Test.** `TestAHolderThatRestartsWithItsDataBearsOutTheStandbys` in `internal/core/placement` is expected to fail.
