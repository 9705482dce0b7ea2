# etcd's keyspace

**The problem.** No database stack could use Tenure without new code. Patroni and Vitess already speak etcd's API, and need keys with no fence, transactions, leases that own keys, and watches from a revision.
None of that maps onto shards, so it is a second keyspace in the same log. It must not be able to hold up a renewal.

The first version was commit 4ef5ed0, which was never released. Its figures are marked so. Runs on two or three cores a server were single ones, on a machine shared with other work.
The others are in [the evidence](../../docs/evidence/etcd-compatibility.md).

## Where the keys are

One `DeleteRange` could hold the loop for as long as it liked, so transactions run in the second stage of applying. The log carries etcd's own encoded `TxnRequest`, which the loop never opens.

| option | |
|---|---|
| in Pebble (4ef5ed0) | Pebble steps over deleted keys, which no count that all servers agree on can include, and a lock leaves one each time. 64 callers who deleted an empty range that had held 45,000 keys got 2,401 calls a second, and 7,401 once such scans started a compaction. Since then the store has gained a buffer of 128 MB, which every scan or view would drain. Each `Range` of Patroni's would have undone that buffer for the shards |
| **in memory, in B-trees that are copied on write** | The store is only written. The storer hands the loop a snapshot with each update, so a read runs on any goroutine of any server, and a slow one is not taken for a stalled disk. The price is a limit of 512 MiB, twenty times what 3,000 Patroni clusters have |

The first option was not run again on the buffered store. With the port off, the cost is a comparison for each write, update and tick, six empty scans at a start, and 0.5 ms to register etcd's messages.

Only the storer knows whether a revoke is a copy, so the table of leases follows the store. 4ef5ed0 answered keep-alives ahead of it, and so had to track each revoke on its way there, with its scope.
A keep-alive now waits for the storer as a read does, which needs no sync. That removed the tracking.

## What a call may cost

A request's size says nothing of its cost: twenty bytes can delete a million keys. So a call names an *effort*, one of three, which is both its allowance and its weight in every queue. One that runs out changes nothing,
and the door sends it again with more. A large write pays for this with one or two commits more.

## More than the door can take

etcd's clients know nothing of credit, each call is a goroutine, and Go runs goroutines in turn. 4ef5ed0 bounded the calls in a lobby, and had each reader yield to the scheduler. Offered 28,000 writes a second it still had
one or two elections in each run, and served about 1,000. Starved servers lost 1,811 leases.

Refusing a call costs nearly as much as serving it, so the door now holds a caller back by not reading it. It has no limiter of its own:

- All that the ledger charges a connection is also owed to the routers' budget, and its next frame is read when that is paid. gRPC is given no read buffer, so a turn is one request and not forty.
- The whole port has one caller's share of the replica, in the class of metadata. A connection is not read while its call waits for room there.

| step | what it changed |
|---|---|
| those two rules | Three servers on one core, with 20,000 calls open on 1,000 connections: 4,877 puts a second, no election and no lease lost. 4ef5ed0 had 3,374 to 4,359 |
| a part of the share for heavy calls, which each caller enters one at a time | a bystander's p99 under scans fell from 1,575 to 105 ms, and under puts of 1 MiB from 3,179 to 122 ms. The second run had half the connections |
| charges count three times while there are nodes | beside 2,000 nodes, renewals' p99 fell from 73 to 38 ms, and a flood's puts from 49,900 to 18,900 a second. With no flood it was 12 ms. This was the same pair of runs |

**A wrong guess** was that the ledger's charges were about right. A put is charged 60 µs and takes 135 over three servers, so the budget's third was in truth 83% of the cores. That is too much beside nodes, and right for a cluster that has none,
so the price goes by whether it has any. Charging under a third as much again gained 9% more writes, and was not worth the lost slack.

A flood still slows renewals. Second by second beside 2,000 nodes, their p99 was 10 to 15 ms with none, 20 to 65 ms under small calls, with one second of 150, and up to 125 ms under puts of 1 MiB. That fits the collector, whose
marking took 25 to 75 ms, once or twice a second under small calls and six times under large ones. No scheduling of ours reaches that. Less garbage would, or a door in a process of its own, and neither has been tried.

## Leases at a server that is behind

Each door gossips the instant through which it has answered every keep-alive and given every connection its turn, and the leader counts as of the earliest. A report that is itself held up thus counts as a delay.

That leaves a keep-alive behind a thousand calls on its own connection. To count that for everybody would let one client stop every failover, and to ignore it is probably how 4ef5ed0 lost its leases.
So the door keeps alive the leases of a connection that it is leaving unread. With 1,000 calls open on each of 300 connections, a ttl of 2 s and a backlog of about 15 s, none was lost.

## Twice etcd's writes: missed

A write of Patroni's is one call and three events. At the least that is a read and four writes of sockets, and three applies: about 120 µs here. It takes about 500, on etcd too.

| of a server's CPU at the peak | |
|---|---|
| gRPC's readers and writers, with their system calls | 32% |
| handlers: gRPC's streams, and the door | 23% |
| the storer | 14% |
| the loop | 5% |
| the collector, partly within the above | 15% |

The storer takes 11 µs and 5.8 KB for a put (`BenchmarkPut`), of which two fifths of the bytes are copies of the trees' nodes.
We estimated that an HTTP/2 server of our own, with no goroutine for a stream, would reach 1.5 times etcd, and did not build it. 3,000 clusters need 1,200 writes a second.

## Retries

etcd fails the writes that are under way at an election, and leaves their callers in doubt. Here the door has a session, as in section 6.3 of the Raft thesis, and sends them again. A receipt holds the whole answer, since a transaction's cannot be worked out later.
A ring of receipts would need no deletes, but would keep thousands of large answers for ever. A door that chose its own session's id would save one commit at its start, but could not tell a session that had been dropped from a new one, and a late copy would run twice.

## Watches

A queue for each watcher costs memory for every slow one, and needs a rule for when it is full. Here a watcher is only a revision. The door takes events from its own server's snapshots, where 4ef5ed0 polled the leader.
It asks the cluster only when it has heard nothing for a while, or has no state.

At first a watcher that fell due went through every revision since. That fed on itself under load: 4,500 members got 4,338 writes a second, where etcd gave 13,926. With a list of the revisions that concern each watcher it was 11,348.

Waking every watcher for every revision would be 15,000 goroutines for each write of a Patroni fleet. So watchers are indexed by a prefix of their range.

Patroni watches from the revision that it has just read, and not the next, and takes no notice of "compacted". So a restored keyspace has an empty record of events at its first revision, and a JSON watch ends with its last watcher, which makes Patroni read again.

## Whose lease is it?

etcd lets a caller revoke a lease if it may write every key on it. Then one tenant can attach a key to another's lease, which its owner can no longer revoke. Here a lease has the *scope* of the certificate that was granted it, which is a digest of its prefixes.
