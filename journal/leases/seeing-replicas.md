# Seeing replicas

## The problem

Under Redis, with 16 of 24 databases dead, `tenure health` said `healthy`. A drain exited with 0, and switching that node off stopped four shards. No log had a line for a failover.
The leader knew only whether a node's process was alive, and asked for positions only when a shard was vacant.

## Who knows a standby's condition

| option | cost at rest, with 2 million shards | verdict |
|---|---|---|
| The leader polls every standby. | 4 million readings a round; at its 25,000 probes a second that is 160 s | too slow and too dear |
| Heartbeats carry it. | bytes in every heartbeat, on the path that must stay cheapest | no |
| The candidacy carries it. | nothing: a change is one logged `Stand`, and outlives elections | chosen |

Hooks cannot tell that a standby is behind, since that takes the holder's position and a unit. So the leader adds what it learns anyway: it keeps an answer that declines, does not fit or is beyond the bound, and asks
again until that is mended. This replaced the map of misfits, which had one node for a shard, so that mending one hid the other. `lease get` asks on demand. Under a `max_lag` the holder is probed every second already, and its standbys are asked every tenth time.

A wrong guess: the first version kept every decline. Nodes with no positions decline because they are unwilling, and two tests showed them being asked for ever. Declines now count only where replicas give positions.

`health --strict` also gates the restart of Tenure's own servers, and in a large fleet some standby is always down. Hence `--only-servers`.

## The record of a failover

A lost zone is 667,000 failovers in half a second. Every server already groups them by the node that lost them. A *line* is now made at the first grant of each such loss, or at each grant if the loss has at most eight shards,
so any other grant costs one comparison. Lines are keyed by token, which is the same on every server, and so `--follow` is a cursor that outlives elections. The leader adds the reason to a ring of flat records, and logs eight lines a tick.

An auction keeps only its best offer, in one cache line. Three ways to have the losers' positions were weighed, and only the last was built: to keep each node's readings, which is 32 MB of garbage for a zone; to give the auction a second cache line;
and to keep the margin over the runner-up in its four spare bytes. That is exact with three replicas, and an upper bound with more.

## A check that is wrong everywhere

With no bound, the rule of [epochs and quorums](epochs-and-quorums.md) already promoted none of ten laggards. With a `max_lag` it promoted ten of ten, since each primary had its tries. A count of failing shards would need a threshold,
and in a large fleet some always fail. The cure is local instead: the bound does not pass over a replica that was promoted, gave the shard up with no reason, and still offers all that is known. Its standbys can fetch those writes.
The price is that a broken primary whose standbys are also stuck keeps its shard until an operator acts. The first version applied to every node, and so to those that cannot say that a promotion failed; it now needs a node that tells of its promotions.

## Forbidden zones

If the furthest replica is in a forbidden zone, the shard can go to it and then move, or wait. It waits, since an operator who says "never" may have a law to keep. The rule already had the role for it, from pauses.
The last holder is exempt, or a handover out of that zone that failed would leave the shard unled.

## What it costs

These are Go benchmarks on two cores of a busy machine, run alternately with the commit before, three times each.

| | before | after |
|---|---|---|
| the history's work for a shard of a lost zone (`BenchmarkLostZone`) | 42 to 61 ns | 60 to 70 ns |
| 512 shards of the count of risks, while the fleet changes (`BenchmarkCountOfRisks`, a million shards with no quorum) | 148 to 161 µs, 1,023 allocations | 180 to 247 µs, none |
| the same, at rest | the same | nothing |

The first version of the count took 440 to 480 µs a tick for ever, which is a tenth of the leader's loop, since each shard's record escaped to the heap. It now copies the record into one place, and begins
only when a command, an answer or a node's silence has changed something. The explaining of lines is too small to show in `BenchmarkFailover`, whose runs differed by a quarter.
