# Pacing grants by their answers

## The problem

When the brief's fleet lost power and came back to servers of two cores, with leases of 2 s (`storm-cold-start.yaml`), shards were
unled for 20 s and more, and tens of thousands of healthy leases were lost. The servers had carried the same fleet a minute before.
Each shard was accepted several times.

We had a theory: an invitation was passed on to the next candidate before its accept had been served, and hedged copies added to the
queue. Before changing anything we counted, in the leader and in the nodes, from the fleet's return to the end of the run. The machine
was shared, with a load average near 100 on 32 cores, so the counts mean more than the times. Each column is one run.

| for 120,000 shards | before | with the window |
|---|---|---|
| questions for a position (three for each shard would do) | 1,132,391 | 331,779 |
| invitations | 612,490 | 120,266 |
| shards named in accepts that reached the leader | 396,872 | 120,755 |
| acquires of single shards | 132,441 | 3,590 |
| requests for a shard that the node gave up or was refused | 172,487 | 22 |
| grants | 194,132 | 120,026 |
| of those, expired again | 72,817 | 0 |
| nodes passed over for not answering | 8,511 | 0 |
| longest unled, s (of which the fleet's rejoining) | 21.9 (14.1) | 10.7 (7.9) |

The second run had only the first half of what follows, and was made before one heartbeat kept all of a node's leases.

## The real causes

The theory was mostly wrong. Hardly anyone was passed over, and copies were 8% of all calls. This is what happened.

1. **The leader asked for more than it could finish.** It allowed 65,000 open questions, and went on slowly beyond that. It was
   finishing some 10,000 grants a second, so answers queued for seconds.
2. **A late accept turned into thirty acquires.** A grant that arrived more than a renewal interval after it was asked for could lapse before its
   turn, so the node renewed each such shard with an acquire. That happened to 96,496 grants. A shard that an accept had not won got an acquire too. So a queue of
   half a second multiplied the calls, just when batching mattered most.
3. **A later accept was given up, and granted all the same.** Once the queue was longer than the ttl, the leader spent its time making leases that no
   node knew of. They expired, and the shards were canvassed again. In one second it made 11,665 grants, and nodes took none.
4. **Questions were repeated by the clock**, every 400 ms, while their answers were in the leader's own queue.

Each of the last three makes the queue longer, and is caused by its length. That is why it did not end when the fleet had returned.

## A window of shards, or a queue of nodes

The plan was a window of shards: so many being canvassed or offered at once, and a new one begun when one ends. We did not build it. A
few thousand shards have their candidates on a few thousand different nodes, so nearly every notice would name one shard, and a grant would cost
twelve messages: three questions, three bids and their answers, an invitation, an accept and its answer. [Messages are what is dear](mass-grants.md#where-a-message-is-dear).

So it is nodes that queue. A vacancy is noted at once against each of its candidates, and in its turn a node is told all that has gathered for it.
The window bounds the weight of the notices that are out. A storm then takes about two turns for each node, one to bid and one to accept, however many shards there are.
In the model in `storm_test.go`, with 1,000 nodes and a leader made ten times too slow:

| vacancies | notices | granted a second | longest wait of a call |
|---|---|---|---|
| 10,000 | 3,441 | 3,625 | 807 ms |
| 40,000 | 3,182 | 8,302 | 632 ms |
| 160,000 | 3,027 | 12,140 | 650 ms |

The price is that the rate is not even. Few shards are granted until most nodes have bid, and the rest then come quickly. The last shard is led
sooner, and the first later. A notice names at most 1,024 shards, which bounds that first stage.

The window has a fixed size. We thought of one that follows what was finished in the last tenth of a second. It would shorten the queue on a starved leader,
but would also shrink for slow disks and slow position hooks, where a small window is just wrong. It was not built.

## Whose slowness is it?

The leader must not wait for ever for a node, nor blame a node for its own queues, nor let a third of the fleet, dead and not yet suspected, fill the window.
One observation serves for all three. The leader's queues are first in, first out, so **an answer to a later notice shows that the earlier ones are not waiting for us**.
They leave the window then, as with TCP's cumulative acknowledgement, and only then does their nodes' time begin to run. It does not run for a node that has an accept
in the log. And an accept that comes after its node was passed over still wins, if the shard is vacant.

The other way was for a heartbeat to say whether its node has an answer under way. That is exact, but every client would have to get it right.

## A node that does not multiply its calls

- An accept is never given up.
- A shard that an accept does not win is forgotten. The leader invites again if it wants to.
- Heartbeats that are answered while a grant is on its way count for it, by the same rule as for a lease that the node knows of. Without this, no grant could be
  used once the log took longer than the ttl, which with leases of half a second is an ordinary bad moment for a disk.
- A copy of an accept or a stand waits outside the log for the first, and is told its outcome. We added stands after profiling a new leader during the first
  grant of 1.2 million shards: nearly all of its time for applying went on decoding, and next to none on the table.
- Copies have a budget: see [hedging.md](../serving/hedging.md#a-budget-for-copies).

One such path is left. A grant that is too old to use, because heartbeats failed for a whole ttl or because the node renews lease by lease, is still renewed by an acquire.
The window bounds how many there can be.

## The cost of a grant

`BenchmarkStorm` runs the leader's part. With 1.2 million shards most of it is cache misses, since a node's shards are scattered over the table. Keeping bids inside their vacancy, looking a
call's shards up in short loops of their own, and keeping changes of holder flat took it from 12.0 to 9.4 µs and from 10.8 to 6.8 allocations a grant, side by side on the busy machine.

## The result

`storm-cold-start.yaml` on a quiet machine of 32 cores, alternately with the old code. The new code also has heartbeats that keep all leases.

| three runs each | before | after |
|---|---|---|
| passed | 0 | 3 |
| longest unled, s | 5.0, 6.3, 5.8 | 3.2, 3.2, 3.1 |
| healthy leases lost | 1,318, 1,805, 19,845 | 0, 0, 0 |
| longest wait, ms | 1,291, 1,070, 1,938 | 328, 303, 328 |

About 2 s of that is the fleet's rejoining.

The other two storms, on the same machine with servers of four cores, one run each:

| | fell vacant | from the first expiry to the last grant | longest unled, s | leases lost |
|---|---|---|---|---|
| `storm-short-leases.yaml` | 159,000 | 1.6 s | 3.7 | 0 |
| `storm-many-shards.yaml` | 400,000 | 4.2 s | 14.3 | 0 |

That is just under 100,000 a second at both sizes, expiries included. The first grant of 120,000 shards took 0.74 and 0.83 s, no better than before, and that of 1.2 million took
7.2 s. In a profiled run about half of the time passed before the last stand had been applied, and the leader's loop was busy throughout those. What is left to gain is there, and not in pacing.
