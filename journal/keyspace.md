# etcd's keyspace

**The problem.** No database stack could use Tenure without new code. Patroni and Vitess already speak etcd's API, and need keys with no fence, transactions, leases that own keys, and watches from a revision.
None of that maps onto shards, so it is a second keyspace in the same log. It must not be able to hold up a renewal.

Only the tables below are measurements. The other choices were made by argument, and their losers were not built.

## Where a transaction runs

In memory, on the loop, it would be simplest: the answer is known at once, and so is the table of leases. But one `DeleteRange` could then hold the loop for as long as it liked. So it runs in the second stage of applying,
against the store, and the log carries etcd's own encoded `TxnRequest`, which the loop never opens. That also saved a copy of etcd's messages in our own schema. The price is that the check for unknown fields does not see inside it:
a build that heeds a new field of etcd's needs a new version like any other.

The plan was for each replica to apply grants and revokes in memory, as it does for shards. That fails with retries. Only the store knows whether a revoke is a copy, so the memory would end a lease that the store had kept.
The table of leases therefore follows the store. That opens a gap, in which a read has seen a revoke and the table has not. So the first stage notes each revoke that it passes on, and a keep-alive waits for that.
At first it noted only the lease's id, and a tenant could have starved another's keep-alives with revokes that failed. It now notes the scope too.

## What a call may cost

A request's size says nothing of its cost: twenty bytes can delete a million keys. One limit for all would have to be large, and an entry of 256 such calls would stall every server's store for half a minute.
So a call names an *effort*, one of three, which is both its allowance in the store and its weight in every queue. One that runs out changes nothing, and the door sends it again with more. Heavy ones enter the log only as fast as the store finishes them.
A large call pays for this with one or two commits more.

These are single runs, with three servers, the callers and a holder of a 1 s shard lease all on two cores of a busy machine. The holder kept its lease, and the leader its term, through all of them.

| load | calls a second | 99th percentile |
|---|---|---|
| 256 callers put 200 bytes | 7,812 | 64 ms |
| the same, with 5,120 watchers of a prefix each at a follower; every event arrived | 5,697 | 140 ms |
| 256 callers get one key | 13,817 | 38 ms |
| 32 callers, each of whose transactions compares 15,000 keys | 83 | 846 ms |
| one `DeleteRange` of 15,000 keys, three times | | 70 to 93 ms each |

**A wrong guess** was that counting keys bounds the work. Pebble steps over deleted records too, and no count that all servers must agree on can include those. A lock leaves one behind each time it is taken.
Now a scan that steps over 8,192 has its range compacted, and a write with a range is never light.

| 64 callers delete an empty range that held 45,000 keys | calls a second | 99th percentile | longest |
|---|---|---|---|
| at first | 2,401 | 399 ms | 594 ms |
| with the compaction | 7,401 | 21 ms | 254 ms |

The first scans still pay. Somebody who deletes several hundred thousand keys one at a time, and then sends many writes over that range at once, could stall the store for long enough to cause an election.
A loop of 16 lockers on one prefix gained little: its third 4 s ran at 403 locks a second before, and 508 after, against about 700 in the first.

## More than the door can take

The first door relied on each caller's share, and on the replica's bounds. `workloads/bench/etcd-api-writes.yaml`, which rises to 40,000 writes a second from 1,000 connections, showed that to be wrong: the door kept every
call that the replica refused, to send it again. Bounding those saved the memory and not the leader. Its process was alive, and was accused of silence, because Go runs goroutines in turn and thousands were ready.
A fixed rate for the port would have to know how much CPU the server really gets. So a connection that has read something now yields to the scheduler before it passes that on, a few connections at a time. The busier the server, the longer that takes.

| one run each, on ten cores shared with the callers | changes of leader | most memory | etcd leases lost, of 10,000 |
|---|---|---|---|
| at first | 4 in 4 s | 3.3 GB | 9,496 |
| at most 4,096 calls held, and 512 passed on | 7 | 0.8 GB | 9,550 |
| and reads yield | 0 | 0.5 GB | 1,309 |
| the same again | 1, at 40,000 a second, for a cause that was not found | 0.5 GB | 601 |

| 20,000 callers on 1,000 connections, three servers on one core, three runs of 10 s | puts a second | runs with an election |
|---|---|---|
| bounded | 1,392 to 1,433 | 3 |
| and reads yield | 3,374 to 4,359 | 0 |

A shard's 1 s lease was kept in all six. The leases that are still lost in the first table are probably those whose keep-alives wait behind their own callers' writes, on the same connection; that was not shown. No test in `go test` holds the yielding, since only timing shows it.

## Retries

etcd fails the writes that are under way at an election, and leaves their callers in doubt. Here the door has a session, as in section 6.3 of the Raft thesis, and sends them again. A receipt holds the whole answer, since a transaction's cannot be worked out later.
A ring of receipts would need no deletes, but would keep thousands of large answers for ever. A door that chose its own session's id would save one commit at its start, but could not tell a session that had been dropped from a new one, and a late copy would run twice.

## Watches

A queue for each watcher costs memory for every slow one, and needs a rule for when it is full. Here a watcher is only a revision. The door follows the leader by a long poll, which is an ordinary call, and so is relayed, bounded and simulated like the rest. It keeps 16 MiB, and a
watcher that is further behind reads the leader's window for itself. A follower could read events from its own store, and spare the leader. A retired server could not, and one way is enough.

Waking every watcher for every revision would be 15,000 goroutines for each write of a Patroni fleet. So watchers are indexed by a prefix of their range.

Patroni watches from the revision that it has just read, and not the next, and takes no notice of "compacted". So a restored keyspace has an empty record of events at its first revision, and a JSON watch ends with its last watcher, which makes Patroni read again.

## Whose lease is it?

etcd lets a caller revoke a lease if it may write every key on it. Then one tenant can attach a key to another's lease, which its owner can no longer revoke. Here a lease has the *scope* of the certificate that was granted it, which is a digest of its prefixes.
