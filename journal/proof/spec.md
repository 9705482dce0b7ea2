# Checking every answer

## The problem

The simulator's nodes were all the Go client's own logic, with one ttl. They never renewed by name, checked a token, deleted or listed. The judge knows
seven kinds of request, so answers to the others were not looked at even when they were made. A client in another language uses just those calls.

## The options

| | |
|---|---|
| teach the judge every call | it sees only what callers saw, and must deduce an order. That rests on no two writes having one value, which a delete breaks, and on shards being independent, which a list breaks. Not built |
| replay the log on a second real table, and compare | it would find a stale read, but would share every bug of the lease rules. Not built |
| **a model of the API that follows the log** | the simulator knows the true order, so there is nothing to search for |

The model is `verify/sim/spec`. It keeps its state after every command, and an answer must be one that some state between the call's arrival and the
answer gives. It borrows one decision from the real table, namely whether a grant that is allowed is made, since that turns on suspicion, which the
contract does not mention. The judge still runs, on what it understands.

Three more checks came almost free:

- **No lease is expired before a ttl has passed since the last call that won or renewed it arrived.** The older check needs a holder that is acting at
  that very moment. This one needs nobody, and found `no-drift-allowance` at seed 56, where the [first search](simulation.md) took 448.
- **A request takes effect no more often than it was sent and not refused.**
- **A watcher is told just what the log has,** though it resumes at another server each time. This runs the server's feed, but not its handler.

The new callers (`verify/sim/callers.go`) are careless on purpose. They give each lease its own ttl from the whole range, repeat old calls, use dead tokens
and other nodes', and fall silent.

## What it found

**A short lease lasted as long as its node's longest.** A suspicion carries one time, that of the node's longest lease, and followers counted every lease
down from it. So if a node held leases of 2 s and 60 s and died, and the leader changed after suspecting it, the short lease lasted up to a minute. Nobody
held it twice, but the shard was unled. We saw it while reading, wrote the check first, and it failed in 3 of 500 seeds. A lease now gets the lesser of that
time and its own ttl. The story is `suspicions_and_mixed_ttls` in `internal/core/lease/testdata`.

## Checks that were wrong

- An acquire was refused because its node was drained, after the undoing of that drain had committed. A follower had applied it and the leader had not, so
  nobody had yet been told. The model had begun each window at the last commit, which is stricter than linearizability. Calls that wait for no disk now begin at
  the highest revision that any caller has been told; the rest keep the stricter start.
- A registration took effect twice, after more than 16 others of the same node. The contract says that it may.

## Planted bugs

Thirteen were written for the new calls and checks. The first seed that finds each, on commit 3651e62:

| bug | seed | | bug | seed |
|---|--:|---|---|--:|
| an acquire by the holder renews nothing | 3 | | a delete skips the fence | 2 |
| a renewal by name overtakes an expiry | 658 | | a list repeats its cursor | 1 |
| a renewing acquire's id is not logged | 51 | | a list does not wait for the store | 1,050 |
| a suspicion covers one lease | 2 | | a check passes any live token | 1 |
| a short lease lasts as the longest | 97 | | a watch misses a change | 1 |
| the ttl is not loaded from disk | 2 | | a write is refused after it is done | 1 |
| a relay repeats a move | 65 | | | |

The search as it was before these callers missed eleven of the thirteen in 2,000 seeds each. It found the acquire that renews nothing, at seed 75, and the
refused write, at 128.

The 24 older bugs were all found too. The slowest is still `no-commit-hints`, at seed 9,050. Without any, 20,000 seeds on commit 02c7f14 broke no promise.

## What it leaves

A lease of more than twice the shortest ttl is waited out in only one run of twenty, since a run otherwise lasts about seven seconds. The model takes the leader's
word for which nodes are live, and for whether a shard with candidates is reserved. Nobody sends a malformed call.
