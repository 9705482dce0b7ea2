# An account for each caller

## The problem

[Credit](credit.md) made a fleet of honest nodes safe to overload. It did nothing about one caller that heeds no credit. Every bound was on a queue or a session, so
a hundred connections had a hundred times the room, and whoever filled a queue had everybody else refused. A message was decoded before its sender's role was looked at.

## The options

1. **A limit for each flood:** fewer elements, fewer connections for a certificate, a shorter idle time. That is what the server had begun to collect: a count of calls in a frame, a lobby on the
   Raft port, a separate limit for HTTP. The next flood is always another one.
2. **Only a window:** a caller may have so much open. It needs no rate and wastes nothing. But a refused call is never open, so the cheapest floods escape it. With a window alone, a hundred
   sessions of heartbeats still held a write up for 2.4 s.
3. **Throttle only while the server is behind.** Then the server is behind half of the time, and the credit that says so narrows the honest nodes' windows too.
4. **An account for each caller,** with a pace, a share of the open calls, and a common room from which the largest is turned out. Chosen. The lobby and both limits on listeners went, since the room does their work.

**Time is charged, not measured.** A server that is frozen or throttled would bill the pause to whichever node it was reading. The charges are rough, and need only be within a few times of the truth.

**A caller in debt is not refused.** A refusal costs nearly what a heartbeat does. It is left unread, and TCP does the rest. The poller gives such a connection to a goroutine, which waits its caller's turn and makes one read.

**The share is an eighth, whoever else is there.** That is what bounds relayed calls: a caller that has its share at each of seven servers leaves one at the leader, which need not know whose calls it is sent.

**gRPC had to be watched from outside.** It keeps a message until the last byte has come, and an answer until the caller lets it be sent, and tells nobody of either. So we count HTTP/2's data frames on the way in, and lend it
the buffers on the way out.

## What we got wrong

The first four and the last were measured, and the rest found by reading.

- **A read weighs nothing until it is done.** 4,096 open reads of a 1 MiB value deposed the leader, so a caller may have 256. The leader's link to a follower then filled, and dropped other nodes' answers with the
  flood's. Sessions already had the rule that large answers give way, and now links have.
- **That limit hurt an honest node,** since each refusal has a hint to wait out. A session that is refused for its share is now given a window of credit, and holds its calls back instead. A unary call waits a little.
- **Hanging up did not stop the reading.** After `shutdown` the kernel still hands over what it has, which was megabytes for each of a hundred connections.
- **An outbox kept room for its largest burst,** 2.9 MB for each session, which the ledger knew nothing of. An empty one now lets go of it.
- **The share was divided by the callers at one server.** One that was alone at a follower had all of that follower's bound, which is also all of the leader's.
- **Handshakes, and all of plain text, were charged to the address.** Then a stranger delays every node behind the same gateway, and all of one machine's scripts are one caller.
- **Candidacies were paid from the same bucket as heartbeats.** A node with 30,000 shards would have been left unread for seconds by its own stands. They have a bucket of their own, and are refused.
- **The burst was 100 ms.** The audit's flood of 40,000 writes to each server would have been left unread for up to 2.6 s on a fast machine, where a slow one refuses most of them at once.
- **Each address had a claim to the room.** A stranger with a thousand addresses would have outlasted a node with two connections.
- **A caller took turns only while it was in debt.** 200 gRPC calls that ended at the same moment were all decoded before the first had been charged, and took 4.2 GB.

## What it does not do

- Eight certificates together can fill a class. The bounds on the queues then refuse whoever comes last, as before.
- A stranger can make new callers wait for their handshakes, in the order of arrival. It cannot touch a connection that has one behind it. Keep the ports behind a firewall all the same.
- In plain text anybody can claim any name. The shares then stop a mistake, and not an enemy.

## The price

One node can no longer have a whole server. These are single runs of 4 s, beside 20 quiet nodes, with TLS and three servers on three cores. The busiest node of `main-job.yaml` writes about 1,600 a second.

| one node, as fast as it can | before | after |
|---|--:|--:|
| small writes a second, 1,000 at once | 55,000 | 37,000 |
| small reads a second, 1,000 at once | 55,000 | 20,000 |
| reads of 1 MiB a second, 64 at once | 139 | 116 |
| writes of 1 MiB a second, 16 at once | 24 | 32 |

A fleet of 400 nodes and 40,000 shards, with TLS, skewed writes and the loss of its leader, lost no lease, and no server logged a caller over its pace. With 4,000 nodes, [the main job and three storms](../runs/one-machine.md#what-the-fixes-since-e249da6-cost) lost none. **`harrowgate.yaml` has had no verdict with the accounts.**

Besides the floods of the bugs' own pages, we aimed 14 others at three servers for 14 s each: the largest messages by session, gRPC and JSON; heartbeats through followers alone; large reads that were read, unread and cancelled;
10,000 watches; and writes, acquires and scrapes. None ended a lease, or held a write up for more than 0.5 s. The most memory was 891 MB, once the last of the mistakes above was mended.

The bugs' own floods were then sent again in two other ways, for 15 to 30 s each, beside 20 honest nodes with TLS. None ended a lease or caused an election.

| | floods | longest without an honest write | most memory |
|---|---|--:|--:|
| by JSON, over HTTP/1.1 or 2, with 100 to 300 calls open at each server | 13: heartbeats, plain and costly; deregistrations; lists; messages with too many fields or a huge name; large reads that are never taken | 0.5 s | 588 MB |
| on sessions to the followers alone | 8: the same kinds | 0.2 s | 627 MB |

The flooding caller itself waited for up to 2.9 s with 300 lists open, and for 20 s with messages of megabytes, since a caller in debt is left unread and not refused.
