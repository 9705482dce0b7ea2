# The history of failovers, and seeing the fleet

**The problem.** Nothing said who had led a shard, why that ended or for how long it was unled. `4ef5ed0` kept a list at the leader, which an election emptied: just when it was wanted.

**The least that it could cost.** A lost zone fails 667,000 shards over on one loop, at about 3,000 ns each. A history needs to write some 20 bytes for each, and to find what the shard's loss was: one hash and one cache miss, or about 30 ns.

## Where it is kept

| option | |
|---|---|
| A record for each shard, in the store | Not built. It would add a key for each shard to a storm's writes, for something that decides nothing |
| At the leader | An election loses it |
| **In every server's memory, as it applies the log** | Chosen. A restart loses that server's copy |

A server that replays or catches up applies minutes of the log in moments, so its own clock would give wrong times. Each batch therefore carries its leader's wall clock, for 8 bytes. That also counts an election in a shard's wait, which the clock of leases would not.

All that one node loses within 25 ms is one record. A vacant shard has four bytes that name it, and its next grant appends 20 bytes to a ring. There is no index: a question about one shard searches a million tags in 0.5 ms.
Handovers have rings of their own, since at 5,000 a second they would push every failure out within seconds.

Figures are from a shared machine. These are from profiles of `BenchmarkFailover` at 2 million shards, in samples of 10 ms, so they are rough.

| | ns for each shard | share of the loop |
|---|--:|--:|
| each lease's end makes a whole record, which is then found not to be needed | 125 | 3.7% |
| **only the first of a loss does** | 52 | 1.6% |

I had expected the hash and the ring to be the cost. Most of it was the making and copying of that record. A lost zone allocates 1,351 blocks, and nothing for a shard.

## Seeing the fleet

`4ef5ed0` walked every node for each status. The leader now counts 1,024 nodes in a tick, for 50 µs, and the status shares the last count.

The unled shards are found by going through the table, 131,072 to a page, since only the store has shards in order of name and it does not know why. Asking of each held shard whether it was troubled made a page take 4 to 8 ms of the loop. Skipping them while none is, it takes under 4.

Three servers and a made-up fleet of 19,998 nodes and 2 million shards shared eight cores. Times are of the whole command, in three runs.

| command | |
|---|---|
| `cluster status`, `lease get`, `failovers`, `list --node`, `pause`, `resume`, `node forget` | 15 to 50 ms |
| `lease list --unled`, with none to list | 149 ms before the skipping; 84 to 115 ms since |
| `lease list --unled`, with 166,000 | 2.8 s before; 1.8 to 2.1 s since, with progress |
| `lease retire --force` of one shard with 200,000 keys | 10 to 12 s with progress, which is nearly all the wait for a ttl of 12 s |
| `lease retire --force` of 10,000 held shards | 15 s with progress, in the one run that had [no storm](retiring.md#deleting-the-metadata). No heartbeat took over 14 ms |

The status page was looked at in Chromium at that size, with a zone lost and a prefix paused. The dashboard's queries are run against Prometheus, but it has not been loaded into Grafana.

`lease get` of a name that nothing is known of says so, and still exits with 0. Scripts wait in that way for a shard's first holder.
