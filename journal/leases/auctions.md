# Auctions: a lost zone in one wave

## The problem

With positions and quorums, the large fleet's lost zone was unled for 19.3 s, of which 16 went on the leader's loop, at 24 µs a shard ([where the time goes](../runs/where-the-time-goes.md)).
Each of 667,000 shards had an object of 400 bytes, two bids by name, an invitation by name and an accept by name. The rule ran twice for each, and the hash table of names was searched four times.

## The limit

No lease may end before 3.17 s: the election, the ttl and the allowance for drift. After that the work is memory's. On the EPYC machines that we use, a load that misses the cache takes 320 ns with huge pages and 520 without.
Independent loads take 20 ns a line on a quiet machine, and 60 to 90 while the lab keeps twenty other cores busy. So the currency is cache lines, and not instructions.
A shard is three lines, and is touched at its expiry and at its grant. Each of two readings touches one line, and a grant finds its name in two more. That is ten lines, or 0.2 µs on a quiet machine and 0.8 in the lab.

## The design

- **Ask the rule in advance.** If every candidate offered just the known position and the rule would grant the shard at once, then it would grant it to whoever offers the most. So one evaluation, with no answers, shows that a vacancy is plain.
  The auction then needs no record, and no rule of its own. A test plays 1,500 random histories both ways, and compares the holders and the records.
- **Do that while the ttl runs down,** from the suspicion on. Each candidate's list of names is built then too, so a roster is sent without touching a shard.
- **One wave.** The readings are the accept. The call is held, and logged as an ordinary accept of what it won, so no log command changed.
  If the leader does not know the roster, the node sends the same request with its names, and all the rules for copies of an accept apply as they did.
- **Keep only the highest offer.** An auction is one cache line, for any number of candidates.
- **Anything else falls back** to the canvass by name, which is unchanged.

## Options that were not built

| option | why not |
|---|---|
| Make the one path cheap, and have no second | Its 25 lookups in maps and its state for each bid were 2.5 µs by our count, before any message. |
| Send the rosters to the nodes during the ttl, and only numbers afterwards | The leader gains nothing, since the names are copied from one place in either case. It would save 21 MB of the leader's traffic after the expiry, and would need state at the nodes, and a way to repair it. It is worth building if narrow links turn out to matter. |
| Number a node's candidacies for good | After a restart by digest, the node and the table can have them in different orders. |
| Numbers in the log, as a slot and the last token | It saves one line of seven. The history of failovers hashes the name anyway. It would have been the only new command. |
| Tell a node of its grants by a notice, and hold no call | A lost notice costs two heartbeats, and every checker of ours knows grants as answers to calls. |
| One command that expires and grants | The shard is fetched once, but the old holder's lists, its tokens and its loss are then touched in no order, which is five more lines. |
| Count the ttl from the last leader's knowledge; renew with no leader | Each is less safe, and gains under a second. See [last-seen](last-seen.md). |
| Read the candidates while the expiries commit | It was built, and taken out. See the wrong guesses. |
| Choose an heir before the ttl is over | It loses the writes that are confirmed after the reading. |

## What each step gained

These are single runs of `workloads/bench/lost-zone.yaml --style riding --sample 100 --positions quorum --spread` on 32 cores. The hosts differed by up to a half in speed, so trust only large steps.
The figure is the time from the fault to the last grant.

| step | s | what limited it |
|---|--:|---|
| by name | 19.3 | the loop |
| auctions, each planned by the whole rule | over 15 | A plan cost 1.7 to 2.4 µs, so half were not ready at the expiry. Only 406,000 shards were led after 12 s. |
| most planned from one byte for each node; a new leader's survey reads no record | 6.0 | Expiries took 0.6 s, the wave 0.55 and the grants 1.7. |
| an auction is read only for its offers | 8.1, on a slow host | Nodes that found the leader slow sent copies. Each was judged again after every entry, which was a fifth of the loop. |
| copies share the first one's answer | 8.0 | Offers were closed after 50 ms of calm while half had yet to come, so their nodes were asked again, for three shards a call. |
| the same, beside a cheaper lab | 45 | Offers timed out in the line for the log. Each was dropped, so all candidates of its shards were read again, and that fed itself. |
| offers outlast their calls; candidates are read while the expiry commits | 6.5 | The limit of a second on holding an offer was reached. |
| no such limit; no ping behind an offer | 7.6, with 17% of the host's CPU stolen | The loop alone: no auction fell back. |
| no lookup between an expiry and its grant | 6.1, 6.2 | The loop. On `large-fleet.yaml`, and a slow host, it was 8.5: offers were closed while their expiries waited, and 170,000 shards were asked for again. |
| candidates are read only after the expiry again | 5.7, 5.9 | The loop: 0.7 s for the expiries, 0.4 for the wave, and 1.6 for the grants. |

In `BenchmarkFailover`, on a crowded machine, the loop took 9.4 µs a shard by name, 4.6 with auctions, and 2.7 once a grant no longer read its auction.

## What a fresh tester found

Each has a test that failed first. None was found by the simulator, or by the comparison with a canvass, which has one shard and no delays.

| fault | cure |
|---|---|
| A roster told standbys to stop receiving while they were short of a final position, which they then never reached. | Such a shard is canvassed by name. |
| A node that withdrew and stood again was sent a roster with one shard twice. A Go node with no positions would seek it twice, and panic. | A change to a node's candidacies has its lots looked over. |
| One node that always had an acquire in the log kept every later offer from being settled. | An offer waits only for its own accept. |
| With 200 shards under a `max_lag`, whose probes fall in different ticks, no tick was idle, and no quorum was read afresh. | Idleness is judged before the tick's own chores. |

A roster that is sent again may name shards that have been granted since. Their standbys then stop receiving until they have asked for the holder, as after any late reading.

## Other shapes

These were run after the last step. [The elections](../serving/sound-leaders.md) and [the dense drain](mass-events.md) have since been traced. In turn on `bench/lost-zone.yaml`, this build with quorums took 5.89, 5.87 and 5.61 s, and f716d47a with no positions 9.01, 7.74 and 7.91.

- **Three regions.** Three elections took 2.97 s, so the leases ended at 7.8 s. Nine offers in ten had been made by 8.8 s, but half of the grants came only at 11 s, and the last at 17.2, after a second reading.
  The log's window is a fixed weight, and a commit there takes 146 ms or more. That was our first suspect, but in a second run, with one election, all were granted within 0.9 s of the last expiry. So look first at what follows several elections.
- **Dense nodes.** The first drain took 33 s, and renewals waited 64 ms at the median. It has not been run at this size without positions, so we do not know whether the pacing of drains or the quorums are the cause.
  Six seconds into the drain the loop was only a quarter busy. When a rack was stopped it was full.
- **A quarter of the fleet on four cores in all** was led again in 4.27 s. So [the slowdown](../serving/own-way.md#the-leaders-loop) that was seen on crowded cores does not show on quiet ones.

## Wrong guesses

- **That reading the candidates while the expiries commit would save the wave's time.** It would if the loop had time to spare. It has none, so the offers only delayed the expiries that they waited for. In turn on one host, the last grant came after 6.06 and 6.18 s with it, and 5.71 and 5.91 without.
  It was also unsafe. A standby that had stopped receiving for its reading could be told to follow the silent holder again, whose lease was still shown. The cure for that would have been a new field in the API.
- **That the processor's prefetch instruction would be three times as good as a load.** In C it was: 13 ns against 38 for three lines. In Go, with a call for each record and real work between, it was 52 against 79, and no better with small pages. That did not earn assembly. The commit before "Keep to plain loads for prefetching" has it.
- **That a table of 1 MB for all nodes stays in the cache.** While a storm streams through, each look at it cost as much as a prefetched line of memory. Only tables of a byte or two for each node stayed.
- **That a limit on holding an offer protects anything.** Every auction ends in a bounded time, so every offer does. The limit fired only when the leader was behind, and then made it more so.
- **That to drop what has timed out sheds load.** It was the one collapse that we saw.
- **That a zone's return is harmless.** It had 2 million quorums read afresh at once, one shard to a notice, and handovers waited 12 s behind those. They are now read holder by holder, in time that nothing else wants.
