# Followers look up reads

[The architecture page](../../docs/design/architecture.md#a-read) says what was built. This one says why. All figures are from a machine that was shared with other work, on cores that the run had to itself, and each is of one run.

## The problem

A follower relayed each read, and the leader decoded it, looked it up and encoded the answer. With 100,000 reads a second that was over half of the leader's CPU, and the leader is the one server that a failover needs whole.
The leader also waited for its store before it answered any read, even one from memory, and in a storm the store is what falls behind.

## The least that it can cost

A linearizable read needs one majority's word after it arrived, and any number of reads can share that. So the leader need do nothing for a read, and a little for each follower in each round:
at most 500 questions a second from each while they overlap, whatever the readers do. A follower need do only what the leader did, which is one lookup.

## Measured

Three servers of three cores, 1,000 nodes and 120,000 shards at a ttl of 3 s, with 2,000 writes a second. A tenth of the nodes lose power. Half of the reads are of leases and half of metadata, all through nodes' sessions.

| | 2,000 reads a second | 100,000, relayed | 100,000, at followers |
|---|---|---|---|
| longest unled | 3.055 s | 3.157 s | 3.097 s |
| the leader's cores | 0.71 | 1.31 | **0.57** |
| each follower's cores | 0.58 | 1.13 | 1.30 |
| a lookup's median | 7.7 ms | 9.2 ms | **12.9 ms** |
| its p99 | 18 ms | 52 ms | 28 ms |

The relayed run is of an earlier build, which lacks some other changes too. Both ways keep within 0.5 s of the failover without reads at this size. What the change gains is the leader's cores. It costs the median about 4 ms, since a read
waits for the next question and then for the follower to hear of the commit.

Unary calls cost far more than a session's. Three servers and 512 callers on eight cores in all made 53,000 and 68,000 lookups a second at the leader, and 59,000 and 75,000 by `Conn.Followers`, run alternately. Those cores were the limit.

## A follower that lags

Both ways were built, and tried in the simulator: five servers, of which two lag, and six nodes that read without a pause. One node may be walled in, so that it reaches only those two. The table has the longest read in five seeds.

| the two followers have | they refuse | they refuse, and one node is walled in | they leave the read to the leader |
|---|---|---|---|
| a hung log, a slow one, or no entries | 0.47 s | 0.52 s | 0.26 s |
| a hung store | **3.3 s** | **no answer in 5 s** | 0.26 s |

To refuse would have let a follower relay no ordinary read at all. But a follower with a hung store still carries a node's writes and heartbeats, so the node has no reason to leave it, and a walled one cannot. That breaks the promise of 2 s.
The first row passed only because those nodes' stamps were soon ahead of the follower, and so their reads went to the leader after all. The loser is the commit "Try having a follower that lags refuse its reads".

The way to the leader has to stay for writes, explanations and lists of nodes, so the winner adds no code for relaying. Its risk is that a storm which puts every follower 250 ms behind sends all reads to the leader, as before.
They are of the last class there.

## An answer waits for the leader to apply it

A follower can apply an entry before the leader does, when the leader has a backlog. Two rules assumed that nobody hears of such an entry.

- The leader renews without waiting to apply what has just committed.
- A call whose stamp is ahead of the leader waits for the leader's store, since it may be evidence of lost history. So a node that had read at a follower would have had its *heartbeats* wait for the leader's Pebble, in the very storm that makes that slow.

This was found by reading, and not by a run. The options:

| | |
|---|---|
| give the reader the leader's stamp, from the answer to the question | the stamp would not cover all that the reader was told, so a loss of those entries could pass unnoticed |
| have such a heartbeat wait only until the leader has applied the entry | leases would still depend on the leader's backlog |
| keep followers from applying ahead of the leader | routers would hear later, and a new leader would have more to do |
| **hold the answer back** | each envelope of the leader's has its applied index. That is the same envelope that tells of a commit, so as a rule nothing waits |

## Other choices

- **The question is an ordinary call,** of the server's own. It finds the next leader, times out and is refused by the code that does that for every call. Raft's own forwarding of a ReadIndex would have needed each of those again.
- **The answer is an index, and not a revision.** The leader knows the index when the round ends, and the revision only once it has applied it. At first watchers and backups still asked for a revision. A server that was 250 ms behind then waited for the leader's store, and
  would have ended all of its watches if that took 1.5 s. Now all three ask the one question.
- **It carries the leader's stamp.** If a majority is put back in time, a follower that was not can have applied more entries than the leader, of another history. The index alone would pass (`follower_of_a_lost_history`).
- **Memory and the store wait apart.** One queue would have kept lookups of leases waiting for Pebble.
- **A unary caller must ask for it.** Scripts find the leader by a follower's redirect, and a `Get` at the leader says why a shard is unled. To send every `Get` of a vacant shard on to the leader would have done so just when a failover makes those many.
- **A node's probe asks for an explanation,** so that it still travels on the lane of writes, which is what it is meant to test.

## A wrong guess

The first test of lagging followers showed reads of 1.75 s under both designs. The test had left the simulated network free to reorder a lane, which TCP does not do, and the leader drops a relayed call that has been overtaken.

The simulator at first missed a leader that gives an index without a round: 2,300 seeds did not turn it into a stale answer. It now checks the index itself, and finds that bug in under a hundred.
