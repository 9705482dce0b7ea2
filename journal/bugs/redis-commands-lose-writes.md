# redis-commands-lose-writes: FUNCTION FLUSH or CONFIG REWRITE on a primary could lose confirmed writes

**Fixed.** The page warned of both, and a model that read the manual listed them.

**`CONFIG REWRITE`** takes `replicaof` out of a primary's file, and saves the standbys' logins. The server could then restart as a master that its standbys copy. Each check and demotion now puts the line back.
A server that starts as a replica of nobody gives no copy, so saved logins, and so `ACL SAVE`, do no harm. A crash within half a second of the command still restarts it as a master. Under a quorum it has every write then, and `hold` demotes it as soon as it answers.

**`FUNCTION FLUSH`** erases the mark until the next check. In a failover just then, the replicas that had the flush offered epoch 0, and lost to one that was behind. Such a replica now gives no vote, so the shard waits.
With no quorum it holds the others up by saying that it may have more. The driver tells it from data from before Tenure by its standby's login, which a restart forgets.
That alone was not enough: the guard saw the fall and declined, and a shard with no quorum goes on without one that declines. So there it answers. The cluster heeds that once it has read the shard's first holder, a moment after the first promotion.

**Rejected.** Taking `FUNCTION FLUSH` from every user would have spared the wait, and would refuse a command that is harmless nearly always.

**Tests.** `TestAPrimaryStartsAsAReplicaAfterAConfigRewrite` and `TestAStandbyThatHasLostItsMarkSaysThatItMayHaveMore` in `internal/database/redis`, and `TestAStandbyHasFallenUntilItIsBackOrBeginsAnew` in `internal/cli/sidecar`.
`TestAcceptanceAShardWithNoQuorumWaitsForAStandbyThatHasLostItsToken` is in `verify/e2e`.
