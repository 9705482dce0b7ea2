# What the searches and the lab draw, require and excuse

[Testing](../docs/evidence/testing.md) and [the lab's page](../docs/evidence/lab.md) say how to run these. This page keeps their faults, limits and excuses in full, as they were at `e5991674`,
so that a later change to a limit can be seen for what it is.

## The simulator

`tenure-lab sim` runs the product's own replicas and the client's own deciding code in one thread, with a
simulated network, disks and clocks. Each seed founds a cluster of 3 to 7 servers, gives it 2 to 4 nodes and an
operator who keeps reshaping it, and draws a few kinds of fault. Some strike at random, and some the instant that
a reshape enters a phase or an election is won. The report counts how often each fault met each phase.

**Faults.** Lost, repeated, late and overtaken envelopes. Isolation, splits, old voters against new, one-way and
partial cuts, lossy and slow links, closed connections. Kills, power cuts (of one server, of all, and in the middle
of a broadcast) and SIGTERM. Pauses. A stalled log or state. Wiped disks, restored files and rolled-back blocks.
Clock rates 1% fast and slow. Transfers, cancels and second requests. Nodes that crash, close, pause, are cut off,
get their answers late, miss the answer to a grant and fall silent once they have the lease, or run twice under one
name. Proofs of a node's death, for all its leases or some, that come early, late or many times. Small logs and caches, so that followers need the disk or a snapshot. Old servers switched off the instant
that a change is done, or left running. A tenth of the seeds are played again with servers that miss whole reshapes, or are taken back across them.

**Load.** The nodes run the Go client's logic, each with a ttl from 2 s to 60 s. A fifth of the seeds are played again with ttls from 500 ms. Most nodes keep
all their leases with heartbeats, and a quarter renew them by name. Up to two careless callers
beside them make every other call by itself, with and without request ids and with a ttl for each lease. They repeat old calls
and use dead tokens. A watcher follows the holders. In three runs of ten the servers' queues are so short that every
[rule of backpressure](../internal/core/backpressure/backpressure.go) refuses something.

**Checked after every step**, from what replicas and holders do and not from what they say:

- one leader a term, which holds all that earlier terms commit; one value an index, and the same state on every server at the same index;
- when an entry is first applied anywhere, it is synced on a majority of every set of voters in force at its place;
- one numbered sequence of configurations, each sharing its voters with the last, and one change at a time;
- no vote for a newcomer that lacks anything committed a second before, or four of the voters' slowest syncs more;
- a node acts only while its token is the live one, so no two act at once; tokens rise;
- no honest disk is quarantined, and no voter retires while it is needed;
- a server answers each call exactly once, within 2 s of its own running time, with a hint if it should be retried;
- every answer is one that [a model of the API](spec.md) gives at some point of the log during the call;
- no lease is expired within its ttl, no call takes effect twice or after a refusal, and a watcher misses nothing.

**Checked at the end.** Only a bare majority of each set of voters is healed, with the newcomers. The other
servers stay broken or are switched off. A write must then succeed within 2 s, and the reshape must finish. Three
runs in ten go on to heal everything: lost disks must be replaced, nodes served, abandoned leases ended, shards held, and removed servers
that come back must not unseat the leader. Last, every answer goes to the judge of real runs (`verify/judge`).

**Forgetful runs.** A tenth of the seeds are played again with larger clusters and little but rollbacks. Half of those strike a server whose vote or acknowledgement is in a frozen server's hand.

**Tended runs.** A fifth of the seeds are played again with an operator who pauses prefixes, forgets nodes, retires shards and asks what became of them, and whose calls come late and twice.
A paused shard must go to its last holder, and a retired one to nobody. A pause must last its time, and must then end.

**Stranded runs.** Another tenth are played again with leaders whose last entries about a node reach only some servers: a warning, an expiry, a revocation or the end of an
incarnation. Their successors commit nothing for up to two ttls, and so can only renew. Then the first leader returns.

**Slow runs.** A fifth of the seeds are played again with slowness that is never healed, on some servers or on all: syncs of up to 2.5 s, CPU
slices down to a tenth with freezes of up to a second, and up to 100 ms of latency. Each limit then grows in proportion (`allowance` in `sim/slow.go`). One
leader must come to stay, and under it no renewal may wait for a disk.

### What it does not cover

- **The host.** `internal/server`, the links, Pebble, the data directory's seal and the snapshot protocol are
  replaced by models. They have crash and bit-flip tests of their own, and meet the rest under [power cuts](#power-cuts) and in the lab.
- **Size.** Nothing is big. Queues fill only because they are made short, and no bound on memory is reached. Work takes no time, except in [squeezes](#squeezes).
- **What is not promised.** A majority of a set never loses its data. Blocks are rolled back at any moment, and by default nothing is excused. If under `--restart=majority` the server then acts against
  what it has forgotten while every other holder is away (`world/rollback.go`), and no server that it hears has a record against it, that act is
  excused, and with it only the harm that it explains: a second or incomplete leader of the term that it voted in, or the commits and stale answers of a leader that it followed. Such runs are counted. A holder behind a lossy or delayed link counts as away, and so does one that came back in the last 300 ms.
  Where strict servers rightly wait, the operator starts the rest or accepts the risk, and the same progress is required. Before progress is timed, each link is made sound or dead, and
  late envelopes are dropped.
- **Some calls and events.** A watch's stream, backups, restored clusters, a fault during founding, malformed
  calls, and a machine resumed from a memory image.
- **Rare coincidences.** Several guards matter only after four or five particular events in a row. The scripted
  stories hold those; `journal/simulation.md` says how many of them the search misses.

## Hostile clusters

`tenure-lab hostile` is a search of its own in the same world, for elections that do not end. A bare majority of three to seven servers is sound, and in a quarter of the clusters each of those is slow in its own
way. The rest get an ill or two that nothing heals: no power, a hung or slow disk, a hung loop, a CPU quota, a crash loop, or links that are cut, flap, lose some packets or only large ones, or are narrow or late. A bad
link may be to only some servers, and in one direction. A fifth of the clusters are reshaped meanwhile. Others are swapped behind a firewall, lose their leader after a link has flapped, or are only busy.
Every fourth seed has a second cluster, in which sound servers restart, or the ill share one bad link to the rest, or sound servers reboot beside such a link. Every eighth has one of those with a link that loses only entries, which no probe shows.

Writes never stop. None may go unserved for more than 2 s, plus the allowance of a slow run. One leader must come to stay and keep up, within four terms for each server, and a busy leader must not be deposed at all.
A cluster takes about 80 ms of one core. `--seed N` replays one, and CI runs 5,000.

## Squeezes

`tenure-lab squeeze` is a search of its own in the same simulated world, in which servers pay for their work. Each socket that is read or written, each call that is
decoded or served, each write that is stored and each handshake [costs time](../verify/sim/world/cpu.go). The reader, the loop, the writers, the handshakes and the store are threads
that share the cores, with the same queues between them as in a real server. The replicas, the holders and the rules of backpressure are the product's own.

A hundred nodes stand for a fleet of 4,000, so what a server does for one costs forty times as much. Each has the rates of `main-job.yaml`, and one in twenty makes half of the reads and
writes. A seed draws three or five servers of two or four cores, a ttl of 2 to 10 s, and renewals by name or by heartbeats. Then for 3 to 25 s some or all of the servers have
between a half and a fiftieth of their CPU, evenly or in slices of 100 ms. In half of the seeds the leader is meanwhile killed, stopped or loses power. Seeds 1 and 2 are
[`squeeze.yaml`](../workloads/squeeze.yaml) in each style.

| rule | how it is checked |
|---|---|
| the work that waits is bounded | all servers together never hold more than 32 calls and handshakes for each node, in sockets, inboxes, relays and outboxes |
| slowness adds no load | in no second do nodes send over one and a half times their calm rate of messages and dials |
| a node keeps to its window | no node begins a write while its unfinished ones fill the window that its session last gave it |
| no healthy lease is lost | none lapses, if a squeezed server has the CPU for six heartbeats from each node in a ttl |
| no write waits unseen | a read or write that may be shed ends within 2 s of being submitted to its client: answered, refused, or in doubt |
| calm returns | from 3 s after the squeeze every shard is led, nothing is refused, and nothing waits over 500 ms |

The world's checks of safety run throughout. The model of the API and the judge do not.

`make squeeze`, which CI runs, holds the first 40 seeds to every rule. [Some later seeds](bug-squeezes-lose-leases.md) lose leases. `--reached` requires those to be kept only from 20 heartbeats up.

```
tenure-lab squeeze --runs 500 --keep-going    # lists each rule that each seed broke
tenure-lab squeeze --seed 7                   # a line for each second: what was sent, served, refused and waiting
tenure-lab squeeze --seed 7 --verbose         # and all that servers and nodes did
tenure-lab squeeze --seed 7 --verbose --follow n12    # and every message of one node
tenure-lab squeeze --nodes 500                # each stands for eight: closer to life, and slower
```

The costs are round figures, and there is no garbage collector, no kernel and no limit on a link. So it shows whether a design feeds its own overload, and not how much a real server
carries. [The journal](squeezes.md) compares it with real runs.

## Power cuts

`verify/powercut` tests what the simulator replaces with models. It runs the real server (loop, gRPC sessions, transport, log, store, snapshots
and data directory) three to ten times over in one process, on a network in memory and on Pebble's crashable file system. Killing a real
process cannot show a missing sync, because the kernel still writes what it was given. These disks forget it.

Each seed founds a cluster while the faults are already striking. Two nodes compete for four shards, and acquire, renew, release, write and read
through any server. A watcher follows the grants, and others resume from old revisions. Logs are as short as 4 KB and states flush as often as five times a second, so that logs are cut and
followers need snapshots.

**Faults.** The power fails at one server, a majority or all, just before some change to a disk takes effect, and leaves none, half or most of what
was unsynced. The rarer a kind of change, the likelier that each is hit. Processes are also killed, which leaves their writes readable and still unsynced,
or asked to stop. Syncs slow down by as much as a second, on a whole disk or for its log, state or identity alone, or fail. Servers are cut off. Meanwhile an operator reshapes, cancels and transfers, and one
voter's disk at a time is wiped, restored from a copy, rolled back, or has bits flipped.

In half of the runs, when those faults are over, one voter is twice left so far behind that it needs a snapshot. Each download is held up while a leader with a
longer log makes it needless, or the power fails at that voter or at all.

**Checked as it runs:**

- every vote, and a sample of acknowledgements, is true of what the sender's disk would keep if the power failed as the message left, and in half of the runs so is each step of the founding;
- a server could start, under the same id, from what a power cut would leave at those moments and at others drawn like the real ones: about 280 in a run;
- one leader a term, one vote a term, one value an index;
- a server takes no part after a start until another has answered it, and never on a disk that has forgotten;
- data that is about to be set aside would not be used again after a power cut, and no snapshot takes a state back;
- no honest disk is given up, no server stops without cause, and one whose syncs fail does stop.

**Checked at the end,** with everything healed. The cluster must become whole, every voter must catch up, and each shard must be won and written to, each
within a minute. Every key is read back, every answer goes to the judge, and no watcher may have missed a grant. Then each voter is stopped, and its own
state must have every acknowledged write.

```
go run ./verify/powercut/search -runs 600 -keep-going    # leaves the trace of each failure in out/powercut
go run ./verify/powercut/search -seed 15                 # one seed, with its trace
```

A seed fixes the knobs and the order of the faults, but **does not replay**: the goroutines run on the real clock
([why](power-cuts.md)). Keep a bug that it finds as a test of the package at fault.

**What it does not cover.** TLS, HTTP, the Go client's own sessions, backups and overload. The 2 s promise, and progress with a bare majority, which the
simulator checks. A failed sync of one of Pebble's files, at which Pebble may panic and would take every server with it. A real seal: a disk here has one birth time for all its
files. A deletion that survives a power cut without having been synced, which Pebble's file system never allows. Rot at the source of a snapshot, except by chance.

## The audit

**Load,** all over mutual TLS.

- 24 nodes, half on JSON and half on gRPC, fight for 16 shards with a ttl of 2 s. They let leases run out, come back just as they
  do, use dead and borrowed tokens and old incarnations, race their own compare-and-sets, and send requests twice, at once or much later.
  Now and then one dies and is deregistered, before or after it restarts. That part was added by the call's author.
- Six nodes on the `client` package stand for 8 more shards and crash now and then, while an operator moves and drains them. Four more
  hold one shard each and never fail; their state files are read 50 times a second.
- Six candidates on gRPC sessions bid for 24 shards and take them by raw Accepts, invited or not. Copies of an Accept go through other
  servers: beside it, all through its leases, after they end, and just as the node is invited again. Another accepts 4,096 shards at once.
- Three candidates have no session. They bid, accept and yield by unary calls, keep their leases by `if_token_sum`, and now and then forget one.
- An operator revokes two or three leases a second, and sends late copies of that.
- Five intruders keep asking for shards that they must not win. One node only changes its candidacies, and is canvassed at the end.
- Five impostors know a holder's name, incarnation and token, and have the wrong certificate or none.
- Three watchers follow every change. One resumes between messages, and one in the middle of them.
- One caller reads and writes at *every* running server, leader or not, by plain calls and on sessions. It never retries.

**Faults.** `kill -9` of the leader, of a majority and of all; `SIGSTOP` and `SIGTERM`; silent cuts, both ways and each way; nodes cut
off; handovers; a wiped disk; and a directory restored from a copy while the only other server that knows better is down. A leader loses its large
packets, and another is killed while a voter that is needed is 12 MB behind on a narrow link. A node's answers are delayed, until it cannot write and then cannot lead. Then
120,000 writes at once, a cancelled reshape, and seven more: 3 to 5 to 7 to 3 new, and onward. Six have a fault sprung as the leader proposes a step. In the
other, a server is removed while cut off, and then let loose. In a last one, the newcomers at first reach only the leader. A rival request follows each reshape.
A harsh round runs the leader, and then every server, for 30 to 50 ms in each 100, and loses 10 to 60% of the leader's packets.

With `-next`, each start of a server picks this build or the next version's at random, so the faults meet a mixed cluster. At the end three spares are named. One voter is cut off from the leader alone, and then it and the leader are
killed for good, one after the other. Then the voters are restarted in turn, and the leader is killed as it is asked to upgrade. CI does not play this part.

**Verdict.** A check fails if it finds a violation, if it met no case, or if it misses any of the violations that are then
[forged](../verify/audit/forgeries.go) into copies of the record. The time limits leave out only the time in which a needed majority, the
server called or the caller was down, and stalls of over 150 ms in the audit's own scheduling or syncs, which it measures.

### What the audit cannot show

- **That a write is on disk.** `kill -9` leaves the page cache, so a missing sync would pass. Nor are disks slow, full or damaged here.
- **Clocks.** Every process reads the same one, so drift within the 1% and suspend are not tried.
- **Scale.** The state is small and the load is about 5,000 calls a second. The flood is one burst of under a second, a newcomer catches up
  at once, and six nodes rediscover the cluster, not 4,000. That a newcomer has caught up before it votes is not seen from outside.
- **Rare interleavings.** A run has six faults within a reshape, and none of them strikes at a chosen instruction.
- **Invitations.** A notice may be lost, so a fit candidate's win cannot be held against the notices that it got. Positions are compared
  only in vacancies that were filled within 200 ms, with nothing failing.
- **Which side should serve.** `never-two-majorities` sees that old and new do not both serve, three times a run. It does not work out
  whether the side that does has both majorities. The simulator does.
- **Promises that it does not try:** an old build that turns up after an upgrade; calls that need a later version; the choice of a spare by zone; a spare that fails, or a voter that returns, during a healing; etcd's API; rebalancing; that retiring deletes metadata; backup, restore, recover and vouch; rollback of a block device and `--restart=strict`; damaged
  disks; plain text, and renewing certificates; priority and load as tie-breakers; that a move or a drain ends with the shard moved;
  `if_config`, `settled_below`, the `tenure-cluster` header and the bounds on sizes; a session's views and credit; that a busy leader stays; that another format is refused; how the client holds back after
  `OVERLOADED`; discovery by DNS, file or URL; `Guard`, `Router`, `Close` and `tenure hold`; the commands, metrics and status page.

## Large fleets in the lab

```
sudo bin/tenure-lab run workloads/large-fleet.yaml --style riding --sample 100
sudo bin/tenure-lab run workloads/large-restart.yaml --style riding --sample 100 --tls
sudo bin/tenure-lab run workloads/routers.yaml --style riding --sample 100
```

These need 32 cores on which nothing else runs, since other work on the fleet's cores makes the run void. `large-fleet.yaml` takes about four minutes, and `workloads/bench/lost-zone.yaml`, which is its fault alone, under two.
Allow 50 GB of memory. While a sixth server runs the fleet has only eight cores, which [leaves it little to spare](fleet-in-a-reshape.md).

A request costs the fleet 40 to 70 µs of a 2.1 GHz core, and 20,000 nodes with 5,000 routers need 4 to 5 cores in calm. Smaller runs suggest that 150,000 reads a second need
at least 12 in all, and that a restart of the whole fleet under TLS fills 12 for several seconds. The judge takes about 200 bytes and 5 µs of a core for each entry of the record.

A process with 1,000 nodes or routers, or more, wakes only every 2 ms. That adds 1 to 2 ms to the median wait, so measure latency with a smaller fleet.

The lab asks only that a bare majority of the servers, together, can open a file for each node and router. If no one server can, the report says so.

## Routers in the lab

Each router is a `client.Conn` with its own address and certificate, and runs `Conn.Follow`, as a `client.Router` does. If some follow less
than the whole map, the shards are named so that a prefix has exactly that share, as in `shard-17/34021`.

Hundreds of routers share a process, so they take turns to decode their opening lists. That counts in `router_fill_max_s`, and keeps one that has filled from waiting behind those that have not.

Every router records each revision that its map reaches. The first router of each entry also records every change to its table, and the
others do so for 128 to 255 shards each. `router_lag_max_s` comes from the revisions, and so covers every router and every grant.

The judge compares those tables with what the holders themselves recorded. The run fails with `router-view`, even if it is void, when a router:

- shows a grant that was never made, or shows it for the wrong node;
- reaches a revision, but still shows an older holder, or shows none while the lease is held;
- goes back to an older token or revision, or is told of a shard outside its prefix.

It cannot tell that a router missed the end of a lease which no other grant followed. The etcd driver has no routers.

## The campaign

```
sudo bin/tenure-lab campaign --seed 1 --for 1h --parallel 4 [-- --tls]
```

draws workloads of about a minute: reshapes of every shape with a fault aimed at a phase, second requests, cancels,
faults of single servers and of groups of nodes, outages of the whole cluster, and surges. Each stays within what
Tenure promises to bear, or excuses its waits, so every one must pass. Each is written to `OUT/SEED/workload.yaml`,
which `run` replays; the timing of a real run is not replayed. A run that does not pass keeps its record and logs. At the
end comes a table of how often each fault met each phase, counted from the records. Each parallel run is confined to
`--cores` cores (8), and needs four or more. Without root, add `--without stall_disk`, and `power,cut,lose_packets` too if there are no
user namespaces.

Every third workload is about slow servers. Their syncs take from 10 ms to 2 s, or they run for 10% to 80% of each
period of 20 to 250 ms, or both. Meanwhile the leader may be lost, or the cluster reshaped. These workloads have limits
of their own, which grow in proportion to the delay, so the other faults' limits stay as they are.

| limit | with one step of `d`: a sync, and a wait for the next slice |
|---|---|
| any request | 2 s + 8 `d` |
| renewals, if the leader is lost or replaced | 2 s + 6 `d` |
| renewals otherwise | 2 s + 6 waits for a slice, and nothing for the disk |
| leases lost | none, with a ttl of 4 s + 8 `d` |

### Storms

```
sudo bin/tenure-lab campaign --storms --for 1h --cores 24
```

draws storms instead: a zone is lost, or the whole fleet; a zone flaps, or crashes in a loop; or each rack is rebooted in turn. In two of three the leader is lost
while shards are being granted again. Servers have 1, 2 or 4 cores, as far as `--cores` gives six for each. There are 250 to 1,000 nodes for each of those cores,
10 to 200 shards for each node, and leases of 1 to 10 s. Nothing is excused, and no healthy lease may be lost. A shard may be unled for the sum of these:

| | |
|---|---|
| a ttl | or two where nodes go on failing, since it may be granted to one that fails before it hears |
| another ttl | if the leader is lost |
| 2 s | for nodes to start and stand |
| the time to grant every shard | at 15,000 a second for each of a server's cores |
| up to 4 s | if the servers are squeezed |

Three storms in eight are *squeezes*. One, two or all of the servers run for a tenth to a half of every 100 ms, for 3 to 15 s, under 500 to 1,500 nodes for each
core at Harrowgate's rates. The nodes renew by name in one kind and by heartbeats in another, and in the third a zone is lost too, so that its leases run out while the servers are
short of CPU. Reads and writes may be refused until 3 s after the squeeze, and from then on no renewal may wait over 250 ms. The limits on waits are those of
[`squeeze.yaml`](../workloads/squeeze.yaml). `--without throttle` leaves these kinds out.

Each run needs six cores for each of a server's, so a machine of 32 can run five small ones side by side, or one of the largest. Afterwards the bench draws `recovery.svg` from the reports:

```
sudo bin/tenure-lab campaign --storms --for 1h --parallel 5 --cores 6 --out lab-runs/storms
go run ./verify/lab/bench --campaign lab-runs/storms
```

| panel | a point is | its time |
|---|---|---|
| from the worst until all are led | an outage: at least 100 shards unled at once, until at most 20 are | from when it was last within 5% of its worst |
| the whole outage | the same | from its start, so with the ttl, and with any wait for nodes to return |
| from the end of a squeeze until calm | a squeeze | until the last request that was refused or took over 250 ms has ended. That is `calm_after_s`, which `report.json` has for each event that ends |

Runs that failed are marked as such, and void ones are counted and left out.

## Writes past the knee

```
sudo make bench ROW=overload RUNS=1
```

offers writes that may be shed in eight steps, from 20,000 to 700,000 a second, and draws the writes and renewals that were served in `lab-runs/bench/overload.svg`. Both lines should
be flat past the knee. It does so once with renewals by name on servers of two cores, and once with heartbeats on servers of one. Of several runs it shows the worst at each step.
The horizontal axis has what the lab did send. If it could not keep up, the panel's title says that the run was void: the rates served are then still true, and the waits are not.
