# stolen-certificate: the runbook's way to keep a node from all shards did not

**Fixed.** The page was wrong, and now gives the way that works. Nothing that the servers do has changed. Found by a reviewer of `e249da6`.

**How it showed.** A node was drained, and its lease revoked. It registered again, stood for the shard, was granted it as the last resort, and wrote. The runbook had said "drain it first to keep it from all shards".

**The cause.** The sentence contradicted `node.proto`, which has a drained node lead a shard that nobody else will. That is meant: [a drain must not leave a shard unled](drain-leaves-a-shard-unled.md).

**The fix.** The runbook says what a drain does, and sends whoever has lost a key to replace the authority. On three real servers that cut the thief off, and cost 20 other nodes no lease.

**The tests.** None can fail for a page. `TestADrainedCandidateIsTheLastResortIfTheOthersAreDead` holds the behaviour, and `TestRotationNeedsNoRestartAndSurvivesHalfWrittenFiles` the replacement.

**What we did not do.** A drained node whose lease an operator revokes could be barred until the drain is undone. But revoking is also how an operator ends a drain that is stuck, and the shard would then stay unled. One certificate still cannot be cut off alone.
