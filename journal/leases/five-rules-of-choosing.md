# Five rules for choosing a holder

## The problem

Testers of e5991674 found fifteen ways in which the servers or the Go client promoted a replica that was behind. Most needed no fault. The simulator missed them because
none of its trials with true positions had an operator's command in it. Four new ones do, in `verify/sim/planned.go`, and each fails on e5991674 within six seeds. The audit still judges by bids.

| rule | where it stands |
|---|---|
| The known position belongs to the shard. | `lease/known.go`, and the table in `state/survival_test.go` |
| Silence is no evidence of being behind. | `mayBeFurther` in `placement/waiting.go` |
| Planned work loses nothing. | `offer.beats`, `catchingUp`, `soundings.go` and `reports.go` |
| One rule says who may be granted a shard, and is asked again at the grant. | `placement/eligible.go` |
| A node's next process is not the one that held the lease. | `fromHolder` and `endOfWrites` |

## What waiting costs a failover

These follow from the constants, and the tests of `internal/core/placement` hold the leader to them on a simulated clock. Fleets that give no positions pay nothing.

| beside | before | now |
|---|---|---|
| standbys that answer, or are dead | nothing | nothing |
| a live one whose answers are lost | 2.4 s, and then a loss | until it answers or dies |
| one whose hook is slow | 2.4 s, and then a loss | as long as the hook takes; after 15 s it counts as hung, and the node declines |
| one that is down, and declines | 0.4 s | 5 to 5.4 s |
| one that has registered again, and does not stand | nothing | up to 10 s |
| a target that is behind in a drain or a move | a loss | 5 s unled, and the command fails |

A tester measured 5.4 and 5.5 s on real processes beside a standby that was down.

## Options

| question | chosen | rejected |
|---|---|---|
| a silent candidate | wait while it is live | More rounds, or a second copy of each late bid by another session. The copy had been built: it forgave three lost calls and no more, so it is not kept |
| a decline | means "down" after 5 s | Waiting without end. A hook cannot say why it fails, so each standby that was down would stop failovers |
| a move of a led shard | is canvassed | Trusting the holder to have brought the target up to date. `hold` never did |
| accepting a loss | move a shard that is vacant or revoked | A flag, which would have broken the runbook's command |
| knowing that a node leads | ask it when a command wants to know | A logged confirmation of every promotion |

## Wrong guesses

- We first asked drained nodes only after the others had answered. Where positions move, the last to be read is the furthest, and a drained node won 29 shards of 30 in a test. They are now asked together.
- We waited for a target that keeps no position to catch up. Two simulator seeds of 400 showed it.
- We believed a failed replica to be down for a fixed 30 s, which was [too short](../bugs/old-hung-primary-blocks-failover.md) and [too long](../bugs/mended-replica-is-not-waited-for.md).
- We let a hung hook be waited for without end. One hung standby then turned off all of its shard's failovers, so its node now says that it is down. A hook that takes over 15 s can therefore still lose writes.
- We took the highest position to have the most writes. It may be [of a history that was given up](../bugs/abandoned-primary-wins.md).
