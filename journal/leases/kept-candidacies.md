# Candidacies outlive a restart

## The problem

A registration withdrew every candidacy of the node, and the node then entered them all again. When a zone of `large-fleet.yaml` returned, that was 2 million
names through the log, and each was looked up three times, stored in its page and reviewed by the leader, on top of the same for its withdrawal. With 15,000 nodes the zone took 11.9 s to rejoin,
against a limit of 5, and 12,763 requests were given up.

The least that a return can cost is two small commands and the node's own record. If its shards are vacant, the leader must also look at each once, to wake it.

Every figure here is from a shared 32-core virtual machine with a load average near 100. The lab's come from one run each.

## The options

| | what it takes | |
|---|---|---|
| A flag on the node, and nothing else | every reader of a shard's candidates must ask about the flag: moves, drains, bounds, lists, the count of unled shards. A process that stands for a subset has no cheap way | not built |
| **Kept:** the registration ends each candidacy in memory, and leaves it stored | a walk at the registration and another at the stand. No reader changes, and callers see just what they did | built first |
| **Unconfirmed:** a suspected node's candidacies stay where they are, as dead as they were, until it stands | one predicate, in `Glance.Live`. Anything but a digest of them all falls back on the walk | built on top |
| A digest in the registration | programs call `Join` before they say what they stand for | not possible |
| A sketch of the set, so that a small difference costs only itself | a second encoding, and a guess at the size of the difference | not built |

The digest is a count and a sum of XXH64s, so the order within a call does not matter. A sum cannot say which subset it is of, so the cluster looks only at the next so many, in the
order in which the node last stood. That finds a program's calls if it makes the same ones again, or one for them all. The Go client makes one digest of all the calls that wait together, which covers the parts of a long list.

A list that differs is sent by name, after one refused call. It then rewrites only the pages in which something has moved or changed.

## What each gained

`BenchmarkReturn` in `internal/core/lease` restarts one node of 300 candidacies, among 2 million shards that have holders. It includes decoding the commands and encoding the pages, but not
the store or the choice of holders. Three runs each:

| | µs for a node | bytes in its stand | pages stored |
|---|---|---|---|
| not kept, as before | 239, 245, 242 | about 5,000 | 3 deleted and 3 written |
| kept, and named again | 224, 207, 220 | about 5,000 | none, in the same order |
| kept, and confirmed by a digest | 80, 59, 76 | about 35 | none |
| unconfirmed, and confirmed by a digest | 48, 45, 43 | about 35 | none |

What is left is nearly all cache misses, in the one walk that hashes the names. A sum kept in the node would spare that. But the same walk ends what must not outlive a process (a move to it, and its claim to have taken the
last writes) and checks the certificate's prefixes, and each of those would need an index of its own.

A fifth of `large-restart.yaml` has 4,000 nodes and 400,000 shards under TLS, with three servers of two cores and two cores for the lab. The lab is what limits it; see [the node's own cost](../proof/node-cost.md).

| | unled, s | rejoin, s | the leader's loop, CPU-s in the storm |
|---|---|---|---|
| before | 15.2 | 15.4 | not taken apart; the run was void |
| kept | 13.5 | 13.6 | the same |
| with cheaper handshakes, and the lab's gate | 8.3 | 5.2 | 5.4 |
| unconfirmed | 7.3 | 3.1 | 3.0 |

The last row also has other work on the choice of holders, such as vacancies that sleep. Applying registrations and stands fell from 0.59 s of the loop to 0.14.

With all of this, three runs were valid and passed. The first two had 16 cores and TLS.

| | unled, s | rejoin, s | longest wait, ms |
|---|---|---|---|
| `large-restart.yaml` at three fifths (12,000 nodes, 1.2 million shards), with three servers of three cores, 7 s dark and 24 s in all | 6.9 | 4.0 | 477 |
| `storm-cold-start.yaml`, cut to 20 s | 1.4 | 1.2 | 103 |
| `large-restart.yaml` at full size, with 8 s dark and about 30 s in all | 8.3 | 3.1 | 201 |

In the first the leader's loop took 4.5 µs for each shard, of which confirming was 5%. Nearly all the rest is the canvass and the grant.
At full size the 8.3 s are about 3 for the lab to start its nodes, and about 5 to grant 2 million shards, which is as long as the first grants of that run took.

## Wrong guesses

We took the first design for enough, since its walks cost 0.2 µs a candidacy and a zone's return touches no shard. But when a whole fleet returns, registrations go ahead of stands, so every shard
is left with no candidate for a moment. Each vacancy was dropped and made again, and reviewed six times. Its record was stored twice, since a list must not show a shard that has only kept candidacies.
That was about 2 s of the 5.4. Leaving a suspected node's candidacies in place removed it.

That design needed two rules which the first had for nothing. A bid must not outlive its process, since the replica may have lost what it had not synced; no shard is touched, so the leader is told of the node.
And a process that never stands must not keep shards counted as unled, so the leader ends its candidacies after 30 s.

## What is not covered

- A node that restarts before it is suspected pays both walks. So does one that closes in good order, with `withdraw_all`. What it withdraws by name is not kept.
- Kept candidacies take room in the table. They are the first to be evicted, and go in any case with the next incarnation that has stood for anything.
