# The failsafe: a holder leads on through an outage of Tenure

**A holder leads on by its standbys' promises, and the log keeps its lease until one of them has retracted.** It is built in `internal/core/sponsors` and `internal/core/holder/failsafe`, and [peers](peers.md) says what carries it.
The model is `verify/models/failsafe`. Both cite the lines below by number, and [the product departs from them](#where-the-product-departs-from-the-lines) in a few places.

## The problem

When Tenure has no majority, every lease lapses within a ttl, and every healthy primary stops. An outage of 20 s stopped every shard for 19 s.
Nobody can be granted a shard meanwhile, so the stop protects nothing. But a holder cannot tell an outage from being cut off, and then the stop is needed.

The holder's standbys can stand in for Tenure. Each promises that it has not been told to give the holder up. Tenure keeps the lease in its log until one of them has been told, and its last promise has run out.
So nobody has to judge whether Tenure is down, and the log never calls a token stale while it leads.

## The protocol

A *berth* is a random number in a file that a node keeps locked. A lease's *sponsors* are berths. An *unrenewable* lease is one whose holder the log has suspected or superseded, or that it has revoked.

1. A node with the failsafe registers its berth and an address. A grant is as today, and has no sponsors.
2. The holder calls for sponsors after a grant, and whenever its list is out of date. It may do so only while promises give the lease no more time than renewals do. It then counts no promise for that lease until it has heard of a newer list.
3. The call names the revision of the list that it replaces. The log takes it only if that is still the list, and the lease is renewable. The new list has the berths of the shard's other live candidates, and the holder's own. If there is no other, it is empty.
4. While its last heartbeat is unanswered, the holder asks each sponsor at every heartbeat, itself included. An ask has its incarnation, and the lowest revision at which any of its overdue leases was last renewed. The first model had the highest; the table of changes below says why that was given up.
5. A sponsor refuses if that revision is below its own registration, or below its fence for that incarnation. Otherwise it notes the time, and promises.
6. With a promise from every sponsor, a lease lasts 99% of a ttl from the earliest of those asks. A promise counts only for a lease that has not lapsed, and was last renewed at the ask's revision or later.
7. Once the log has made a sponsored lease unrenewable, the leader opens a *round* for its holder, named by the present revision. It sends that in a roster to each sponsor, and repeats it until one has answered. The round ends at an election, and at the next entry that suspects, clears or supersedes that node, or revokes a lease of its.
8. A sponsor raises its fence for that incarnation to the round, and *retracts*: it answers with the age of its last promise to that incarnation. A process counts as having promised everybody when it took the berth. It reads no position yet.
9. A retraction counts only in its round, and for the leases that its berth sponsors. The promise has run out when it is 101% of a ttl old.
10. A sponsored lease expires once today's deadline has passed, and **one** retracted promise has run out. Positions are read after that, as today.
11. A release, or a proof of death, needs no retraction. The holder gives up its promises with the lease.
12. If no sponsor can retract, the shard waits for an operator's word that the holder is stopped. That revokes the lease, removes its sponsors, and starts its ttl again.
13. After a restore or an accepted loss of history, the embargo starts only at an operator's word that every node which knew of that history is stopped.

### What each side keeps

| who | what | where |
|---|---|---|
| the log | each node's berth and address; each lease's sponsors, and the revision of that list; whether an embargo waits for the word | the state, and the last also a backup |
| the leader | for each unrenewable holder: the round, and when each retracted promise runs out | memory |
| a holder | for each lease: its sponsors, the revision of its last renewal, and whether a change is open. For each sponsor: the time and revision of the last ask that it granted | memory |
| a sponsor | when it took the berth, and its incarnation. For each holder: the fence, and the time of the last promise | memory |
| any node | the berth | one locked file, written once |

### The messages

| message | from and to | what it has |
|---|---|---|
| a registration | node to Tenure | today's, with the berth and the address |
| a call for sponsors | holder to Tenure | for many shards: the token, and the revision of the list to replace. The answer has each present list, with names and addresses |
| an ask, and a promise | holder to sponsor, and back | the cluster, the incarnation, the revision, and a number for the ask. The promise repeats them, and adds the berth |
| a roster of holders, and its answer | Tenure to sponsor, and back | for many holders: the incarnation and the round. The answer adds the age |

None of the last two names a shard, so their cost goes by pairs of nodes. Today's rosters are sent only once a lease has ended. A retraction must come before that, so this one is sent at the suspicion, and its answer can ride on the sponsor's next heartbeat.

### What the model leaves out

The model has one shard and no interim, so these were reasoned, and then searched in the simulator.

- **A renewal's revision is the one at which the leader renewed,** and not the one at which it answers. A revocation may be applied while the majority confirms it.
- **A leader that is not in office** may renew as today. Its revision is then either before the warning or after a committed clearing, so it is never one that a round lets through wrongly.
- **The sweep must make a sponsored lease unrenewable before it can expire it.** On a slow log it suspects the holder once the deadline has passed, which costs one more commit. It revokes the forgotten lease of a live node.
- **Only the process that has the berth's lock asks or promises.** `hold`'s watchdog does neither.
- **A backup may be older than the first berth.** `restore` then needs to be told that the cluster had sponsors. A node that is told of lost history also stops promising, to itself too, which shortens the harm and is not needed for line 13.

### What it assumes

The operator's words are true. No sponsor is put back to an image of its memory, unless [it can tell](../bugs/evidence-goes-unread.md). No berth is copied while its node runs.
While a lost history has not been accepted, a shard can have two holders as today, but no longer for only a ttl.

## What the model shows

It plays seeded random runs of 120 steps, and is no exhaustive search. Its properties are that no two processes lead, that no token leads once the log has ended it, and that a holder under a quorum has every confirmed write. The choice is made by the real rule.

**Nothing broke in a million runs of each of three settings:** any node may acquire, a quorum of 2 of 3, and lost histories. They had 4.1 million grants, 1.7 million expiries by a retraction, 660,000 releases and 390,000 lifted embargoes.
**Each of 26 clauses, taken out, gives a counterexample,** and so does each broken assumption. All are two holders but one: a position that is read with the retraction loses a confirmed write. The rarest took 25,000 runs.
`go test ./verify/models/failsafe -v -tell` prints them, and `-runs 1000000 -stories 300` repeats these figures in about five minutes of one core.

These are the longest times unled in 300 runs, with a ttl of 3 s, a margin of 1.5 s and messages of up to 50 ms. The last column compares each run with itself.

| fault | today, s | with the failsafe, s | most that it cost, s |
|---|--:|--:|--:|
| an outage of a minute | 59.24 | **0** | 0 |
| an outage of 10 s, beside a standby that has been dropped | 9.14 | **0** | 0 |
| the same, but the standby dies with it | 9.14 | 9.14 | 0 |
| the holder dies or restarts, alone or as a standby dies | 3.21 | 3.21 | 0 |
| the holder and the leader die | 3.48 | 3.48 | 0 |
| the holder dies in an outage of 10 s | 13.17 | 13.17 | 0 |
| the holder dies, and a leader is elected just as the lease ends | 3.21 | 3.21 | 0.09 |
| the holder dies as every standby restarts | 3.21 | 3.21 | 0.33 |
| the holder is cut off from Tenure alone | 2.07 | 1.79 | 0.09 |
| the same, and a standby dies | 2.07 | 2.99 | 0.99 |

So an ordinary failover takes no longer: a dead holder has asked nothing, and the retraction arrives while its ttl runs down. The last four rows are the exceptions.
If the holder and every sponsor are gone for good, the shard waits for line 12, where today a stranger could have it after a ttl.

## What the model made simpler

A first model, which was not kept, had twelve lines and no elections with lost entries, releases, quorums or lost history.

| the first design | now | why |
|---|---|---|
| A grant logs the sponsors | Only the holder's call does | The grant's path is untouched, and there is one way to set a list. A new lease has no failsafe until that call is answered, and each lease costs one more write, which can wait |
| A change of sponsors renews the lease | The holder asks only while it does not lean on promises | One rule at the holder. Otherwise a suspicion that was decided before the change would also have had to be voided by it |
| A later process on the holder's berth may retract, by a rule of its own | The holder is one of its own sponsors | The same effect with no rule |
| The log keeps the revision from which each lease is unrenewable | The leader names the round | Nothing is stored. A new leader asks again |
| Restores and lost histories have different rules | Line 13 serves both | To silence the nodes that are told of the loss does not reach a holder that is cut off with its sponsors |

It also found that a lapsed lease must not come back by promises. The first model had that for a convenience. But a list can be set just ahead of an expiry that was decided without one.

## Where the product departs from the lines

| line | the product | why |
|---|---|---|
| 1 | A sponsor is a name and a berth together | No node can retract for another by giving its number, and a disk that is copied to another name is harmless |
| 2 | The holder calls only when the leader's survey tells it to, and only just after a renewal | One way serves new leases and old lists, and a lost zone's 667,000 calls come after its grants. A new lease is exposed for under a second in a small cluster, and for up to 15 s among two million |
| 2 | A silent sponsor is dropped after 10 s, and one that has restarted is listed again | No promise counts during a change, and suspicions are likeliest just before an outage. A restart may change the address, which is not stored |
| 4 | Asking begins when half of a lease's usable time is gone, and repeats at each fifth | An unanswered heartbeat is too common, and leaning keeps a list from changing |
| 4 | An ask has the lowest revision of the overdue leases that are not withheld, and a list's own revision counts as a renewal's | With the highest, a node that renews by name could use a promise only for its last lease. The model has one lease, and did not show that |
| 7 | A round begins whenever a lease becomes unrenewable, and a clearing ends nothing | A renewable lease never expires, so the next suspicion is early enough |
| 7 | No round is sent while a fleet is returning from an outage, for at most 10 s | A sponsor that was back before its holder stopped it. With 120 nodes that returned over 7 s, 11 of 39 healthy leases lapsed and 8 moved. Now none does |
| 8 | A retraction is a call of its own, at most one in a heartbeat's interval | The heartbeat's path stays as it was |

## What it costs the leader

The lists are kept by holder, flat, and in one record for each. A lease that ends leaves its list in place, since no token is given twice. So no shard has a field for it, a grant does nothing more, and an expiry only asks whether it was its node's last.
Without a berth the simulator's 200 seeds had the same digests before and after the servers' part.

`BenchmarkSponsoredFleet` in `internal/core/registry` has 20,000 nodes and 2 million shards in three zones, placed at random, and loses a zone. It counts the table's and the office's time, and no network or disk.
Each row adds to the one above. They ran on one core of a machine with four times as much work as cores, so compare them with the first row, and not with other pages.

| design | to list all, s | idle, in 10 s | while the ttl runs down, s | to expire, s | rosters |
|---|--:|--:|--:|--:|--:|
| no berths, five runs | 0.11 to 0.21 | 0.12 to 0.22 | 0.13 to 0.29 | 0.19 to 0.46 | 0 |
| look at each sponsor's node, ask every sponsor, and send rosters in every tick | 19.4 | 6.1 | 7.4 | 0.60 | 843,000 |
| keep 16 bytes for each node apart, gather rosters, and match an answer against its own sponsor's questions | 3.5 | 1.4 | 3.5 | 0.86 | 48,000 |
| **ask one sponsor first if there is time for two tries, and rest the survey in a storm;** three runs | 1.6 to 1.9 | 0.8 to 1.2 | 1.2 to 1.6 | 0.27 to 0.34 | 43,000 |

The last lease expires at 3.035 s of the benchmark's clock in every row, and the lists take 88 MB. That clock does not wait for the leader, so it shows only that the protocol adds no step.
The work while the ttl runs down is five times that of the expiry, and must fit in about two seconds beside 27,000 retractions. Whether it does on real servers at this size has not been measured here.

## What the simulator shows

`verify/sim/outages` broke nothing in 3,000 seeds, which had 32,000 grants, 199,000 extensions that only promises allowed, 276 needed words and 305 accepted losses.
Each of 30 planted bugs is caught by a story or by a test of the holder's rule. The first 40 seeds of the search catch 15 of them. They miss all that concern a change of sponsors or a revocation's revision, which need two messages to pass each other.

## What real processes showed

Three servers and three `tenure hold`s were taken through outages beside a reload of the shards file, a failed check, a pause, a drain, moves, bans, a restore and a forgotten sponsor. No shard had two holders.

- **A revocation just before an outage stops its holder's other shards too.** A fence is for a whole incarnation, and the other leases get past it only at their next renewal. The window is one heartbeat, and they resume with the same tokens.
- A shard that waited for the operator's word [was in no list](../bugs/stuck-shard-is-not-listed.md). `node forget` and `lease retire --force` still wait for such a lease without saying why it will not run out.

## Rejected

Those that give two holders were run, as was the second. The rest were reasoned.

- **Let the lease expire, and have its standbys refuse the shard while they have promised.** It needs no retraction, and was the first idea. But the log then calls a leading token stale. A second process under a standby's name, or a backup that names other candidates, gave two holders in the first model.
- **Need only most of the promises.** It is safe if as many more retractions are needed, and it rides out an outage in which a standby dies. But a failover that has lost the holder and one standby then waits for an operator, and that is the commoner emergency.
- **Know sponsors by name.** A node that is replaced while it runs would retract what its predecessor goes on promising.
- **Know them by incarnation, with no berth.** After a power cut of all the nodes nobody could retract, and every shard would wait for an operator.
- **Save promises and fences on disk.** Each promise would cost a sync. The revision and the start of the process do the same work, and their price is that a restart during an outage stops the shard.
- **One fence for all holders.** Each suspicion would turn away every healthy holder until its next renewal, and suspicions are likeliest just before an outage.
- **Send the roster as soon as a heartbeat is missed.** Its revision would be one at which the lease can still be renewed, so the fence would let the holder through. That saves one commit, and gives two holders.
- **Retract only at today's deadline, in the answer that has the position.** That needs no new roster. But a holder that is cut off would lead on for another ttl, and replicas would be read, and told to stop receiving, for a lease that may survive.
- **Limit how long a holder may lead on.** It would spare line 13's word, but any limit is either too short for an outage or too long for an embargo.
- **Turn it on by default.** It needs a port between nodes and a lasting disk. Pods that all return on new berths would wait for line 12.

## Wrong guesses

- The first search rarely left a lease alive for long enough to meet a fault, and missed two flaws in 100,000 runs. Counting the steps in which a holder led by promises showed that.
- The model's asks at first carried the highest revision that the holder had heard of. That is safe, but the answer with the sponsors then voided every promise until the next renewal. Line 4 takes only renewals.
- The timed stories first repeated a roster at every tick, which hid the cost of an election.
- A survey of the leases was expected to take 3% of the loop. A look at a node is three misses of the cache, and it took 60%.
- The design said that a slow holder has until its suspicion and then its last promise, and took that for enough. It is for three nodes, and the search starts with at most four.
