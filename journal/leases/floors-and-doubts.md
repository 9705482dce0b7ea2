# Floors and doubts

## The problem

After [the five rules](five-rules-of-choosing.md), testers could still promote a laggard by timing alone: a restart of 6 s, an election during a demotion, a move that met a vacancy. And a primary whose writes had been given up could come back and win.
In each case what would have prevented it was in one leader's memory, or nowhere. It is now in the log, as a shard's `Succession`, from version 9 on. Nodes that give no positions cause no entry.

## The floor

| question | chosen | rejected |
|---|---|---|
| where to keep a holder's last position | a record of its own | The known position with a `max_lag` of 0. That has the next holder probed, and a `hold` of e5991674 steps down if its hook fails three times on a primary |
| how long it binds | until the next lease ends, unless that never led | For ever. With no `max_lag`, the manual of e5991674 let positions start again at a promotion |
| beside a `max_lag` | the bound takes its place once the holder has gone | The stricter of the two. Nobody could then ask for a failover at each stop |
| how it reaches the log | the last bid is answered only once it is committed, and the Go client releases only then | A field of the release, which would have needed a new client in each language |
| whether it keeps the shard in the table | no; a kept candidacy does that | Yes. Each short-lived shard would have left a record for good |

It costs an orderly stop one more commit, and a planned handover up to five small entries. A primary that is stopped beside standbys that can never catch up leaves its shard unled until an operator acts.
The PostgreSQL example's primary now gives the furthest WAL that a standby has flushed, since the rest holds no confirmed commit, and must not hold up a failover.

## Doubts

| option | |
|---|---|
| a drained node comes last, as at e5991674 | It loses writes whenever a zone with the primary and its best standby is drained |
| leave out a drained offer beyond the holder's last position, or one that a move's target contradicts | Built, and removed. Testers showed [each](../bugs/drained-furthest-is-passed-over.md) [losing writes](../bugs/furthest-is-taken-for-abandoned.md) where a primary understates its position |
| compare every node that stands with the holder | Each restart of a fleet would canvass all of it, and without the position at the grant an idle holder looks like one that understates |
| log who may have been passed at each grant, and compare only those | Chosen |
| wait for an operator when such a replica is the furthest and has not been compared | Built for two narrow cases, and removed. It [stopped a plain rolling restart](../bugs/rolling-restart-ends-unled.md) |
| believe a holder whose position another replica shares | Built, and [removed](../bugs/stalled-standby-is-a-witness.md) |
| never choose an abandoned replica | Built, and [removed](../bugs/level-standby-stays-abandoned.md). It comes last instead |

## A doubt is a reason to wait

Four testers in a row found losses in those rules, since each guessed at a doubted replica, and either guess loses writes when it is wrong. What the leader knows is less:

- A doubted replica has the shard's history up to the grant that passed it. Beyond that, its position says nothing.
- A rise says nothing, since crash recovery rises too. To be level with the others, or to reach again and again where they have been, is to follow.
- No sound standby is ahead of its holder. But the holder's reading may be old.

So a doubted replica is chosen only if that is right in either history, and is passed over only on a second word: the holder's last position, or an operator's drain of one that stood still ahead of the holder.

| option | |
|---|---|
| no doubts: the furthest always wins | A drain would not keep a former primary out, as it did at e5991674 |
| doubt only former holders | A standby that is lost with its primary has the same writes |
| always wait, and never pass over | It loses nothing at all. But a drained former primary would stop every failover, and a drain of the holder would end with nobody |
| pass over any doubted replica that is drained | A standby that is drained for its maintenance, and is catching up, loses to a laggard |
| wait, and pass over on a second word | Chosen |

`TestNoGrantLosesWritesThatALiveReplicaHas` plays three replicas with true logs, and a crash, stop, rebuild, replay, stall, drain, move or election every 1.5 s. A loss is a grant past a live replica that has more of the last holder's history, and ends its run.

| 600 runs of each | grants | losses | vacancies that waited on a sound replica |
|---|---|---|---|
| the rules of 6091f358 | 4,069 | 75 | none for an operator |
| these | 4,045 | 0 | 353 |
| those of 6091f358, with the holder's readings 3 s old and no drains | 3,888 | 87 | none for an operator |
| these, likewise | 3,617 | 2 | 691 |

It showed that a doubted replica which wins as the only one alive leaves all others in doubt from where *it* may have parted: without that rule 31 of 1,000 runs lost writes. [Two losses are left](../bugs/forks-end-level.md), both with stale readings. In seed 158 two histories end at the very same number. In seed 397 [the furthest has had its tries](../bugs/rare-histories-lose-writes.md).

Doubts cost an entry for each failover and each verdict, and a reading a second from the shard's replicas while a doubted one is live. They are logged ahead of the grant. And they cost [a wait](../bugs/doubt-stops-a-failover.md).

## Wrong guesses

- We first let the last bid be answered as any other, after a ReadIndex round. Writing down what the audit could demand under every fault showed that the release could then be logged, by the next leader, without the floor.
- We first left a lagging node out of rebalancing for a minute. Plans then differed from one minute to the next, and `TestItComesToRest` failed.
- A tester found eight faults in the first version within a quarter of an hour, six of them new. [The index](../bugs/README.md) lists them, from `sound-standby-is-abandoned` on. Most came from trusting one reading of the holder's, or its silence.
- A second tester found seven more in the cures of those, six of them new. So we cut the inference back to a holder that is seen to rise, and otherwise go by the operator's drain.
- We first took the holder's word only from the leader's memory. In seed 9589 an election just after an orderly stop then left the shard waiting, so the floor now counts too.
