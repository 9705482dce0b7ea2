# acceptance-has-gaps: `accept-loss` lets nodes in beside the leases of the lost history

**Open.** A cure was built, and taken out again. Found by a model, by reading, while it built [epochs](epochs.md).

**How it shows.** A node that is cut off holds a lease of 60 s from the lost history. Just after `accept-loss`, another node wins the same shard, under a higher token. A promotion whose intent was lost can likewise land beside the next.
It needs an acceptance within a ttl of the lost history's last renewal.

**Cause.** A restore waits out both, and an acceptance waits for neither. The shards of readmitted nodes wait 10 s, for another reason.

| tried or weighed | outcome |
|---|---|
| The command waits for the longest ttl, and only then accepts; `hold` then waits as after a restore | Built, and it closed the gap. Taken out, since a command that used to return at once then outlasted the timeouts of the scripts that call it |
| A restore's embargo, from the acceptance | It stops every failover and etcd's keep-alives for a minute, even if only one node had lied. Programs that acquire just after the command, as they may, are refused. Leases that the kept history has granted already still run beside the lost ones |
| An embargo only for the shards that the evidence names | The evidence names none. A heartbeat has tokens, which mean nothing in this history, and the node that matters is the one that is cut off |
| Count from the first bar, or from the servers' start | It is as long when it matters. And an old majority may have served beside the real cluster until a moment ago |

No server can know which shards the lost history granted, or for how long. So either every grant waits a minute, or the gap stays. The runbook has the operator wait.

**Test.** `TestNoLeaseOfALostHistoryOutlastsTheAcceptance` in `verify/sim/world`, which is expected to fail.
