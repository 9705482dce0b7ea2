# What the record is not told

Model testers of `699a9561` found about twenty ways to lose writes in the choice of a holder. None was in the rule. In each, the record had not been told something, and the rule took that for the harmless case. Version 11 has all the changes to applied state, under one set of rules.

| the record did not know | it passed for | at version 11 |
|---|---|---|
| the quorum, before a holder had set it | none | candidacies declare it, and all members answer |
| that a reign had begun | no writes | each holder is read once |
| the replicas, after a restore or an accepted loss | there being no others | the record names them, and all answer |
| reports that an earlier leader had missed | none missed | the count is logged |
| why a position was final | an orderly stop | the record says that it is exact |
| anything, once the last candidacy had gone | a new shard | the record stays until the shard is retired |

## Declared quorums

We weighed three meanings for a quorum that only candidacies declare.

1. **Treat it as in force, and take n−k+1 answers.** Nobody has tracked the members' restarts, so two emptied disks would elect a laggard.
2. **Wait for all members whenever the record lacks it.** That is safe, but a first holder that died before its call would stop the shard. So would a standby whose file was changed before the primary's.
3. **Wait for all, and log the winner's quorum with the grant.** We chose this. In a shard that has been led here, a declaration counts only if every entry makes one, since the last holder may be the one that does not.

A new shard whose n−k+1 answers are all empty starts at once. They show that no write was confirmed under that quorum. A member that is off may have data from before Tenure, which a driver then refuses to overwrite.

The grant carries one bit, and each server reads the quorum from the winner's candidacy. The names would have added to an entry that can already be too large.

## Learning of a reign

The last token alone cannot serve, since a winner may die before it stores it, and the shard would wait for nothing. So the holder is asked. An auction only sets a bit for that, in a line that it had already, and the round of holders asks in idle time. Shards with a quorum are asked only in their first reign.

## Data without a token

A replica at epoch 0 with an offset may be a standby from before the first holder, or the latest data with its token deleted. The model of choosing has only the first, and called the new wait needless in seven of its settings. Under a quorum we kept the wait, and excused that case in the model's property of liveness. Without one, our first rule let any such standby stop every failover, which an end-to-end test showed. There it takes the node's word that it is unsure. To compare offsets instead would be exact for PostgreSQL, but a Redis that has lost its token has lost its offset too.

## Questions that follow from the state

A review of every auctioned shard would have cost a cache miss for each grant of a mass failover. The count of risks already reads every record after any change, at 128 shards a tick, so it asks whatever is due. Events only make that sooner.

## Not done

A holder that is cut off writes for a ttl beyond its last report. Only the holder could end that, by ceasing to write when its reports go unanswered.
