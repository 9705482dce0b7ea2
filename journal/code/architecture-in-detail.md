# Architecture

This was a page of the manual, and is kept whole as it stood at `404742ec`, for its details. [The manual](../../docs/design/architecture.md) has the present state.

A *server* coordinates. A *node* stores data. A *holder* is the node that has a shard's lease. *Leader* always means
Raft's. A *configuration* is a numbered set of voters and learners, and a *reshape* goes from one set of voters to another.
The [glossary](../../docs/design/glossary.md) has the rest.

Sizes and bounds are worked out for *Harrowgate*, the fleet that Tenure was made for: 4,000 nodes, 120,000 shards and 2 GB
of metadata. [`workloads/harrowgate.yaml`](../../workloads/harrowgate.yaml) has its rates.

## Decide in one place, act in another

Everything that bears on a promise is in packages with no clock, goroutine, socket or file. Time and randomness are
arguments. The simulator runs those very packages, so it tests the real interplay of Raft, reshapes and leases.

```
api/tenure/v1          the contract: .proto files, and the table of what kind each call is
client                 for database nodes and routers

internal/core          decides
  lease                  grants, tokens, deadlines, suspicion and expiry
  registry               the whole table: those, with the parts that are built on them
    embargo, records, candidacy, orders, former     restores; positions; who stands; operators' calls; old logs' rules
    sponsors             on whose promises a lease lasts through an outage, and their retractions
  succession             which replicas may lead a vacant shard
  placement              who is asked, waited for and invited
  balance                which shards should move, so that the loads are even
  failovers              the latest ends of leases, and how long each shard then waited
  membership             configurations, and the steps of a reshape
  bans                   which certificates are cut off
  keyspace               etcd's keys, transactions, leases and events
  state                  how entries change the state, and its layout on disk
  backpressure  timing   what is refused under load; the durations that depend on each other
  hosting                what the server and the simulator both do around a replica
  codec                  encodes messages, and parses the commonest in place
  replica                one server's whole logic. Events in, effects out
  holder                 one node's whole logic, in the same way

internal               acts
  server                 runs a replica: the loop, callers' accounts, sessions, transport, gRPC, JSON, metrics, etcd's API
  routes                 the map of holders, as it is sent and as a router keeps it
  berth  peerlink        a node's locked file, and its connections to its sponsors
  storage                raftlog, store, snapshot, datadir, backup
  cli                    the tenure program, and the sidecar

verify                 proves
  sim  powercut          replicas and holders under seeded faults; real servers on disks that lose power
  lab  audit  e2e        real processes under load and real faults
  failover               Patroni on Tenure, under faults
  compat                 other projects' tests of etcd's API
  history  judge         what clients saw, and the verdict on it
  models                 every interleaving of a small model
  mutants                planted bugs, which the rest must find
```

Nothing under `core` imports anything outside it but the contract, and the product never imports `verify`. A test holds that.

## The parts

A `Replica` and a holder's `Node` only route events. Each part is a package that owns its state, and a test holds which may know which.
The letters follow a renewal (R) and a write (W), as told below.

```
 a node                          a server that leads                                       the followers
┌───────────────────────┐       ┌─────────────────────────────────────────────────┐
│ heartbeats R1  grants │       │ requests   admit, forward, answer once    R2 W1 │
│      │   candidacy │  │       │    │                                            │
│      ▼       ▼     ▼  │session│    ▼                                            │
│ calls ──▶ routing ────┼──────▶│ leader     desk ──▶ ReadIndex batch       R2    │
│                       │◀──────┼──            │ └──▶ proposals             W2    │
│ leases R5             │answer │              ▼           │                      │
│ "may I act?"          │       │   lease.Office R4        ▼                      │  R3: a majority confirms
└───────────────────────┘       │              ▲       consensus ──▶ peers ───────┼▶ W3: a majority syncs
                                │              │        │     │                   │
                                │   applier W4 ◀────────┘     └──▶ log on disk W3 │
                                │      └──▶ store on disk W5                      │
                                │                                                 │
                                │ lifecycle   may this disk take part?            │
                                │ election    whom to back                        │
                                │ latency     whose disk is slow                  │
                                │ comparison  is the state the same as theirs?    │
                                └─────────────────────────────────────────────────┘
```

To find out whether two nodes can hold one shard, read these, and no routing:

| file, under `internal/core` | what it settles |
|---|---|
| `lease/table.go`, `grant.go`, `incarnations.go` | the argument; who may be granted a shard, use its token or release it |
| `lease/office.go`, `deadline.go`, `sweep.go`, `revoke.go`, `remind.go`, `interim.go` | what is renewed, and when a lease may expire |
| `embargo/restore.go` | that a restored cluster outwaits the old one |
| `replica/leader/desk.go`, `readindex.go`, `interim.go`, `consensus/polls.go` | that only a confirmed leader renews |
| `holder/leases/leases.go` | when a node may act |
| `lease/promises.go`, `sponsors/table.go`, `rounds.go`; `holder/failsafe` | the same, for a lease that has sponsors |
| `replica/consensus/steps.go` | that nobody is elected by a configuration that has ended |
| `membership/seats.go`, `census.go`; `hosting/witness.go` | that a grant outlives a disk that forgets |

### The loop

A server's *loop* is a series of *turns*. Each gives the replica what has arrived, flushes it, and carries out the effects. Only the goroutine that holds the *baton* takes one.
While the loop has time to spare, that is whichever has brought news and would next sleep, and it writes the envelopes and a few replies itself. Once turns take half of the time, they all go to one goroutine,
and others do every read, parse and write. The code is in `server/loop.go`, and [the journal](../serving/turns.md) has the costs.

### The trusted shell

A few safety rules have to live where the disks and clocks are. The simulator only models them, so [power cuts](../../docs/evidence/testing.md#power-cuts)
and tests of real processes hold them.

| rule | where |
|---|---|
| An append is synced, with its hard state, before the replica is told | `server/disks.go`, `storage/raftlog` |
| The log is cut only below what the store has flushed | `server/disks.go`, `storage/store` |
| A copied or damaged directory is noticed, and an id never has two disks | `storage/datadir` |
| The witness hears of each sync before the replica does, and vouches for no other disk or boot | `storage/datadir/witness.go`, `storage/witness` |
| The witness hears that a run has ended before anybody else does | `server/host.go` |
| Data that was set aside stays until a cluster is known to hold it | `storage/datadir/aside.go` |
| `Lease.Held` reads a clock that runs through a suspend, and nothing is released while a holder has time left | `client/lease.go`, `clock.go`, `grant.go` |
| A call keeps within its certificate's prefixes, and a banned certificate is refused | `certs/reach.go`, `server/bans.go`; `replica/leader/fence.go` for renewals and relayed calls |
| A client of etcd's API keeps within its certificate's prefixes | `server/etcd/access.go`, `check.go` |
| A process is reported dead only on the kernel's proof | [the journal](../leases/proof-of-death.md) names each piece |
| Under `tenure hold`, a database has stopped before its lease can end | `cli/sidecar` |

## A renewal

Grants, releases, expiries and writes are commands in the Raft log. Renewals are not.

1. The node sends a heartbeat on its session, and notes when it sent it. The heartbeat keeps all of the node's leases, and names none.
2. A follower relays it, in one *vector* with all the renewals that it has read in the same pass, which under load is 2 ms. The leader adds the vector to the next
   ReadIndex batch. One batch serves everything that arrived before it began, and under load one begins every 2 ms.
3. A majority confirms (both majorities, while joint). No clock is trusted to say who leads. To relay a call is itself to confirm the leader, so among
   three voters a relayed call is *seconded* on its way, and waits for no batch.
4. The leader moves one instant in memory, and answers. It waits only for proposals that change that node's standing, so
   not for a disk.
5. The node may act until 99% of the ttl after it *sent* the heartbeat. The leader waits 101% from when it *answered*.

The leader parses, decides and answers a vector's renewals a few at a time in the same memory. It opens a call only for one that must wait or be refused.
[The journal](../serving/hot-path.md) has the costs.

A lease lasts for its ttl after the last request that covered it: its grant, a renewal that names it, or such a heartbeat. So the
leader keeps an instant for each lease and one for each node, and a deadline counts from the later. Heartbeats, taking office and the sweep
for expiries all cost a step for each node, and a dead node's leases expire in one command.

A heartbeat does not say which leases it kept. The node counts it for those whose time has not run out when the answer comes, since no leader can have
begun to expire those, and names any other in order to resume it. The answer has the sum of the node's tokens. If that goes on differing
from the node's own, the node sends a list, and releases any grant that it never heard of. [The journal](../leases/heartbeats.md) has the alternatives.

A new leader cannot know what its predecessor renewed, so it starts every count again. That alone would let elections keep a
dead node's leases alive. So after two missed heartbeats the leader logs that it *suspects* the node, with the time that its leases have left,
and every server counts that down. A server that has restarted or been away is *reminded* of the count, which is also stored as it runs down.

A node may die too shortly before the leader to be suspected. Its count then starts again, because a server's memory of renewals
[may have been put back](../bugs/resumed-server-forgets-renewals.md). But each leader tells
the next of the nodes that it has missed, so they are suspected on time. Time in which the cluster could not have answered is not counted at all.

A server that is behind suspects nobody. Each gossips the age of its oldest unanswered renewal, and the leader finds a node silent, or its leases run out, only as of that long ago
(`requests/hearing.go`). A relay is believed for 1.5 s at most, and a node that is already suspected loses its leases on time.

A new leader takes office when it has committed an entry, which waits for a majority to catch up. In that *interim* it answers renewals and nothing else. An earlier
leader's expiry might yet commit without being in its log, so a leader first commits a *warning* of any node that it means to suspect or expire, and the interim renews only
for nodes that have none. [The journal](../consensus/interim.md) has the other ways.

## A write

1. The server admits the call, and a follower relays it to the leader. If no majority has room on its disks, a put goes on without its value, to be refused in the log's order.
2. The leader puts all the commands that are waiting in one entry. While a whole fleet writes, it lets writes gather for 5 ms. It tells the followers at once of a commit that follows a lull, or is of etcd's API.
3. It sends the entry to the followers while it syncs its own copy.
4. Once a majority has synced it, the replica applies it to the leases in memory, and checks each write's token.
5. A goroutine beside it finishes the writes in Pebble, keeps the receipts that make a retry take effect once, and answers.

If that takes over 1.8 s the caller is told that the outcome is unknown. The call goes on, and a retry takes its place (`requests/overtime.go`).

Updates gather in a buffer of up to 128 MB, where overwritten values and filled vacancies drop out, and go to Pebble in one sorted batch. If Pebble is behind, the buffer may grow to twice that, [in step with what Pebble writes](../disks/flood-of-writes.md), so only a hung disk stops the store. The state has no write-ahead log of its own: the Raft log is one, and is cut only below what the state has flushed.

## A read

A follower looks up a read itself, so the leader's cost follows the servers and not the readers. The code is in `replica/requests/reads.go`.

1. The follower gathers the reads that have arrived, and sends the leader one *question* for all of them. It travels with the renewals.
2. A majority confirms the leader, as for a renewal. The leader answers with the index that it has applied, and waits for no disk.
3. The follower looks up leases once it has applied that index, and metadata and lists once its store has it.

No follower applies an entry before the leader has. So nobody sees a later state than the leader's, by a read or by a watch, and the leader can renew leases without waiting for its own disk.

Without a confirmed leader the reads are refused. A read goes to the leader, like any other call, in three cases:

- Only the leader knows the answer: an explanation of a shard, and lists of nodes and bans.
- The caller has been told of history that the follower lacks, which is for the leader to judge.
- The follower has not been verified since it started, or is over 250 ms behind.

A unary call is redirected instead, unless it has the header `tenure-any-server`. A follower then looks a read up, and relays a node's call. [The journal](../serving/follower-reads.md) has the other ways.

## A vacancy

Nodes stand as candidates for their shards. When one falls vacant the leader asks its live candidates for their positions, and
invites the one furthest ahead, then by priority, then the least loaded. The invitation has no token. The node accepts
its invitations, many in one call, and is granted those that are still open; otherwise they pass on.
The rule is one pure function, in package `succession`, which sees only the shard's logged record and the offers. Around it the leader waits for candidates that are coming back, remembers failures,
and asks holders for the positions that a `max_lag` or a quorum needs. What the log must know of a choice travels in the same command as the grant. [Choosing a holder](../../docs/operate/choosing.md) has the rules.
A move or a drain asks the holder to yield. One that will not can have its lease *revoked*: the token is stale from then on, and the ttl is waited out.
The leader does the same to a node that goes on saying that its answers come too late to use ([why the leader, and not the node](../leases/revoke.md)).
A node with no session gets its notices in the answers to its heartbeats.

Nearly every vacancy is plain: all of its live candidates answer, and the furthest wins. Such a one is an *auction*, which takes one round trip to the nodes and keeps only the highest offer.
While a suspected holder's ttl runs down, the leader asks the rule what it would do if each candidate offered just the known position. If it would grant the shard, it would also grant it to a higher offer.
Once the leases have expired, each candidate is sent one *roster* of its shards. Its *offer* has their positions and is also its accept, which the leader holds until the others have answered.
A decline, or any change to the shard or its candidates, ends the auction, and the vacancy is judged afresh. Only the Go client and `tenure hold` take rosters. [The journal](../leases/auctions.md) has the costs.

When many shards are vacant, nodes take turns, and each is told in one notice of all that concerns it. The leader sends notices only as fast as it finishes
their answers, and asks for at most 50,000 calls a second, so a larger storm makes larger batches and not longer queues.
A vacancy with no live candidate is one bit until one is heard from, and so is one whose quorum waits for a returning crowd ([why](../leases/mass-events.md)). The loop works on shards [in batches whose cache misses overlap](../leases/lost-zone.md). A node's time to answer runs only once the leader's own queues cannot
explain the wait. Nodes, for their part, never give up an accept, and have a budget for sending any call again. [The journal](../leases/pacing.md) has the collapse that led to this.

## Planned work

A shard that has been yielded is unled, and one that has yet to be asked for is not. So drains, closing nodes and rebalancing queue at the holders: the leader keeps only as many
handovers open as it has filled in the last 200 ms (`placement/handover.go`). A node's releases share calls, and each call is one command. [The journal](../leases/handovers.md) has what that costs.

Package `balance` copies the table a slice at a time, finds the most even spread that the candidacies allow, and asks for the difference at a bounded rate. Only the operator's wish is logged.
A move is a request to yield and an ordinary canvass, in which the target wins only among equals. [Draining and rebalancing](../../docs/operate/planned-work.md) has the rules.

## A crash of a node

A node whose machine is lost is waited for, since nothing tells that from a cut cable. But a machine that lives can prove that a process is dead. A Go node whose work
dies with it can have a small child process, its *coroner*, which waits for the kernel's word and then deregisters the incarnation. That one command frees all of its shards and
withdraws its candidacies. Under `tenure hold` the watchdog does it, once it has stopped the database. [The journal](../leases/proof-of-death.md) has the other ways.

## A node's return

A new incarnation stands for nothing, but the table *keeps* the candidacies of the last. The node names them by a digest, so a return costs two small commands and one record. If the digest does not match, it sends the names.
A node that was suspected is *unconfirmed* until then: its candidacies stay in place, as dead as they were, so a fleet's return touches no shard. `candidacy/kept.go` and `unconfirmed.go` have the rules, and
[the journal](../leases/kept-candidacies.md) has the other ways.

## A failure of the leader

A node's calls go by a follower. A follower relays its sessions' calls and remembers them,
so after an election it asks the new leader itself. Nodes need no new handshake, and a node that can reach any connected
server keeps its leases. A leader that is stopping or being removed transfers its leadership first.

A leader is judged by two questions, whatever the cause. Is it there? Its links pulse every 20 ms and wait for no loop, so a long turn is not a death, while a closed connection or 100 ms
of silence is. Is it getting anything done? Its oldest work may wait half a second, and four times what the disks of a majority need. An entry gets a second a mebibyte more for what is over 256 KiB. A leader has half a second more while the log changes thousands of shards a second, and while no server is left to spare. A server that fails either is *accused*, and goes last in turn.
Work that is lost on its way to a leader would not show, so servers also probe their links with a large packet twice a second. A server that loses those, or keeps dropping out of touch, comes after its equals.
Across regions, a leader that has lost a voter hands over to a server that still hears them all.

Each server *backs* one: its leader, or else a candidate, or else the first in turn that a majority could elect. Its gossip carries that pre-vote, and whoever has a majority's campaigns. So one
server's doubts disturb nobody. Once more leaders have failed than may be ill the limits double, until they fit whatever delays there are. The limit on silence also doubles, up to 1.6 s, while the only majority keeps dropping out of sight. The journal has [the argument that this ends](../consensus/slow-servers.md#why-an-election-ends), and [the rules that it needed](../consensus/accusations.md).

## Where a node's calls go

Each call costs its server about three packets, and a whole fleet's would fill the leader's link, where Raft's then wait among them. So a node keeps sessions to two voters, its *homes*,
which it picks by rendezvous hashing. Every server has the same share whoever leads, and an election moves nobody. All calls go by the first home that is a follower, which
[looks up the reads](#a-read) and relays the rest in batches. If only two voters are left, the leader takes its half. A server that is short of connections says so, and nodes that have another session leave it.

Where servers are 30 ms or more apart, the first home is one of the nearest, so a node that outlives a region's loss still has a session. A node learns distances by dialing: if both
its homes are far, it tries the other voters, one every few seconds. The servers keep all their lanes to each other open, so a new leader dials nobody. [The journal](../serving/regions.md) has the figures.

One rule moves the calls: what should take some time is late after twice that, and 35 to 50 ms. It is applied to *pings*, which are heartbeats and probes. They go all the way to the leader and wait for no disk.
Calls about leases travel in one *lane*, and reads and writes in another. Each is judged by its own pings, since one can be stuck while the other is not.

| what is late | by the measure of | what the node does |
|---|---|---|
| any call | its session's earlier calls | it sends a ping after it, which is paid for from a retry budget |
| a ping | the quicker session | it hedges the ping by the other session |
| a ping | the other session, which has answered a later one | the session is *beaten*: the lane's calls move, with all that it owes |
| a ping on each session | the slower session, with 600 ms more, or three fifths of the lease | it dials another server; the leader, if only reads and writes are stuck |

A session that owes an answer and is silent for 2.5 s is hung up, or later if its server has been slow. Until then it is sent an empty message every 2.5 s, which a machine that has restarted answers with a reset.
An election or a slow disk delays both sessions alike, so nothing but pings is sent twice. A follower that is dead, starved or behind a full link is beaten within about 100 ms.
It is probed every 5 s, and gets its calls back once it is quick again. [The journal](../serving/routing.md) has the designs that lost, and the price of this one.

Renewals never share a session with bulk while the node can reach two servers. With over 256 KiB of reads or writes open, their session is *laden*: they keep it, and the renewals move to the other.
If it is beaten for 600 ms, they move to a third, which only such a node opens. [The journal](../serving/own-way.md) has the other ways.

A ping vouches only for the way that it took. After an election a follower relays its calls afresh, so the node judges them as if it had just sent them. And no ping travels with the grants,
so a follower that [loses large packets](../bugs/writes-stay-with-a-deposed-leader.md) to or from its leader sends its callers elsewhere, for all but renewals.

## A reshape

One operation takes any 3 to 7 voters to any other 3 to 7, always by joint consensus. Its state is in the log, and any new
leader carries on from there.

| step | in force afterwards | why |
|---|---|---|
| begin | the old voters; newcomers are learners | each pulls a checkpoint from a follower, and then follows the log, which every server [keeps for it](../../docs/operate/reshaping.md#the-log-that-is-kept-meanwhile) |
| enter | both majorities | only once every newcomer has kept up for two seconds, and has links to a majority of both sets, and both majorities have stored a trial entry. There is no way back |
| barrier | both majorities | whoever stores it knows that the joint configuration is committed |
| | | leadership moves into the new set, once a server there reaches both majorities |
| leave | the new voters | the old ones still vote if asked |
| barrier | the new voters | they know that they are on their own. The operator is answered, and the old servers are told |

Beside Raft, servers gossip twenty times a second. That carries commit hints, progress, news of removal, and what each has been
known to hold on disk.

The leader begins a reshape itself in two cases: to swap in a spare at a voter's own address, and to [replace a dead voter](../../docs/operate/healing.md) with a spare that was named in advance
(`membership/healing.go`, `leader/healer.go`). Either yields to an operator's. That healing must rest is in the log, and each server times the rest by its own monotonic clock.

## An upgrade

The cluster's version is in its configuration, so it changes at one place in the log, and travels in snapshots, gossip and views. [An operator raises it](../../docs/operate/upgrading.md).

| rule | where, under `internal/core` |
|---|---|
| It rises only when every member's build knows it | `membership/upgrade.go` |
| A call that has a field of a later version is refused where it comes in | `replica/requests/gate.go`, `wire/schema.go` |
| Each batch names the rules of the cluster's version, and every build applies it by those | `wire/version.go`, `former/former.go` |
| A server stops at a field, an enum value, rules or a version that it does not know, and takes none for damage | `state/version.go` |

## A restart

A server that starts takes no part until others have looked at its disk. If the directory is a copy, or its log is damaged, or anyone
has seen it hold more than it now does, the server sets its data aside and becomes a spare with a new id. The leader finds the
spare at a voter's address and swaps it in. An id is never used with two disks. What was set aside is deleted only once the
cluster is known to hold it ([why, and how it is known](../disks/set-aside.md)).

A rollback can be too recent for anybody to have a record of what it lost. So a server that has rebooted counts for nothing until the log, or a census of
the voters, has given it its vote back. [Restarts](../../docs/design/restarts.md) has the rule, with an example.

## etcd's API

With `--etcd-listen`, a server has a *door* (`server/etcd`), which turns etcd's calls into calls of the class of metadata. Package `keyspace` decides them, in memory and off the loop: the storer carries out the writes, and hands the
loop a snapshot, from which any server reads. Only keep-alives and lapses are the leader's, under the same ReadIndex and lease clock as a shard's. A door numbers its writes, so it can send them again through an election.

A connection is read only when the routers' budget has paid for its last call, and the whole door has one caller's share. Each door gossips how far behind it is, and the leader puts off lapses by that much.
[The manual](../../docs/use/etcd.md) has the subset, and [the journal](../serving/keyspace.md) the other ways.

## Overload

Nothing that a node does about slowness adds to the load, so the work that waits is bounded by the number of nodes, and an overload ends when its cause does.

- **Renewals merge.** While answers are prompt each leaves as it falls due. Once one is 25 ms late the rest wait in the node, and then go as one. A server that asks for a gap is sent a second only once it has owed the first for half of the ttl.
- **Sessions have credit.** Each delivery says how much its node may send. A server that is behind with its sockets, its inbox or its link asks for a *gap* between messages, since
  a message costs more than the call inside. If calls are slow all the same, it narrows the *window* of reads and writes that each node may have open. Followers pass
  on their leader's gap and window. Both follow the least delay in each 100 ms, as CoDel does. No credit holds back a heartbeat, a grant or a release.
  A node whose oldest write has been unanswered for 50 ms keeps a gap of 50 ms between writes without being asked.
- **A full link shows in echoes.** Servers time an echo to each other with each pulse, every 20 ms, which waits for no loop. A queue on the way to every server is in one's own link. Servers also space their writes
  to each other by the queue between them.
- **The node refuses what has no credit.** A read or a write that has had no turn for a second fails with `OVERLOADED` and a hint, and has cost the servers nothing.
- **Leases come first.** Raft has its own connections, and the loop hears it before any call. Renewals, grants and metadata are each relayed on a lane of their own.
  Each port's handshakes take turns on a third of the cores.
- **Calls are scheduled in two places,** by their sort and then by deficit round robin among callers. The *inbox* divides the loop among renewals, grants and metadata as 16 to 2 to 1,
  and then goes on with renewals for up to 4 ms (`hosting/inbox.go`). The *log's window* bounds what has been proposed and not yet stored: 400 ms of grants, 200 of writes, 50 of registrations
  and 20 of stands (`backpressure/window.go`). What does not fit holds up only its own sort.
- **Each caller has a share.** Package `server/callers` keeps an account for each certificate, of the time that it costs, the calls that it has open and the memory that it holds. A message is measured, and its sender's role checked,
  before it is decoded. [The journal](../serving/callers.md) has the other ways.
- **Routers share one budget** with lists and backups, and are served by the followers. [They have a page of their own.](../../docs/design/routers.md)
- **Nothing is served after it was given up.** A relayed call carries its age, so the leader's deadline is the follower's.
  A session's heartbeat ages only from when its own server's loop takes it in, since to refuse it then would cost as much as to serve it.

Each call's class and weight are in one table, `api/tenure/v1/kind.go`. Credit is decided in `internal/core/backpressure`, which also has the bounds that stop a caller who ignores it, and the fair queue, pacer and backoff that limiters share.
The node's side is in `internal/core/holder/calls`. The journal has [the collapse that led to credit](../serving/credit.md), and [the scheduler's measurements](../serving/scheduler.md).

## Why

[journal/](../README.md) has each decision, with the options, their numbers and the wrong guesses.
