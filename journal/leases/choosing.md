# Choosing a holder

## The problem

Four bugs had one root: the canvass knew only who answered at that instant, and who had released last. They are [first-node-back-wins](../bugs/first-node-back-wins.md),
[far-behind-is-promoted](../bugs/far-behind-is-promoted.md), [failing-nodes-take-turns](../bugs/failing-nodes-take-turns.md) and [granted-again-at-once](../bugs/granted-again-at-once.md).
The cures had to work for nodes that were already built, so they are all in the leader. They could keep no state for a shard that is led and well, and could cost a lost zone nothing.
[The manual](../../docs/operate/choosing.md) has the rules as built. Of the options below, only the chosen ones were built. The others lost by argument.

## When to wait for candidates that are missing

| option | verdict |
|---|---|
| Gather for 3 s instead of 150 ms | Every new shard pays, and a lease that expires while the fleet is half back is not gathered at all. |
| Wait while a large share of the fleet is silent | A lost zone is a third or a half of the fleet. One team's three nodes behind a firewall are no share at all. |
| **Wait if every candidate that answers has itself just come back** | Chosen. A zone's survivors have not been away. It needs two instants for each node, and works at any size. |

The wait is at most twice the absence, because a zone that takes the leader with it makes some survivors miss a heartbeat or two. Every server notes absences as it applies suspicions, so an election
loses nothing. The lease clock stands still while the servers are away, so that case needed the clock to say how long it had stopped.

A fleet that restarts has a second gap: a registration withdraws the node's candidacies, so until it stands again nothing shows that it is missing. The table keeps the set of such nodes.

A node that keeps no position cannot be behind, and should not wait. Taking position zero for that would have let an empty replica win, the worst case of all. Such a node leaves its bid undated instead, as the contract already allowed.

## Failures

The leader cannot see a promotion, only a lease that ends. So a release is a failure unless it was asked for or says that it was planned. Counting only short leases was the first idea, but two promotions that each hang
for a minute would still take turns. Long leases count half instead. A node's first death is not recorded for any shard, or a lost zone would leave a record for each.

The first sketch benched a failing node for a doubling time. On paper, two slow failers each outlast the other's bench, and the third is never tried. So a node that has had its tries stays last while the record lasts.
The pause stops doubling at 2 s: a longer one would only delay a sole candidate that has been mended.

`hold` used to rest for a second after a failure. That went, since the leader now paces every kind of node.

## `max_lag`

| how the last position is known | verdict |
|---|---|
| From bids only | A primary that dies never bids, and that is the case that matters. |
| The holder reports it, in a new call or in heartbeats | New work in every client, and nothing if only the replicas set the bound. |
| **The leader canvasses the holder each second, and logs the answer** | Chosen. Clients needed only a field, and an idle shard costs the log nothing. |

The position only rises, or each of a run of failovers could lose another `max_lag`. An operator's move lets the next answer lower it. It outlives the candidacies, or stopping every node and starting the laggard would get round it.

## What went wrong on the way

- The known position was dropped at each vacancy, because `drop` rebuilds the shard from a list of fields. The simulator's first seed found it.
- **A live node was passed over for one lost bid.** A node has one bid open at a time, and a relay that loses it answers after 1.5 s, while a canvass gives up after 1.2 s. That is older than this work, and the new checks found it in
  seeds 38 of `hiccup` and 182 of `fleet-restarts`. Such a node is now canvassed a second time. The wait for a releaser is also judged as of the canvass's start, since a decline may be a second old by its end.
- A PostgreSQL node that a firewall kept from its peers was the furthest, and had three tries of 10 s each. An acceptance test failed on that. Its promotions lose nothing, so it now declines for 4 s after one that was slow to fail.
- A flat 5 s after the last return broke the simulator's bound of a ttl and 3 s, in seed 128. The wait now shrinks with the heartbeat interval.
  In seed 2220 one unrelated node's restart prolonged it, so now only a crowd does.
  In seed 2695 a lost bid followed the wait, so the second canvass now begins with no pause. The wait takes two of that bound's three seconds, so a rare seed may yet add up to more.
- A new leader never probed the holders that it found in place. That showed only because a planted bug, which stopped the probes, went unfound.

## What it costs, and what is left

- `BenchmarkStorm/120000`, alternately on three crowded cores: 7.9, 6.4 and 7.7 µs a grant before, and 7.4, 7.5 and 9.2 µs after, with 3.6% more bytes. Before the offers shared one buffer there was also one more allocation for each grant.
- A releaser that then declines, and gives no reason, delays its successor by 2 s. `hold` gives a reason when its monitor hook ends.
- After a mass absence, a shard whose last holder is really dead waits 4.5 to 10 s longer.
- Failures are forgotten at an election, and after three minutes. Promotions that each hang for longer than that can still take turns, unless their nodes [say so](../bugs/hung-promotion-is-retried.md).
- Nodes that all stop in good order have withdrawn, so without a `max_lag` the first to start again wins if [the next is 4.5 s later](../bugs/first-to-restart-wins.md).
- A node that releases by plan after each promotion, as when its container is stopped each time, is never held to have failed.

## The tests that changed with it

Somebody who had not written the change compared them with their earlier forms.

- Two stories had been narrowed. Nodes came back within two thirds of a short ttl, where it had been 2 s, and `servers-away` no longer scattered the standbys or lost the primary. Both are back.
  The first then failed in seed 1 of `fleet-restarts`: the wait shrank with the heartbeat, though a short ttl makes no process start sooner. It no longer shrinks after restarts.
- Two unit tests had been given equal positions, so nothing showed that a *further* node which never accepts is passed over. `TestTheFurthestIsPassedOverIfItNeverAccepts` does.
- The simulator's bound of a ttl and 3 s contradicted the promised wait. In seed 4107 all servers restarted, and a silent candidate was rightly awaited for 4.5 s. A wait that fitted the bound with a lost bid or two would be under a second,
  and real nodes return over 2.7 s. The bound stays, and now leaves out the time for which the leader says that it awaits a returning candidate of that shard, up to the promised 10 s.
