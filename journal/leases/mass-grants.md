# Granting a whole fleet's shards

## The problem

When a zone is lost, or a fleet comes back, tens of thousands of shards fall vacant together, and each is unled until it is granted.
Three runs said that we were too slow at it. A zone's loss left shards unled for 12.5 s against a limit of 12. The first grant of 120,000
shards took 1.7 to 2.5 s, against a target of 0.9. And in `workloads/fleet/stale-record.yaml`, where 4,000 nodes restart and all
shards are granted at once, renewals waited over 2 s and the leader was sometimes deposed.

Two earlier fixes for that last run were made from the records alone, and neither cured it. This time we took a profile first. In five
seconds of the storm, on three cores:

| the leader's time | seconds |
|---|---|
| the loop, which is the one thing that cannot run in parallel | 2.8, of which 1.9 applying |
| writing the state | 2.3 |
| handshakes | 2.0 |
| sending answers and notices | 1.9 |

There were four causes, and none would have been enough alone.

## Candidacies were stored with the shard

A node that restarts withdraws 90 candidacies and stands again. Each rewrote its shard's record, so a fleet's return was up to 720,000
records on every server before a single grant. They are now stored by node, in pages of 128 (`wire.Slate`): a record or two for each node.

A single record for each node would have been simpler. But a node with 100,000 candidacies would rewrite them all to change one.

## Each grant was a call

An invitation was answered by an ordinary acquire: validated, looked up six times, encoded, decoded and answered, about 12 µs of the loop for
each shard with all else counted. `Accept` takes up all of a node's invitations in one command.

The awkward part is a repeat. A repeated acquire is a renewal, which needs a quorum round and must wait for any expiry in flight. We
considered three ways:

| a repeated accept | |
|---|---|
| renews, as an acquire does | a second path through the code that must never be wrong |
| is told nothing, and the node asks again shard by shard | one lost answer in a storm becomes thirty calls |
| **is told the same tokens, and renews nothing** | the holder must count from its *first* copy |

Only the last was built. It is safe for a short reason: whichever copy was granted was sent no earlier than the first. A planted bug
(`accept-counted-from-last-copy`) keeps that rule under test.

We also thought of letting the bid carry the request, so that the grant follows the canvass with no invitation. That saves a round
trip, but a lost notice would then be a lost lease. It was not built.

## Canvassing was paced by the clock

After [a collapse](../runs/machines-runs-30-44.md) we had limited the leader to 2,048 vacancies every 25 ms. That made 1.5 s the least possible for
120,000, whatever else we did. Now a vacancy joins a queue, which is served as fast as answers come back, and the slow scan looks only for timeouts. While many
answers are awaited, notices are held for up to about 30 ms, so that a node hears of dozens of shards at a time.

This uncovered a fault of another kind. A shard whose candidates had all been dead was canvassed the moment that the first came back, so the
first node to return took all of its shards, whatever its position. Such a shard now gathers its candidates like a new one.

That queue still let the leader ask for more than it could finish, and has been replaced: see [pacing.md](pacing.md).

## Handshakes went ahead of the loop

See [handshakes.md](../serving/handshakes.md#taking-turns).

## The numbers

Single runs on a shared 32-core VM, as the changes were made. [docs/evidence/performance-earlier.md](../runs/one-machine-earlier.md) has repeated ones.

| | first grant, s | `stale-record` (200 MB): rejoin, s | longest renewal, ms | longest unled, s |
|---|---|---|---|---|
| before | 2.35 | 3.6, 3.5 | 2,110, 1,862 and an election | 5.9, 8.1 |
| the four changes | 1.54 | 2.0 | 410 | 3.4 |
| and a node on a new session is told again at once | 0.82 | | | |
| and the table grows in blocks, and entries are smaller | 0.76, 0.83, 0.77 | | | |

The second row surprised us. All but about 500 shards were granted by 0.85 s; those waited for notices that had gone to sessions which
their nodes had just left, and were repeated only after 400 ms. A node now sends a heartbeat whenever it changes session, and the leader
answers a change of route by repeating what is open.

The last row is about the tail. Growing one slice of shards had stopped the loop for 77 ms, and would have done so for ten times as long at ten
times the size. Heartbeats waited up to 248 ms during the grant before it, and 168 after.

What is left is about 0.25 s for the fleet to stand, the 150 ms for which a shard gathers candidates (partly overlapping), and 4 µs a shard.

## Where a message is dear

On real machines with four cores a zone's loss was still too slow: 36,000 grants took 1.7 s, with the leader's process half idle and its machine's kernel full. There it
is the number of messages that costs. A record showed why. When shards have three candidates on different nodes, invitations trickle out as third bids come in, and
35,575 grants were made in 22,747 accepts. So a node now gathers invitations while an accept is under way, and lets a bid wait 5 ms for its other positions.

| a third of the fleet and the leader lost together; one run each | accepts | longest unled, s | first grant, s |
|---|---|---|---|
| before | 22,747 | 10.66 | 0.66 |
| nodes gather | 12,911 | 10.58 | 0.59 |
| and the leader holds notices four times as long | 14,318 | 10.64 | 0.75 |

We had expected the last to matter most. It did not help, and was dropped.

Canvassing before the leases run out would take all of this off the clock. But a position read then could miss the old holder's last writes, which is
the mistake that [canvassing](placement.md) exists to avoid.
