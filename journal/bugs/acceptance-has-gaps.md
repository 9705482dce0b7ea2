# acceptance-has-gaps: `accept-loss` lets nodes in beside the leases of the lost history

**Fixed** at version 10, as the last section says. An earlier cure was built, and taken out again. Found by a model, by reading, while it built [epochs](../consensus/epochs.md).

**How it shows.** A node that is cut off holds a lease of 60 s from the lost history. Just after `accept-loss`, another node wins the same shard, under a higher token. A promotion whose intent was lost can likewise land beside the next.
It needs an acceptance within a ttl of the lost history's last renewal.

**Cause.** A restore waits out both, and an acceptance waits for neither. The shards of readmitted nodes wait 10 s, for another reason.

| tried or weighed | outcome |
|---|---|
| The command waits for the longest ttl, and only then accepts; `hold` then waits as after a restore | Built, and it closed the gap. Taken out, since a command that used to return at once then outlasted the timeouts of the scripts that call it |
| A restore's embargo, from the acceptance | It stops every failover and etcd's keep-alives for a minute, even if only one node had lied. Programs that acquire just after the command, as they may, are refused. Leases that the kept history has granted already still run beside the lost ones |
| An embargo only for the shards that the evidence names | The evidence names none. A heartbeat has tokens, which mean nothing in this history, and the node that matters is the one that is cut off |
| Count from the first bar, or from the servers' start | It is as long when it matters. And an old majority may have served beside the real cluster until a moment ago |
| An embargo that is lifted for a shard once that is provably safe | It never is before the minute is up, as shown below |
| An embargo, of which the command waits out as much as its callers' timeouts allow | Not built. It stops failovers for the whole minute too, and callers of the API are still refused |

Take a run in which a node is barred, the loss is accepted, and another node acquires a shard. Now add one thing to the end of the lost history: a node that nobody else has heard of wins that shard for 60 s, and is cut off.
The servers' disks and every call that reaches them are as before, so they act as before. So any rule that grants any shard within a minute of the loss has two holders in some run, whoever has confirmed that it has let go.
The same holds just *before* the acceptance, when nodes that are not barred must be served ([lost-history-goes-unseen](lost-history-goes-unseen.md)). So even a whole embargo would leave that run its second holder.

No server can know which shards the lost history granted, or for how long. So either every grant waits a minute, or the gap stays. The runbook has the operator wait.

**Test.** `TestNoLeaseOfALostHistoryOutlastsTheAcceptance` in `verify/sim/world`, which is expected to fail.

## The cure

The argument above shows that every grant must wait, so it does. `AcceptLoss` carries a restore's embargo, and the command still returns at once. Each server counts the minute from when it applied that entry, or from its start.
`hold` waits out a lost promotion as it does after a restore. It keeps the cluster's answer for under a minute, since no grant can follow an acceptance sooner; to ask once in each process would have missed a node that was never barred.

`--leases-ended` skips the wait, for a node that only lied and for an operator who has waited already. It is a flag that no file or variable can set.

| weighed | why not |
|---|---|
| An embargo in the leader's memory, which needs no version | A restarted leader could tell that it was over only by its wall clock, or else would wait a minute at every start |
| A duration in place of the flag | It saves under a minute, once in a cluster's life |
| Refuse every acceptance at version 9 | A cluster cannot be upgraded while a member has the lost history, so it would have no way on |

One race was found by reading. An earlier embargo's `LiftEmbargo` could be proposed just behind the acceptance, and end the new embargo at once. `TestAnEarlierEmbargoEndsNoLaterOne` has that.
The test named above now passes, also across a transfer and a power cut.
