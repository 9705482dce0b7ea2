# Testing

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/testing.md) has the present state.

| command | what it does |
|---|---|
| `make test` | every package's quick tests, the scripted stories in `internal/core/replica/testdata/scripts`, and 40 simulated seeds, in about five minutes on two cores |
| `make test LONG=yes`, or `make test-all` | the same with 150 seeds, and [the slow tests](../../verify/slow.txt), which include most of those with real servers. CI runs this |
| `make race` | the tests of every package that has goroutines, under the race detector |
| `make lint` | gofmt, `go vet`, staticcheck, and `mypy --strict` on all Python |
| `make sim` | 20,000 seeds on every core (`SEEDS=100000` for more); a seed takes about half a second of one core |
| `make replicated` | 10,000 failovers in each of three modes among [replicas with real logs](#replicas-with-real-logs) (`FAILOVERS=1000` for fewer) |
| `make outages` | 5,000 seeds of [nodes with the failsafe](#outages) (`OUTAGES=500` for fewer) |
| `make squeeze` | 40 seeds of a fleet against simulated servers that are [short of CPU](#squeezes) (`SQUEEZES=500` for more); a seed takes about 2 s of one core |
| `make powercut` | 64 seeds of [real servers on disks that lose power](#power-cuts) (`CUTS=600` for more); two to a core at once, half a minute each |
| `make mutants` | [plants real bugs](#planted-bugs), one to a build, and fails unless each is found |
| `make hostile` | 10,000 seeds of [clusters with a sick minority](#hostile-clusters) (`CLUSTERS=100000` for more) |
| `make acceptance` | PostgreSQL, Prometheus and other people's software against ours, as root |
| `make known` | the [known issues](../../README.md#known-issues) whose tests are too slow for CI |
| `make audit` | one seed of [the independent check](../runs/audit.md) of every promise |
| `make scenarios` | the workloads in `workloads/reshaping` and `workloads/fleet`; see [below](#scenarios) |
| `tenure-lab run`, `campaign` | real processes under load and faults; see [lab.md](../../docs/evidence/lab.md) |

## Continuous integration

`.ci/run` is what every change must pass. It needs Go and root, and installs Debian packages. It builds everything, and checks that generated code and `go.mod` are current.
Then the lanes that only compute share all the cores. When those have ended, each lane that is held to the real clock gets cores of its own.
Every lane has its own loopback, process table and `/dev/shm`. All run to their end, and the last lines give each lane's time and name the tests that failed. `.ci/run LANE...` runs only some.

| lane | what it runs | cores, of 32 |
|---|---|---|
| `searches` | 10,000 simulated seeds, 5,000 of hostile clusters, and 40 squeezes | all, from when the programs are built |
| `test_simulated`, `lint`, `race_simulated` | the half of `make test LONG=yes` that needs no real clock, `make lint`, and the data directory's tests under the race detector | all, first |
| `test_timed` | the other half, and the tests of the lab's driver for etcd | 8 |
| `race` | the tests that are held to the real clock, under the race detector, with their files in memory | 17 |
| `acceptance` | `make acceptance`, with its files in memory | those of `test_timed`, after it |
| `audit` | `make audit` | 7 |
| `powercut` | `make powercut` | those of `audit`, after it |

With fewer than 16 cores, the lanes that are held to the real clock take turns. With fewer than four, the first two searches play only a tenth of their seeds, and the long tests run only without the race detector. CI says so when it starts.

## Before a release

`make release-check` adds what is too slow for every change. Run it as root on 32 quiet cores, where its parts add up to about 20 minutes. `make release-check STAGES="harrowgate sim"` runs only some stages.

| stage | what it runs |
|---|---|
| `mutants_simulated`, `mutants_timed` | every [planted bug](#planted-bugs) |
| `sim`, `hostile` | the 10,000 and 5,000 seeds that follow CI's |
| `replicated` | 10,000 failovers of each mode among replicas with real logs, where CI has 300 |
| `outages` | 5,000 seeds of nodes with the failsafe |
| `powercut` | the 64 seeds that follow CI's, and a hunt for four planted bugs, to show that this search can still find one |
| `packaging` | Tenure installed from the `.deb`, by `make install` and from a git URL. Each founds a cluster and fails a shard over |
| `main_job`, `harrowgate` | those two workloads at full size. A void run is a failure |

## The last long runs

| | commit | what it covered | result |
|---|---|---|---|
| `make sim SEEDS=100000` | 37c8fe4, c3501e3 | | one seed, and then two, did not serve in time; [both causes are fixed](bugs.md) |
| the same | f9a5942 | 182 simulated hours, 138,472 reshapes, 22 million answers; every fault met every phase. A fifth of the seeds again, with the fleet spread | no promise broken; service at most 1.5 s after healing |
| the same, with rollbacks at any moment and slow servers | a735d50 to 5bb515c, four times | | 34, 21, 8 and 2 seeds failed; see [slow-servers](../consensus/slow-servers.md) and [recovery](../consensus/recovery.md) |
| the same | c3e55c3 | 195 simulated hours, 137,898 reshapes, 22 million answers, 29,572 disks rolled back | no promise broken; 13 runs excused, as described below; service at most 1.7 s after healing at ordinary speeds. They pass at 8166764 too |
| the same, with laggards, witnesses and strict restarts | da55d72 | 145,139 reshapes, 52,082 disks rolled back | nothing lost by default; 130 runs excused under `--restart=majority`. Five seeds missed a limit of time: four where only some servers had accepted the risk, and one by a slip of the simulator's. Both are mended, and those five pass |
| `tenure-lab hostile --seed 6000000` | 52de664 | stopped after at least 37,000 seeds, which is over 50,000 clusters | five had no write for 2.06 to 2.1 s: the zoned 6012449, 6013444, 6022033 and 6030096, each with [two lossy leaders in a row](../bugs/sick-leaders-in-a-row.md), and [6037665](../bugs/runs-of-terms.md), beside two hung stores |
| `tenure-lab campaign --seed 22 --for 8m --parallel 7` | 34e4b31 | 49 runs; 367 faults, 156 reshapes | 47 passed, one was void, and **one failed**: a write waited 3.2 s |
| the same with `--for 7m30s --parallel 5`, on 20 cores | 82f51f0 | 31 runs; 235 faults, 92 reshapes; 33 of the 36 pairs of fault and phase | all passed |
| `make powercut`, seeds 1000 to 1599 | 0380f1d | 4,542 power cuts, 168,477 more imagined, 2,575 snapshots installed, 893 disks spoilt, 1.3 million answers | no promise broken |
| `make mutants` | e6020b3 | 135 hunts: 37 by the simulator, 18 by power cuts, 80 by named tests | all found, in 5 min 17 s with `GOMAXPROCS=16` on a busy machine |

The failed run (2200027) gave no wrong answer. Three of its five voters were slow from the moment that they started, while using little CPU. The lab had probably seated them
on one core, and its share of cores may have included the one that takes all of that machine's disk interrupts. That was not proved, and nothing in Tenure was changed for it. The same workload
passed when replayed alone, and in the second campaign, which kept off that core and ran fewer at a time. Those are easier conditions, and do not cancel the failure.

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
[rule of backpressure](../../internal/core/backpressure/backpressure.go) refuses something.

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

### Replaying a seed

```
tenure-lab sim --seed 1 --runs 20000     # stops at the first seed that fails; --keep-going finds them all
tenure-lab sim --seed 4993               # that seed's trace
tenure-lab sim --seed 4993 --verbose     # with every envelope
tenure-lab sim --runs 10000 --digests    # a hash of each trace, to show that a change of code changes no behaviour
```

A seed replays exactly on the same commit. Any change to the system may give it another run, so keep a bug as a
story: a script in `internal/core/replica/testdata/scripts`, or a test in `verify/sim/world`.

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
  stories hold those; `journal/proof/simulation.md` says how many of them the search misses.

## Replicas with real logs

`verify/sim/replicated` gives one shard three to five replicas whose logs fork, lag and come back old or empty. Nodes and databases restart, promotions fail, messages are lost, leaders change, and an operator drains, moves, pauses,
rebalances, forgets nodes, changes the quorum and accepts losses. Each promotion is held to what the replicas truly have.

- Under a quorum, no confirmed write is lost while fewer disks are lost than it has copies.
- With epochs alone, and with bare numbers, the winner has every write that a live replica has, unless an earlier promotion gave it up.
- Planned work loses nothing.
- The shard is led once the faults end, also beside a replica that never catches up, and a healthy shard fails over within its ttl and 2 s. It may wait for an operator only after a loss of data, or with bare numbers.

It does not try `max_lag`, ordered numbers, a mix of kinds, an upgrade or a restore.

## Outages

`verify/sim/outages` gives real holders the failsafe, and then stops the servers, cuts nodes off from them and from each other, restarts and replaces sponsors, revokes leases, repeats old calls and loses history.
No lease may end while its holder acts. Once all is mended, an outage must stop no shard, and a failover must take no longer. CI runs 40 seeds, and stories that catch a planted bug for each clause.
It restores no backup, so that is tried only as an accepted loss, which has the same embargo.

## Hostile clusters

`tenure-lab hostile` is a search of its own in the same world, for elections that do not end. A bare majority of three to seven servers is sound, and in a quarter of the clusters each of those is slow in its own
way. The rest get an ill or two that nothing heals: no power, a hung or slow disk, a hung loop, a CPU quota, a crash loop, or links that are cut, flap, lose some packets or only large ones, or are narrow or late. A bad
link may be to only some servers, and in one direction. A fifth of the clusters are reshaped meanwhile. Others are swapped behind a firewall, lose their leader after a link has flapped, or are only busy.
Every fourth seed has a second cluster, in which sound servers restart, or the ill share one bad link to the rest, or sound servers reboot beside such a link. Every eighth has one of those with a link that loses only entries, which no probe shows.

Writes never stop. None may go unserved for more than 2 s, plus the allowance of a slow run. One leader must come to stay and keep up, within four terms for each server, and a busy leader must not be deposed at all.
A cluster takes about 80 ms of one core. `--seed N` replays one, and CI runs 5,000.

Of 100,000 clusters at e249da6, from seed 100,001, 10 broke a rule, and [all of those now pass](../consensus/accusations.md). The whole search has not been repeated on this code. Of 22,000 later clusters, from seed 4,000,000, [12 broke a rule](../bugs/runs-of-terms.md), and those are known issues. `stories_test.go` has troubles that it seldom or never draws.

## Squeezes

`tenure-lab squeeze` is a search of its own in the same simulated world, in which servers pay for their work. Each socket that is read or written, each call that is
decoded or served, each write that is stored and each handshake [costs time](../../verify/sim/world/cpu.go). The reader, the loop, the writers, the handshakes and the store are threads
that share the cores, with the same queues between them as in a real server. The replicas, the holders and the rules of backpressure are the product's own.

A hundred nodes stand for a fleet of 4,000, so what a server does for one costs forty times as much. Each has the rates of `main-job.yaml`, and one in twenty makes half of the reads and
writes. A seed draws three or five servers of two or four cores, a ttl of 2 to 10 s, and renewals by name or by heartbeats. Then for 3 to 25 s some or all of the servers have
between a half and a fiftieth of their CPU, evenly or in slices of 100 ms. In half of the seeds the leader is meanwhile killed, stopped or loses power. Seeds 1 and 2 are
[`squeeze.yaml`](../../workloads/squeeze.yaml) in each style.

| rule | how it is checked |
|---|---|
| the work that waits is bounded | all servers together never hold more than 32 calls and handshakes for each node, in sockets, inboxes, relays and outboxes |
| slowness adds no load | in no second do nodes send over one and a half times their calm rate of messages and dials |
| a node keeps to its window | no node begins a write while its unfinished ones fill the window that its session last gave it |
| no healthy lease is lost | none lapses, if a squeezed server has the CPU for six heartbeats from each node in a ttl |
| no write waits unseen | a read or write that may be shed ends within 2 s of being submitted to its client: answered, refused, or in doubt |
| calm returns | from 3 s after the squeeze every shard is led, nothing is refused, and nothing waits over 500 ms |

The world's checks of safety run throughout. The model of the API and the judge do not.

`make squeeze`, which CI runs, holds the first 40 seeds to every rule. [Some later seeds](../bugs/squeezes-lose-leases.md) lose leases. `--reached` requires those to be kept only from 20 heartbeats up.

```
tenure-lab squeeze --runs 500 --keep-going    # lists each rule that each seed broke
tenure-lab squeeze --seed 7                   # a line for each second: what was sent, served, refused and waiting
tenure-lab squeeze --seed 7 --verbose         # and all that servers and nodes did
tenure-lab squeeze --seed 7 --verbose --follow n12    # and every message of one node
tenure-lab squeeze --nodes 500                # each stands for eight: closer to life, and slower
```

The costs are round figures, and there is no garbage collector, no kernel and no limit on a link. So it shows whether a design feeds its own overload, and not how much a real server
carries. [The journal](squeezes.md) compares it with real runs.

## The model of restarts

`verify/models/restarts` searches a small model of runs, seats and the census, with reboots, old disks and copies. A test compares its rule with the real one, so change both together.
Then run its tests with `-long`, and with `-walks 600000` under several values of `-seed`. [The journal](../consensus/restarts-model.md) gives its bounds, and what it leaves out.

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

## Reigns under `tenure hold`

`TestReignsUnderHold` in `verify/e2e` runs three real sidecars with three shards each, under seeded faults of their hooks and processes. No two databases may ever lead one shard,
and every shard must come to be led by its holder before the faults are healed. CI runs four seeds; `-reigns.seeds` asks for more. It needs root.
A seed fixes the faults and not the timing, so a failure may not repeat. [The journal](../databases/strays.md#the-search) says what it found and what it leaves out.

## PostgreSQL

`make acceptance` follows [the manual's page](../../docs/use/postgresql.md), and puts the driver through [stories on real servers](../../internal/database/postgres/stories_test.go): forks, old copies, lost WAL and frozen servers.
`make database-faults DATABASE=postgres` causes 200 random faults under load, after a control that must lose a commit. They cut no power, so what was written and not synced survives.

## Planted bugs

Each file under `verify/mutants` describes a bug as a few edits, which `go build -overlay` applies without touching the source. `make mutants` fails unless
every one is found, and so does `make release-check`.

| directory | what must find the bug |
|---|---|
| `bugs` | the simulator's ordinary search. The seed that fails must pass without the bug |
| `squeezes` | the first 40 [squeezes](#squeezes), in the same way |
| any | each story or Go test that the bug names, in a line `Stories: NAME...` or `Tests: PACKAGE TEST...`. The bugs in `guards` and `host` have only these |

Power cuts run on the real clock, so a seed finds a bug only by chance, and no bug is left to them alone.
`go run ./verify/mutants -only cuts seal-not-checked` hunts one of `host` by power cuts all the same.

```
go run ./verify/mutants no-last-barrier guards     # by name, or by directory
go run ./verify/mutants internal/core/lease        # those that are planted in a file or folder
go run ./verify/mutants -since main -only tests    # those in the files that this branch changes, without the searches
go run ./verify/mutants -only searches -record     # note in seeds.json the seed that finds each
```

A search tries the seed in `verify/mutants/seeds.json` first. If the code has changed and that seed no longer finds the bug, it tries those that play the same variants, and then all from seed 1.

`make test` checks that every edit still matches the code, that every test named exists, and that every story is named by some bug. CI also checks that every bug still compiles.
Only a hunt shows that a bug is still found. A full one takes [about two hours of one core](corners.md#what-the-release-check-now-costs), and each bug that the simulator misses adds five or six more.

## Scenarios

Each workload in `workloads/reshaping` and `workloads/fleet` opens with what it shows and its command. `make scenarios` runs
them all, as root on 32 cores; `SCENARIOS=FILE` runs one. These are single runs on one machine, which other work shared.
No run had a wrong answer, and none in these tables lost a lease. They are of earlier code, and `narrow-links` failed twice before [its latest runs](../../docs/evidence/performance.md) passed: on real machines
[one run of two](../serving/topology.md#the-numbers) had a wait of 4.8 s, and at 8166764 its only run had a write that waited 2.9 s.

The fleet's have 4,000 nodes, 120,000 shards, the rates of `main-job.yaml` and 2 GB of state. `flood` has 100 MB, and half the usual writes outside its surge.

| `fleet/`, on f9a5942 | figures (limit) | longest renewal | verdict |
|---|---|---|---|
| `rediscovery` | rejoined in 1.5 s (5), all led in 8.4 s (15), no election | 54 ms | pass |
| `stale-record` | from the mending, rejoined in 1.7 s (5) and all led in 2.8 s (15); no election | 229 ms | pass |
| `third-lost` | led in 10.2 s (12) | 21 ms | pass |
| `third-and-leader-lost` | led in 10.8 s (15) | 164 ms | pass |
| `restless-leaders` | 8 leader changes, led in 11.5 s (15) | 169 ms | pass |
| `majority-away` | no grants (0) | 16 ms | pass |
| `narrow-links` | 100 MB of state; longest wait 1.6 s (2), at the loss of the leader | 1,595 ms | pass |
| `overload` | 50,000 writes of 16 KB a second offered; longest wait 0.35 s (2); at most 802 MB | 331 ms | pass |
| `flood` | 350,000 small writes a second offered to two cores; longest wait 0.71 s (2); at most 643 MB | 346 ms | **void**: the lab was late |
| `drain` | 400 nodes drained in 0.5 s, longest unled 0.28 s (1) | 110 ms | pass |

All ten passed on 04a7319, where `flood`'s longest wait was 0.43 s. On 82f51f0 it had missed, with 2.17 s; [the journal](../serving/overload.md#writes-that-may-not-be-shed) has the cure.
In `stale-record` a read that falls due before its node has rejoined waits for that, up to 2.0 s here.

Earlier commits missed in `stale-record` (renewals of up to 3.3 s, and elections), `overload` (3.5 s), `flood` (101,597 leases lost) and `drain` (60 shards never led again).

Those for reshaping have 200 nodes, 6,000 shards and 1,000 writes a second. Waits while no majority can meet are excused.

| `reshaping/`, on f9a5942 | longest wait, ms (limit 2,000) | longest catch-up, s | verdict |
|---|---|---|---|
| `leader-killed` | 203 | 3.4 | pass; on 805eecd a restarted server had panicked |
| `split-while-joint` | 117 | 2.6 | pass |
| `learner-killed` | 292 | 17.6 | pass, with no election |
| `removed-unawares` | 134 | 2.6 | pass, with no election |
| `old-disk` | 125 | 1.2 | pass |
| `empty-disk` | 135 | 1.2 | pass |

[journal/proof/bugs.md](bugs.md#found-by-the-scenarios) has the cause and the fix of each miss.
