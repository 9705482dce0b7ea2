# failed-promotions-leave-a-doubt: the only replica with every commit was kept out, though nobody had led since

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md), for nodes that give epochs or ordered numbers. With bare numbers the shard waits by design, and says why. The rest of this page is from before that.

A model saw `TestAcceptancePostgresIsInDoubtWhenTheKernelHasTakenItsMemory` fail once, on a busy machine. It came with [the rule that a doubt is a reason to wait](../leases/floors-and-doubts.md#a-doubt-is-a-reason-to-wait).

**How it showed.** PostgreSQL's primary crashed. Both standbys were granted the shard in turn, and rightly refused their promotions, since they lacked commits. The primary returned, and nothing was granted again.

**Cause.** We matched it from the nodes' logs, which do not have the leader's reason. The primary was doubted beyond the position of the hindmost standby. The other standby was further than that, and so passed for one with later writes.

**Fix.** A doubt records the furthest position at which a promotion has begun, until a lease ends under which the holder may have led. If no undoubted replica has got beyond that, nothing has been written, and the doubt does not count.

We did not simply drop the doubts of a failed promotion. A former holder that has withdrawn would not be doubted again at the next grant.

**Test.** `TestPromotionsThatFailGiveUpNoWrites` in `internal/core/placement`.

**Cost.** A field in the record of a doubt.

**A second fix.** A model that tested `41cb1156` found two ways in which the shard still waited, each in 3 runs of 3. `e5991674` and `6091f358` have neither.
In one, all servers had restarted, and forgotten how the last lease ended. The doubt's record is now enough there. So that it is true, a doubt that reaches the log after its lease has ended does not say that nobody has led. The tests are `TestServersThatRestartRememberThatNobodyHasLed` and `TestALateDoubtDoesNotSayThatNobodyHasLed`.

**What is left.** A standby may replay further during its failed promotion, which passes for a write: `TestAStandbyThatReplaysInAFailedPromotionKeepsNobodyOut` is expected to fail.
We did not take `NEVER_LED` alone for proof that nothing was written. A promotion hook can fail after its database has begun to take writes, and the wait would then become a loss.
The shard also waited in 3 runs of 5, both before and after the second fix, when a standby's `hold` was killed among its promotions. A lease that ends so may have been led.
