# A count that outlives its leader

**The majority that confirms a renewal is told whose it is. A new leader asks a majority when each node was last seen, and goes on with the count of any that it finds silent.**
This has been removed, because [an image of a server could end a lease early](../bugs/resumed-server-forgets-renewals.md). The code and its model are in `e5991674`.

## The problem

Renewals are not logged, so a new leader had to assume that every lease was renewed a moment ago. When a zone and the leader are lost together, all of the zone's leases then ran out at one
instant, 3.25 s later with a ttl of 3 s, and the leader had nothing to do until then. They had really been renewed up to a second before the fault. Granting 667,000 shards takes the loop three or four seconds, so
a start that is 1.2 s earlier is worth as much as a third less work.

## What it gained

`workloads/bench/lost-zone.yaml`, with and without this change alone, in turn on a quiet machine of 32 cores (AMD EPYC):

| | longest unled, s | longest wait, ms | servers' cores |
|---|---|---|---|
| without | 7.38, 7.63, 7.87 | 1,219, 970, 2,011 | 8.56, 8.21, 8.38 |
| with | 6.59, 6.61, 7.23 | 516, 852, 1,562 | 8.31, 8.23, 8.85 |

It costs about four bytes to each follower for each renewal, an entry in a map there, and one report of 120 KB at an election.

## The options

| | |
|---|---|
| Suspect after one missed heartbeat | Tried [earlier](../bugs/election-before-suspicion.md). It only halves the window, and logs every late heartbeat |
| Log the renewals, in batches | Not built. The last batch is always unknown, unless renewals wait for a disk |
| The design of `4ef5ed0`: every server keeps a record at all times, through interims and reshapes | Read, and not ported. It had no model, and predates seats, and relays that confirm their own calls |
| **One leader in office, and one election** | Anything else starts the ttl again, as before |

Narrowing the claim made the argument short. A leader proposes nothing after its first entry, or after a change of the majorities, until it has applied that. So the *next* entry proves that from then on
renewals were confirmed in just one way, and the new leader counts nobody as silent from before it applied that entry. A skipped term may have had a leader that left no trace, so it inherits nothing.
Neither the interim nor a leader then needs to tell anybody anything. The price is that two elections in a row, or one just after a reshape, still start the count again.

The count is shortened only by way of a suspicion, and a node always has one heartbeat's time to reach the new leader first. `4ef5ed0` gave it two, which would have put the suspicions of a whole zone just where the expiries are.

A record counts only for as long as its server and the new leader have heard each other without a break, since [it might have been put back](../bugs/resumed-server-forgets-renewals.md).

## The model

`verify/models/lastseen.go` has three servers and a fourth that takes a seat, any order of elections, restarts and lost names. CI searches three terms, and two with the change of seats. We searched four and three once, in
seven minutes, and found nothing. Each of nine parts of the rule is shown to be needed. That a report waits for the disk is needed only among five servers, and is held by a story instead.

## Wrong guesses

- The model's first two failures were its own. It let a run go on confirming after its seat had been given away, and let a deposed leader know of a change from a later term. The product does neither.
- We first had the old leader report like any other. It notes nothing, so its doubt would have outweighed the rest whenever it was among the first to answer. It now keeps quiet.
- A story for "a node that has renewed with the new leader is not counted from the old" could not fail, since the stories renew by name. The simulator finds that planted bug at its fourth seed.
