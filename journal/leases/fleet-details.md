# Candidates and planned work: the details

The manual once had these details. They were true at version 10, and few users need them. [Choosing a holder](../../docs/operate/choosing.md) has the rule.

## What survives what

Every record outlives elections and restarts of the servers. Eviction is what befalls a dead node when its room is needed in a full table.

| record | eviction | `node forget` | `retire`, then `--undo` | a restore or a recovery |
|---|---|---|---|---|
| a shard's quorum and `max_lag`, with its [known position](../../docs/operate/choosing.md#the-rule) | yes | yes | yes | yes, as of the backup |
| any other known position, and marks | while any of its nodes is left | while any of its nodes is left | yes | yes, as of the backup |
| a policy | yes | yes | yes | yes, as of the backup |
| its metadata | yes | yes | only with `--keep-metadata` | yes, as of the backup |
| the record of an unfinished promotion | yes | yes | yes | yes, as of the backup |
| a retired name | yes | yes | no | yes |
| a pause | yes | yes | yes | no |
| the holder for which a pause keeps a shard | no | no | yes | no |
| a node's drain | unless its name is needed | no | yes | yes, as of the backup |

## Retiring shards

```
tenure lease retire orders/17 orders/18
```

A retired shard is granted to nobody, whichever nodes still stand for it, and an acquire is `INVALID`. It is not listed and does not count as unled.
**Its metadata is deleted for good,** except for the record of a promotion that `tenure hold` has not seen to its end. The command checks every name before it changes anything, and refuses one that is unknown or held. It stops if a shard may have been held since it began, except by the lease that `--force` found.
It also stops if `--keep-metadata` or a restore has come in between. Look at `tenure meta list` before you run it again.
Over JSON or gRPC, a retirement that deletes and a `node/forget` must have `if_none_since`: the `revision` that `cluster/status` gave when you decided on it. Both are refused while [a loss of history](../../docs/operate/disasters.md#history-that-was-lost) shows for the shards concerned, and afterwards if they are dated before its acceptance.

| flag | |
|---|---|
| `--dry-run` | only checks the names |
| `--force` | revokes the leases of shards that are held, and waits them out |
| `--keep-metadata` | only ends the grants. A holder keeps its lease |
| `--undo` | lets the names be used again. Their tokens still rise |

Metadata goes 4,096 keys or 4 MiB at a time, so other writes are not held up. If the command is interrupted, run it again: until then, some keys may be left.
A cluster remembers the last 1,048,576 retired names, and so do its backups, which count each as a key.

## Who is waited for

| a candidate that may be further | is waited for |
|---|---|
| is live, and does not answer or accept, as when its position hook is slow | for as long as it is live |
| has restarted, and has yet to stand again | for 10 s from its start |
| declines, which says that its replica is down | for 5 s, in case that passes |
| has given the shard up because it failed, and has given no position since | for 2 s from the failure at most |
| stands as unfit, or has just had its lease revoked by an operator | not at all |
| has died, stopped or missed two heartbeats | not at all, unless the others were away too |

Nobody is waited for once a candidate has reached a final position or satisfied a quorum, nor where the nodes give no positions.
`tenure hold` and the Go and Python clients begin to decline when a reading has hung for 15 s. So a hung standby adds about 20 s to a failover, and one that is down adds 5 s. Have such a node stand as unfit, as [`tenure hold` does](../../docs/use/hold.md).

A drain or a move does not disturb the holder until a replica that is meant to succeed it has said that it could lead.
A shard counts as unled while its holder says that it is still being promoted, 10 s or more after the grant. A node that does not tell of its promotions, as `tenure hold` does, is taken to lead after a minute.

## Candidates that are coming back

If every candidate that answers has just come back from an absence, the choice waits for those that are still missing. The same holds when it was the servers that were away.
The wait ends at the first of these:

- The missing candidates answer, or the very process that last led the shard does.
- For 4.5 s no candidate of the shard has come back, nor a crowd of other nodes. With heartbeats under 500 ms apart that is 2 s plus five heartbeats.
- It has lasted twice as long as the absence, or 10 s.

When a zone or a machine is lost, the remaining candidates have not been away, so the failover does not wait. Nor does a node that reports no position.

A node that has restarted while the shard was vacant, or just before its holder stopped, counts as having come back, however quick that was. If all that answer have, the choice waits until the shard has as many candidates as any of their shards had,
but for no more than 4.5 s after the last of them started. So if you stop all of a shard's nodes, start them together or the furthest first, or set a `max_lag`.

## Candidates that fail

A *failure* is a release that nobody asked for and that the node did not call planned. A lease that is revoked for lateness is one too, and so are a node's deaths after its first.

| after | what happens |
|---|---|
| one failure | The node is chosen again at once if it is the furthest. If it declines, it is asked again for 2 s, unless it said that its replica is down. |
| each further failure | It is chosen again only after a pause of 0.5 s, then 1 s, then 2 s each time. |
| three failures over at least 5 s, or five if its leases last over 10 s | It has had its tries. Another gets the shard if that has all of its writes, or [a bound allows the loss](../../docs/operate/choosing.md#the-rule). Otherwise it goes on trying. A token that it has stored counts as a write. |
| a further promotion that took over 30 s to fail | The same. The node must release with the reason `NEVER_LED`, as `tenure hold` does. |
| another holder has handed the shard over, died, or led for 30 s before its first failure | Each node that has had its tries has one more. |
| all have had their tries | The furthest goes on trying. One of the others that the rule allows has a turn whenever it has gone untried for 30 s. |

A `max_lag` does not pass over a replica that was promoted, has only failed its checks and still answers, since a wrong check fails every shard at once. A standby must catch up with it first.
That needs a node that tells of its promotions, as `tenure hold` does.

After three failures by any of its holders, a shard counts as unled in the status, in `tenure_unled_shards` and for `TenureShardsUnled`, even while it has a holder.
That ends when a lease has lasted twice as long as the last one that failed, plus 3 s, or for three minutes.

Failures are forgotten when the shard has had none for three minutes, not counting a promotion that fails after another, and when Tenure's leader changes. A holder that hands the shard over by plan, or for a move, is cleared of its own.

## Replicas whose writes were given up

A former primary may come back with a higher offset than the new one's, and yet lack everything that was written since. Its epoch shows that. A *bare* number, which has no epoch, does not.

So with bare numbers a failover *marks* each replica that was absent or ahead, as proven only up to the winner's number. If a marked replica may later be the furthest, the shard waits.
A shard's first grant, and a handover at a final position, mark nobody. A mark ends when:

- you run `tenure node rebuilt NAME`, or the node says that it follows the holder;
- the replica leads, or gives an epoch from that failover on.

No mark ends because a number has risen or caught up, since a fork can do both.
`tenure health`, `tenure lease list --at-risk` and the alert `TenureShardsAtRisk` tell of marks while the shard is still led.

If a higher number always has every write that is worth keeping, as with a consensus log's commit index, it is *ordered* and needs no marks.
Say so with `tenure hold --ordered`, or `tenure lease policy PREFIX --ordered`. **Numbers that can fork lose writes if you call them ordered.**

## Draining

A drained node is asked to yield each shard that another live candidate can take. Where replicas give positions, one must first say that it could, from within any `max_lag`.
The drained node is granted a shard only if no other takes it, or all the others [are behind](../../docs/operate/choosing.md).
The command exits with 0 once the node holds nothing and its shards are led, and [it may be switched off](../../docs/operate/standbys.md#what-may-be-switched-off). It fails if some are *stranded*, with nowhere to go, or if the other replicas are too few. The node stays drained.
Under `tenure hold`, or with `Config.Leading` in Go, a shard is led once its promotion has succeeded. Otherwise it is led once it is granted. `tenure lease move` waits in the same way, and calls the move off if its target is down for 5 s.

`--zone` drains all of the zone's nodes in one step, so that none is given another's shards. A node that first registers in the zone later is not drained.
`--zone --undo` lets back all of them, including any that had been drained singly.

The leader asks for only as many shards as it can grant again in about 0.1 s, and for none while a failover is keeping it busy. So a larger drain takes longer,
and leaves no shard unled for longer. A node has at most 256 handovers open, or an eighth of its leases if that is more.

A Go node with more than 256 leases hands them over in the same way [when it is closed](../../docs/use/writing-a-node.md), so it need not be drained first. Give `Close` enough
time: what is left after two thirds of it is released together. A node with fewer leases releases them together at once.

## What is even

A node can lead only the shards that it stands for, so one with 20 replicas cannot reach a mean of 30. A node's *share* is what it holds when the loads are as even as
the candidacies, the priorities and the preferred zone allow. Every shard counts the same, however busy it is.

Nothing moves while every node is less than a tenth from its share and no holder is outranked. Once that is not so, the leader evens the loads out exactly.
One node takes part in at most four moves at once, and one more for every 16 leases that it holds or is to hold.

These are left alone:

- Drained and silent nodes, and candidates that say they are unfit, are given nothing. Nor is a node that came back under 3 s ago, or one that has failed to lead the shard since the command was last run.
- A node *flaps* if it comes back, is given shards, and comes back again within ten minutes. It is left out until it has stayed for twice the time between its returns, the command is run again, or another server leads.
- A shard stays where it is if it is retired, if its prefix is paused, if `tenure lease move` is moving it, or if its holder does not stand for it and so could not take it back.

A shard that you have moved by hand is not pinned afterwards. Under `--auto`, use a priority to keep it there.

## What a move does

1. The leader asks all of the shard's live candidates for their positions, the holder among them. The target has *caught up* if it reaches the furthest of the others within
   about 0.2 s. If it does not, or anybody fails to answer, the move is *abandoned* and the holder is not disturbed.
2. The holder is asked to yield. If it has not released within 30 s, the move is abandoned.
3. The vacant shard is canvassed like any other, so it goes to whichever candidate is furthest ahead now that the writes have stopped. Among equals the target comes first, and then the old
   holder. If the target has died, declines or still lacks the last writes after 0.25 s, the move is *diverted*, and the shard is led all the same.

So have your holders answer with the position of their latest write. A standby that lacks it is read again every 25 ms, and gets the shard once it has caught up.
If the holder gives no position, the shard is not moved. A node that keeps no positions always counts as caught up.

When a shard's move fails, other shards are moved in its place. If it is still needed it counts as *stuck*, and is retried after 10 s, and after twice as long each time, up to 43 minutes.
`--dry-run` names the stuck shards with the reasons, and running the command again retries them at once.

## When rebalancing stands still

No move begins during a storm, for 3 s after one, or in a new leader's first 3 s. A storm is more than one lease in 200, and more than 16, changing hands in a second for other reasons,
or held by nodes that have fallen silent. No move begins either while the log is slow, or the servers are behind with their calls. A dry run waits too, and says why.
