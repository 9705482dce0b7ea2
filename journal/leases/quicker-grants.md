# Quicker grants

## A change of session is not a lost notice

A node that moves to another session may have missed what was sent to the last, so the leader asked its open questions again. But while the leader is crowded, nodes send every other heartbeat by a follower. Each of those
looked like a move, just when the answers were waiting in the leader's own queues. In the model of a storm (`placement/storm_test.go`), with a leader ten times slower than usual:

| 40,000 shards on 1,000 nodes | all led after, s | notices | invitations |
|---|---|---|---|
| no node changes session | 4.53 | 3,074 | 40,000 |
| each changes every 200 ms | 9.19 | 16,628 | 277,356 |
| **the same, now** | 4.53 | 3,267 | 43,436 |

We first thought of remembering each node's last two sessions, and taking only a third for a move. But a node that loses the leader falls back on the very session that it has been alternating with, and would then wait 400 ms for each lost
notice. That was not built.

The [window](pacing.md) already knows when our own queues no longer explain a silence: a later notice has been answered. So a move is now put in a queue, and acted on once the notices before it have landed, or at once if few are in flight.
Nothing is asked again of a node that has answered its last notice, or about a shard whose accept is in the log.

## Where a storm's time goes

When 400,000 of 1.2 million shards fall vacant, the leader's loop is busy for over nine tenths of the time, and the process uses 2.5 to 2.7 of its four cores. No function stands out. Nearly all of the time is cache misses,
because a node's shards are scattered over a table of hundreds of megabytes. We tried these:

| | what it showed |
|---|---|
| **A hash table of our own for names**, in which a call's shards are looked up a step at a time so that their misses overlap. It has no pointers for the collector to follow | `BenchmarkStorm` went from 11.1 and 11.8 µs a grant to 9.1 and 10.2, on a very busy machine |
| **Tokens in runs of eight**, since an accept's are consecutive | lookups by number fell from 12% of the loop to 4% |
| **Looking less often at vacancies with only dead candidates**, while nodes wait for their turns | the chooser's tick fell from 10% of the loop to 3% |
| **[Generated codecs](../serving/cheaper-server.md#generated-codecs)** | 13.68 s unled against 13.88, and a first grant of 120,000 in 0.65 s against 0.74 and 0.79; one run each |
| Applying four times as much in a turn, with half as many expiries in the log | 14.39 s against 13.98, and the p99 of renewals doubled. Dropped |
| A window three times as large, with those longer turns | a first grant of 0.88 s against 0.67 and 0.61. Dropped |

The hash table is seeded at random, as Go's maps are, so that no caller can choose names that collide. That is the one thing under `internal/core` that draws for itself. Nothing can see the order, so the simulator still replays.

The profiles improved more than the clock did. These are single runs of `storm-many-shards.yaml`, cut short, on different VMs. The rate is 400,000 over the time beyond the 10.1 s of the leases.

| | longest unled, s | shards a second |
|---|---|---|
| with the hash table | 13.88 | 106,000 |
| and the codecs | 13.68 | 112,000 |
| with everything; the host withheld some CPU | 13.98 | 103,000 |
| with everything, and the intake below | 13.56 | 116,000 |

`254aa6c` made about 95,000. The first grant of 120,000 shards took 0.65 to 0.78 s with the codecs, and 1.0 s on a starved host, so the target of 0.6 s is missed.

## When the zone returns

The returning nodes withdraw and enter 1.2 million candidacies, in a few thousand calls. One entry of registrations can withdraw 19,000, so a turn of the loop that applies it takes tens of milliseconds, on the followers too. But a turn
took in only 256 reads and writes, or as many as it took of other *calls*. At 22,000 a second that keeps up only with turns of 12 ms. Beyond that writes stand in the inbox, and the credit shuts. A turn now also takes in
one for every two shards that applying has changed since the last.

| `storm-many-shards.yaml`, one run each | CPU withheld by the host, s | longest wait | leases lost |
|---|---|---|---|
| before, at `85148ab`, cut to 42 s | 131 | void: calls were given up, and our own sampling of the machine stood still for 42 s | 1,155,870 |
| after, cut to 42 s | 5 | 0.56 s; it passed | 0 |
| after, whole, at `2b69764` | 1,023 | **5.2 s**, and shards unled for 17.1 s; it failed | 0 |

We do not know why the first run froze, so it does not show what the change is worth. A run with 600 nodes on four shared cores showed no gain, and no need of one. The last run says that a starved leader still keeps writes waiting. There
a stand that waits 1.5 s for its turn is sent and decoded again, which adds to the load, and that is not mended.

## What would be next

The loop handles each shard in about eight places: its expiry, the canvass, two or three bids, the invitation, the check of the accept and the grant. Three times the rate would need most of those gone, and not each made quicker.
Canvassing while the holder is only suspected would move half of them off the clock, but needs a rule for positions that were read while the old holder could still write. Huge pages would make each miss cheaper,
but a Go program cannot ask for them for its heap. Neither was tried.
