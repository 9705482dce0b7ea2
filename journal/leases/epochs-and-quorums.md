# Epochs and quorums

## The problem

At f716d47a the leader had one number from each replica, and tried to tell from it whether a former primary had been rebuilt or still had its fork.
[Floors and doubts](floors-and-doubts.md) was the fourth round of patches to that guess, and each round had lost writes in a new way. Nine known losses and six known waits had this one root.
The guess was dear too: a failover with positions took about four times as long as one without. And no setting made a synchronous database lossless. MariaDB lost 966 confirmed rows when its primary and the confirming replica died together.

The guess cannot be made. A rebuilt replica and a forked one can give the same numbers at the same times, and neither the servers nor a library sees a replica follow.

## The choice

History is told, and never guessed. [The manual](../../docs/operate/choosing.md) has the ten lines, and `internal/core/succession` has them as a pure function of a shard's record and the offers.
`doubts.go`, `inquiries.go`, `floor.go` and `upgrade.go` are gone from `placement`, with the constants for nearness and laps.

## Designs that lost

The first eleven were tried on a prototype model, of three replicas with real logs, before anything was built. Those with a name in the last column are still flaws that `verify/models/choosing` plants, and it prints the run that each loses.

| design | why not | flaw |
|---|---|---|
| keep the epoch in a file of `hold`'s or a library's | It rises before the data has the token, or after, or it outlasts a disk that is wiped. Each loses writes. A replicated row is copied, rewound and wiped with the data. | `TokenAfterWrites` is the nearest |
| log a moving set of replicas that are in sync, as Kafka does | A lost zone would change 2 million records, and writes would stall for up to 80 s at 25,000 readings a second. A fixed 2 of 3 changes none. | |
| name a successor in advance | It can return on an old disk. | |
| the highest bare number wins | A fork is often the highest. | `NobodyIsMarked` |
| former holders come last | A rebuilt one can have the only copy of later writes. | `MarkedComesLast` |
| a mark ends when the replica is level, or near | Two forks can end at the same number. | `LevelProves` |
| a mark ends when the replica is granted the shard | Its promotion can fail. | `AGrantProves` |
| a mark ends when its number rises under one holder | It held in 13.4 million states, but only if no fork is still replaying its own log or being copied, and real ones do both. It would have kept the inquiries too. | |
| offers raise the known position | A promotion that stores its token and fails then keeps every other replica out. | `OffersRaiseKnown` |
| trust any epoch below the revision | All shards share that counter, so another shard's data wins. A vacant shard now keeps its last token. | `NoCeiling` |
| one bare offer stops a shard that has epochs | One old script would stop two sound members. It is a decline. | |
| a drain refuses if it would weaken a quorum | It removes no copy, and is how a sick holder is relieved. With k = n every drain would be refused. | |

These were put aside for the speed of a failover, on the same prototypes:

| design | why not |
|---|---|
| a new leader inherits the count of a dead node's ttl | With two servers resumed from images, 3 of 353 runs had two holders, against none in 20,000. It gains 0.6 s, and only if the leader was alone in its zone. |
| renewals with no leader | It is less safe, and gains under a second. |
| choose heirs while the ttl runs down | A reading from before the expiry loses confirmed writes. |
| hold a winner's accept until the expiry | It blocks that node's other grants, and old nodes would win with no fresh reading. |
| one command that expires and grants | It took 0.6 to 1.2 s for 667,000 shards, where two take 0.8 to 1.0. |
| relays for racks | They suit thin tunnels between test machines, and few users. |

## Decisions in the building

- **`ordered` is said in each bid, or by a policy.** In a candidacy it would have changed the digests by which a restarted node confirms what it stands for.
- **A quorum is a wish in the leader's memory until it is logged with a reading that was asked for after the call.** A reading that was dated when it was logged lets a member restart in between (`DatedWhenLogged`). An election drops the wish, and the caller repeats it. Removing a quorum needs no reading.
- **What the log must know of a choice travels in the grant's own command.** Doubts went ahead of the grant in a separate entry, and an election between the two was a source of bugs. A plain grant with epochs logs nothing more than before.
- **A reading that cannot be compared is a decline, unless most are such.** Then it is more likely the cluster that lacks the history, and the one replica that fits is the empty one.
- **A replica that has had its tries is passed over only within a bound.** The epochs of its failed promotions do not count as a lead over the others, and its offset does. Only the leader's memory knows where it stood before those, so after an election the shard can wait where it need not.
- **A bare known position lapses when the next holder leads,** since bare numbers may start again at a promotion. With epochs, ordered numbers or a `max_lag` it never does.
- **A reading from a holder that is about to yield becomes known only if it then yields by plan.** If it dies first, that is a failure, and `max_lag` or the quorum decides.
- **A last reading that fails makes the shard wait for that node.** Before, a release ended the state of being unmeasured, and a `max_lag` could be exceeded.
- **Format 9 is migrated lazily.** Its commands are applied as they were (`lease/format9.go`), and read as a record: the greater of floor and bound is the known position, and each doubt is a mark. A rewrite at the upgrade would have been one entry that touches 2 million shards. At version 9 the leader logs marks as doubts, and takes pairs for bare numbers.
  The doubts that a cluster which was upgraded from 8 only implied, of every drained standby, are not kept.
- **Backups are always written at version 10,** so that one form of the record is restored. f716d47a cannot read them.

## What it costs

- Bare numbers wait more. A former primary that rebuilds itself and never says so can stop the second failover. Draining it was once enough, and no longer is, since a drain is no proof that its writes were given up.
- A bare promotion that fails leaves marks, though nobody wrote.
- Under a `max_lag`, a new holder that reports and dies before any standby has its token makes the shard wait. Offsets of different epochs measure no lag (`LagIgnoresEpochs`).
- A record takes about 250 bytes and has pointers. Only shards that give positions have one.

## The model

`verify/models/choosing` runs the real package against three replicas with real logs, in 15 settings: asynchronous, bounded, quorums that change, pauses, planned stops, accepted losses, restores, foreign data, bare numbers and the change to epochs.
The search is exhaustive to two grants, about 7.4 million states, and random runs go to ten. The exhaustive search to three grants (`-deep`) has not been run. Each of 33 flaws gives a counterexample.
It has no timing, so drains and moves appear only as planned stops. The migration is not in it: `TestNoForkWinsInAnUpgrade` in `placement` plays that on the real table.

## Wrong guesses

- I let the token of a replica that had had its tries switch a marked shard to epochs. That same token was then discounted as a failed promotion's, and a marked fork with no token won.
  The exhaustive search was too shallow to see it. A run of 31 steps among 8,000 random ones did. Only a willing replica's token now counts.

A model that had written none of the code then tried to lose writes on the real programs, and did within ten minutes. Each case lay outside what the model of the rule could do.

| what I had assumed | what happened | the rule now |
|---|---|---|
| a holder's reading covers all that it has confirmed | Its database crashed, lost its tail, and was back before `hold` gave up. Its own short reading cleared its restart, and it elected a laggard under 2 of 3. | A holder that has restarted under its lease vouches for nothing: no final position, no new quorum, no end of a restart. |
| a demotion that restarts a database loses nothing | After an outage of Tenure the lease resumed, and `hold` promoted a database that had lost its tail. | `hold` gives that lease up, and the replicas are compared. |
| a shard with no last token has had no holder | One that was vacant in the upgrade had kept none, so its dead primary was not marked, and its fork later won. | The upgrade gives each vacant shard the revision as its last token. |
| a shard with no record is new, and may take up epochs at once | Its old primary still gave bare numbers, returned, and was passed over as a decline. | Unless the grant is the first, or all are known to give epochs, the winner must have the last holder's token. |
| a promotion that fails has taken no writes | A hook opened the database and failed in a later step. | Its offset counts. So with no bound, a replica that always stores its token and fails keeps the shard until it is stopped. Only a pause still discounts the offset. |
| setting a quorum again is harmless | `hold` does so at each promotion, which logged a position that no standby had yet. If the holder then died, the shard waited. | The same quorum is logged with no reading. |
| a holder's restart matters only under a quorum | With bare numbers a lossy demotion still gave a final position, and a paused holder that came back empty under its lease needed no second. | The record keeps a holder's restart for every kind of position. |
| a standby may always stop receiving for a vacancy | After a planned stop it then never reached the final position. | A canvass after a final position is not called a vacancy's, and its offers spare nobody a mark. |
| an accepted loss of history leaves the records true | A final position from before the loss let one stale member win alone. | The acceptance ends every final position, as a restore does. |
| a shard with no record has nothing to back up | Its primary was away at the first failover after a restore, and was not marked. | A backup names each holder that gives positions, and a standby that is forgotten is remembered. |
| a policy makes old nodes fit for a quorum | They report no restarts, so an empty one was elected. | The holder must itself give an epoch, or say that it is ordered. |
| only `Close` needs to hurry its last readings | `hold` had begun its releases before, exited after a ttl, and passed for dead. | `Close` hurries those too, and the shards wait. |

Two cases became assumptions. A foreign epoch fits once the shard's own tokens have passed it. And a backup cannot name a standby that joined after the last grant.

Three stay open: [restart-in-a-promotion](../bugs/restart-in-a-promotion.md) and [stopped-database-loses-its-tail](../bugs/stopped-database-loses-its-tail.md), which lose writes, and [election-forgets-failed-tokens](../bugs/election-forgets-failed-tokens.md), which waits.

One wait stays by design. Under 2 of 3 with one member dead, a second that stores its token and keeps failing cannot vote for the third: it may have confirmed writes with the one that is missing.
