# edges-of-a-bar: a node could lose its evidence, or be barred for a loss that had been accepted

**Fixed.** Both were found by reading, and shown by tests on the simulated clock. Neither was seen on real processes.

**The evidence.** The leader refuses a heartbeat whose certificate no longer covers the node's shards before it looks at the stamp. That refusal carried the leader's own stamp. If a fork had passed the node's
revision, the node kept the new stamp, and its next process was served with no alarm. The refusal now has no stamp. To check the stamp first was rejected: a heartbeat that is only ahead of a slow
leader would then go round the fence. The test is `TestARefusalThatComesBeforeTheCheckOfAStampGivesNone`.

**The late bar.** A node that first called while an acceptance was on its way through the log was barred just after it. The operator then had to accept the same loss twice. A bar now does nothing but end the incarnation
if its revision has been given up. The test is `TestABarThatFollowsTheAcceptanceOfItsLossRaisesNoAlarm`.
