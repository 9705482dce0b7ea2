# The journal

Each entry records one decision: the problem, the options with their numbers, the choice, and the wrong guesses. It tells what was known when it was written, in the words of that time.
For the present design, read [the architecture](../docs/design/architecture.md).

## Twenty decisions that explain the design

1. [Raft is etcd's library](consensus/raft-library.md), but Tenure keeps the timers and the storage.
2. [The deciding code has no clock or I/O](proof/simulation.md), so that a simulator can run it and replay any failure.
3. [Who holds a shard is in the log](leases/leases.md), and only the leader keeps time.
4. [Renewals stay out of the log](leases/renewals.md), so they wait for no disk.
5. [One heartbeat renews all of a node's leases](leases/heartbeats.md), so their cost follows the nodes and not the shards.
6. [A new leader renews before its first commit](consensus/interim.md), so that a slow follower costs no leases.
7. [A lease ends early only on the kernel's proof of death](leases/proof-of-death.md), or when its holder releases it.
8. [A replica reports the last token in its data](leases/epochs-and-quorums.md), and a quorum makes a failover lose nothing.
9. [A plain vacancy is filled in one round trip](leases/auctions.md), which is planned while the ttl runs down.
10. [Granting is paced by what the leader finishes](leases/pacing.md), so a mass failover makes larger batches and not longer queues.
11. [A holder can lead through an outage of Tenure](leases/failsafe.md), on the promises of its standbys.
12. [Every reshape uses joint consensus](consensus/joint-consensus.md), with barriers that let old servers be switched off at once.
13. [The log says which run of each server may vote](consensus/runs-in-the-log.md), so an old disk cannot undo a commit.
14. [A leader is judged by whether it is there and gets work done](consensus/slow-servers.md), and not by one timeout.
15. [A node keeps sessions to two servers](serving/routing.md), and sends its calls by a follower.
16. [Sessions have credit that follows delay](serving/credit.md), so an overload does not feed itself.
17. [Any server serves the map of holders](serving/routers.md), from one budget that yields to leases.
18. [Adjacent versions run together](consensus/versions.md), until an operator turns the new one on.
19. [Database drivers run inside `tenure hold`](databases/hold-follows.md), so a database needs no client library.
20. [etcd's API is a second state in the same log](serving/keyspace.md), so Patroni and Vitess run unchanged.

## Every entry

The last column names a commit that has the losing design, where one was built. [The bugs have an index of their own](bugs/README.md).

Older entries use older names: *desk* is now the dispatcher, *office* the leader state, *baton* the loop lock, *door* the etcd gateway, *coroner* the exit watcher, *will* the release list, and *witness* the sync marker.

### Consensus

| entry | decision | now | the loser |
|---|---|---|---|
| [raft-library](consensus/raft-library.md) | etcd's library, with its timers and storage in our hands | stands |  |
| [joint-consensus](consensus/joint-consensus.md) | every reshape goes through joint consensus, with barriers | stands |  |
| [versions](consensus/versions.md) | adjacent versions run together, and an operator turns the new one on | stands | a check of every entry, `4ef5ed0` |
| [healing](consensus/healing.md) | a named spare replaces a voter that nobody hears, and healing then rests | stands |  |
| [elections](consensus/elections.md) | voters take turns, after 100 ms | in part; see slow-servers | fixed timeout, `f5e6baf` |
| [slow-servers](consensus/slow-servers.md) | a leader is judged by whether it is there and what it gets done, and the accused goes last in turn | stands; amended by accusations | timed elections, `ad15999`; a list of causes, `254aa6c` |
| [accusations](consensus/accusations.md) | the accused sits out a moment, and a limit doubles only beyond what ill servers explain | stands |  |
| [interim](consensus/interim.md) | a new leader renews before its first commit, unless its log has a warning | stands | a small window and memtable, `1bc2f20` |
| [stamps](consensus/stamps.md) | nodes carry a digest of the history that they were told, and a cluster that lacks it bars them | stands | a revision alone, `6f57596e` |
| [epochs](consensus/epochs.md) | servers compare digests, and an accepted loss raises every counter | stands |  |
| [assumptions](consensus/assumptions.md) | what no server can detect is assumed, each with a proof and a test | stands |  |
| [tokens-from-clocks](consensus/tokens-from-clocks.md) | tokens are not counted from wall clocks, since two wrong ones would spoil every restore | stands |  |
| [restarts](consensus/restarts.md) | look for evidence against a disk, and on any give up the id | stands; extended by runs-in-the-log |  |
| [recovery](consensus/recovery.md) | a restarted server votes as if it had acknowledged what the others hold | replaced by runs-in-the-log | giving up on a stuck server, `cdf1e9e` |
| [in-flight](consensus/in-flight.md) | a vote counts only once a majority has stored its term | replaced by runs-in-the-log |  |
| [runs-in-the-log](consensus/runs-in-the-log.md) | the log says which run of each server counts, and a census stands in after a power cut | stands | notes in gossip, `6f57596e` |
| [restarts-model](consensus/restarts-model.md) | a model of runs, seats and the census is searched, and held to the real rule | stands |  |
| [links](consensus/links.md) | pulses tell a cut link from a slow one | stands |  |
| [digests](consensus/digests.md) | servers compare a hash of one slice of their state at a time | stands |  |
| [one-behaviour](consensus/one-behaviour.md) | no cluster serves at version 8; its first leader raises it | stands |  |
| [restarts-in-detail](consensus/restarts-in-detail.md) | the finer rules of the census | a record |  |

### Leases

| entry | decision | now | the loser |
|---|---|---|---|
| [leases](leases/leases.md) | ownership is logged, and time is kept by the leader | stands; extended by heartbeats |  |
| [renewals](leases/renewals.md) | renewals stay out of the log | stands | logged renewals, `f7d84e9` |
| [heartbeats](leases/heartbeats.md) | one heartbeat keeps all of a node's leases | stands | tokens in each heartbeat, `ad15999` |
| [revoke](leases/revoke.md) | the leader revokes the leases of a holder that is late or will not yield, and waits them out | stands | one good answer ends lateness, `1f8c28a` |
| [python-loop](leases/python-loop.md) | the Python client is one event loop that never blocks | stands | threads and locks, `e5991674` |
| [other-languages](leases/other-languages.md) | a simple client releases no orphans, and gets its notices with its heartbeats | stands |  |
| [proof-of-death](leases/proof-of-death.md) | the kernel's proof ends a dead process's leases at once | stands; its default is superseded by safe-defaults |  |
| [failover](leases/failover.md) | the default ttl stays at 10 s, and where a short failover's time goes | stands |  |
| [placement](leases/placement.md) | ask for positions when a shard falls vacant | stands |  |
| [five-rules-of-choosing](leases/five-rules-of-choosing.md) | a live replica that may be further is waited for, and planned work loses nothing | in part; see epochs-and-quorums |  |
| [floors-and-doubts](leases/floors-and-doubts.md) | the log has a holder's last position, and the replicas that a grant may have passed | replaced by epochs-and-quorums |  |
| [failsafe](leases/failsafe.md) | a holder leads on through an outage by its standbys' promises, until one has retracted | stands |  |
| [two-clocks](leases/two-clocks.md) | a holder counts by the faster of the steered and the raw clock, and a server by the slower | stands |  |
| [peers](leases/peers.md) | promises go over one kept connection to each sponsor, and a berth is a digest of its file and its place | stands |  |
| [what-the-record-is-not-told](leases/what-the-record-is-not-told.md) | a shard waits for what its record has not been told, and candidacies declare their quorum | stands |  |
| [epochs-and-quorums](leases/epochs-and-quorums.md) | a replica tells its history by the last token in its data, and a quorum makes a failover lossless | stands | floors and doubts, `f716d47a` |
| [choosing](leases/choosing.md) | the leader waits for candidates that are coming back, gives each its tries, and probes holders for a `max_lag` | stands |  |
| [kept-candidacies](leases/kept-candidacies.md) | a node that restarts confirms its candidacies by a digest | stands |  |
| [mass-grants](leases/mass-grants.md) | grant many shards in one call | stands; its timeouts are superseded by pacing |  |
| [pacing](leases/pacing.md) | granting is paced by what it finishes | stands | unpaced granting, `ad15999` |
| [handovers](leases/handovers.md) | planned work queues at the holders, and releases share calls | stands | unpaced yields, `6f57596e` |
| [seeing-replicas](leases/seeing-replicas.md) | nodes report their standbys, a failover has a line with its reason, and a forbidden zone waits | stands |  |
| [rebalancing](leases/rebalancing.md) | even out by chains of moves, each a request to yield | stands | two levellings, `4ef5ed0` |
| [lost-zone](leases/lost-zone.md) | a failover of 667,000 shards keeps its four messages, and is made cheap by batching and by the layout of memory | stands |  |
| [last-seen](leases/last-seen.md) | a new leader goes on with a dead node's count, by the word of a majority | removed; see resumed-server-forgets-renewals | this design, `e5991674` |
| [quicker-grants](leases/quicker-grants.md) | a storm overlaps its cache misses, and a change of session is not a lost notice | stands |  |
| [client-leases](leases/client-leases.md) | what a node is told about its lease | stands |  |
| [safe-defaults](leases/safe-defaults.md) | the margin is required, the coroner is asked for, and a file has one guard | stands |  |
| [flat-table](leases/flat-table.md) | a record is one cache line with no pointer, and `lease` is only the proof | stands |  |
| [unscanned-table](leases/unscanned-table.md) | the collector does not read the shards, and the heap is touched ahead of the loop | stands |  |
| [auctions](leases/auctions.md) | a plain vacancy has no object, is planned while the ttl runs down, and takes one round trip | stands |  |
| [mass-events](leases/mass-events.md) | a vacancy whose candidates are away is one bit, and a zone that stops is auctioned | stands |  |
| [planned-moves](leases/planned-moves.md) | a standby says when it has the last writes, and a drain is paced for each node | stands |  |
| [fleet-details](leases/fleet-details.md) | the timings and corners of candidates, retirement and rebalancing | a record |  |

### Databases

| entry | decision | now | the loser |
|---|---|---|---|
| [hold](databases/hold.md) | a watchdog beside each database | in part; see two-primaries-under-hold |  |
| [postgres](databases/postgres.md) | the example seals by a reload, rejoins by a history of tokens, and keeps strangers out by a charter | replaced by postgres-driver | restarts and clones, `ad15999` |
| [postgres-files](databases/postgres-files.md) | PostgreSQL's token and offset are read from its files, and recovery itself confirms a seal | stands | a row and wait events, `699a9561` |
| [postgres-driver](databases/postgres-driver.md) | PostgreSQL always starts as a standby, confirms nothing before the quorum has the token, and signs its timelines | stands | `examples/postgres`, `1a45d445` |
| [redis](databases/redis.md) | marks in a function library order Redis's replicas after a restart, and standbys log in by the token | stands |  |
| [one-contract](databases/one-contract.md) | a driver observes on the connection that acts, and one pure function judges | stands |  |
| [stories](databases/stories.md) | every driver and a set of hooks go through one table of verbs, with a standby that lags | stands |  |
| [mariadb](databases/mariadb.md) | MariaDB rolls back what no standby confirmed, and a commit that waits is ended by killing the server | stands |  |
| [two-primaries-under-hold](databases/two-primaries-under-hold.md) | no release while a promotion may take effect | stands |  |
| [one-hold-for-a-machine](databases/one-hold-for-a-machine.md) | one watchdog serves all of a node's leases, hooks queue, and a standby that has not led is left alone | stands, but [standbys under hooks are watched again](bugs/hand-promotion-stays.md) |  |
| [hold-follows](databases/hold-follows.md) | drivers run inside `hold`, a standby follows only a holder that was named since its last reading, and is unfit only when that loses nothing | stands |  |
| [hold-tried](databases/hold-tried.md) | a driver owns its quorum, a demotion's own restart is not reported, and a driver's standby is looked at every 6 s | stands |  |
| [strays](databases/strays.md) | a reign ends when an abandoned demotion stirs | stands | waiting for it to end, `285c75f` |
| [hold-details](databases/hold-details.md) | the timings and corners of `hold` and its drivers | a record |  |

### Serving

| entry | decision | now | the loser |
|---|---|---|---|
| [sessions](serving/sessions.md) | sessions without gRPC | stands; see poller | gRPC streams, `f5e6baf` |
| [poller](serving/poller.md) | one poller, against goroutines for each connection | stands | goroutines, `783a4ab` |
| [cheaper-server](serving/cheaper-server.md) | timers that keep time through a collection, fewer entries, and a buffer before Pebble | stands |  |
| [hot-path](serving/hot-path.md) | renewals travel in vectors, a relay seconds its leader, and calls are parsed in place | stands |  |
| [turns](serving/turns.md) | whoever brings news takes the loop's turn, unless the loop is busy | stands | a goroutine for each step, `3e8504e4` |
| [fewer-wakings](serving/fewer-wakings.md) | echoes ride on pulses, an idle loop dozes, nodes delay their acknowledgements, and etcd's pages are linear | stands |  |
| [relay](serving/relay.md) | nodes gather at the leader | see topology | kept off the leader, `2fbe009` |
| [narrow-links](serving/narrow-links.md) | spread the fleet when the leader's link is full | see topology | spreading by load, `c8e4653` |
| [topology](serving/topology.md) | leases go straight to the leader, reads and writes by a follower | replaced by routing | gathering, alternating and a plain split, `3771ac5` |
| [hedging](serving/hedging.md) | when a node gives up on a server | see routing |  |
| [sound-leaders](serving/sound-leaders.md) | a leader has longer in a mass event and in a bare majority, and hands over to a server that bridges two regions | stands | "Try judging leaders by their rivals' trials" |
| [regions](serving/regions.md) | a first home that is near, lanes that are open before an election, and no refusal for the time that one took | stands | |
| [routing](serving/routing.md) | two homes by hashing, every call by a follower, and one rule for what is late | stands | renewing at the leader, "Route a node's calls by one rule for delay, and try renewing straight at the leader" |
| [rediscovery](serving/rediscovery.md) | finding a wholly new cluster | stands |  |
| [handshakes](serving/handshakes.md) | what a handshake costs | stands |  |
| [overload](serving/overload.md) | what is refused, and by one policy | its bounds stand; see credit |  |
| [credit](serving/credit.md) | renewals merge, and sessions have credit that follows delay | stands | refusal by delay, `1b102f3` |
| [scheduler](serving/scheduler.md) | a queue is no evidence of silence; fair queues before the loop and the log; echoes find a full link | stands | quotas and a queue for stands, `6f57596e` |
| [own-way](serving/own-way.md) | bulk and renewals use different sessions, heartbeats pass the line at the node's lock, and each turn takes them all | stands | "Try dividing the loop among the classes by the clock alone" |
| [routers](serving/routers.md) | any server serves the map, in shared pages and from one budget | stands | a list and a feed for each watcher, `6f57596e` |
| [follower-reads](serving/follower-reads.md) | followers look up reads, on one question for all that they have gathered | stands | a follower that lags refuses, "Try having a follower that lags refuse its reads" |
| [routers-in-a-storm](serving/routers-in-a-storm.md) | a cheaper feed, batches that grow, and why routers seemed to lag | stands |  |
| [routers-at-full-size](serving/routers-at-full-size.md) | why 5,000 routers never filled, a cheaper storm, a slow pulse, and a lab that keeps up | stands | starts paced by the CPU alone, `107cdca7` |
| [keyspace](serving/keyspace.md) | etcd's keys are in memory, and its callers are held back by not being read | stands |  |
| [compatibility](serving/compatibility.md) | etcd's API is tested by other projects' suites, and against etcd itself | stands |  |
| [callers](serving/callers.md) | each caller has an account, with a pace and a share | stands |  |
| [teams](serving/teams.md) | a certificate names the prefixes of its shards | stands |  |
| [pauses](serving/pauses.md) | a shard that falls vacant in a pause is pinned to its last holder, and the log counts the time down | stands |  |
| [retiring](serving/retiring.md) | a retired name is remembered, and the log names the keys to delete | stands | a scan in each update; see the entry |
| [failover-history](serving/failover-history.md) | one record for each node's loss, and 20 bytes for each shard, on every server | stands |  |
| [bans](serving/bans.md) | a ban is logged, and also travels with gossip | stands | in the log alone, `4ef5ed0` |
| [backup-keys](serving/backup-keys.md) | the command encrypts a backup with age, by a key that the operator keeps | stands |  |
| [routers-in-detail](serving/routers-in-detail.md) | the timings and bounds of watches | a record |  |
| [server-details](serving/server-details.md) | callers' shares, name look-ups, metrics, healing and the etcd gateway's corners | a record |  |
| [session-clients](serving/session-clients.md) | how a client uses sessions, and the corners of the Go client | a record |  |

### Disks

| entry | decision | now | the loser |
|---|---|---|---|
| [raft-log](disks/raft-log.md) | the log is in Pebble | stands | an append-only library, `5f71c46` |
| [store](disks/store.md) | tuning the store | stands |  |
| [snapshots](disks/snapshots.md) | a newcomer pulls a checkpoint from a follower | stands |  |
| [store-in-a-storm](disks/store-in-a-storm.md) | the store's buffer holds a whole mass failover | stands |  |
| [flood-of-writes](disks/flood-of-writes.md) | a store that is behind keeps in step with its flush | stands |  |
| [one-snapshot](disks/one-snapshot.md) | the voters keep what is written during a download | stands |  |
| [bulk-reads](disks/bulk-reads.md) | a start and a backup scan in windows; a follower gives the backup | stands |  |
| [damaged-disks](disks/damaged-disks.md) | telling a crash from rot or a copy | stands |  |
| [set-aside](disks/set-aside.md) | when data that was set aside may be deleted | stands |  |
| [restores](disks/restores.md) | what a restored cluster may count from | stands |  |
| [shut-after-a-restore](disks/shut-after-a-restore.md) | etcd's locks wait for an operator after a restore | stands |  |
| [disaster-details](disks/disaster-details.md) | the corners of restores, lost history and upgrades | a record |  |

### Code

| entry | decision | now | the loser |
|---|---|---|---|
| [packages](code/packages.md) | one list of installed files; probes share the HTTP port; the command reports a backup; Python is a package | stands | the client on a page, `6f57596` |
| [call-kinds](code/call-kinds.md) | one table says what kind each call is | stands |  |
| [replica-parts](code/replica-parts.md) | the replica in parts | stands | one type, `cdf1e9e` |
| [holder-parts](code/holder-parts.md) | the holder in parts | stands | one type, `09362dd` |
| [host-and-api](code/host-and-api.md) | the server in two halves: a host with the loop and the disks, and an API | stands | one package, `404742ec` |
| [observing](code/observing.md) | watching a server without slowing it | stands; our own histogram is gone | our histogram, `2327fa7` |
| [unreleased-work](code/unreleased-work.md) | which features are in the history and not in the tree, and why | a record |  |
| [old-rules](code/old-rules.md) | old rules live in one place, for replay only | stands | a condition in each function, `404742ec` |
| [large-types](code/large-types.md) | no type has 80 methods, but the Chooser | stands |  |
| [architecture-in-detail](code/architecture-in-detail.md) | each mechanism, with its timings and bounds | a record |  |
| [a-fresh-reader](code/a-fresh-reader.md) | what a model that had never seen the tree got wrong from the README onwards, and what was mended | a record |  |
| [words](code/words.md) | the longer glossary, which older entries use | a record |  |
| [earlier-changes](code/earlier-changes.md) | the long changelog, up to version 10 | a record |  |

### Proof

| entry | decision | now | the loser |
|---|---|---|---|
| [corners](proof/corners.md) | one seed in ten goes straight to a state that random faults seldom reach | stands |  |
| [simulation](proof/simulation.md) | the simulator | stands; its rollbacks are superseded by recovery |  |
| [squeezes](proof/squeezes.md) | simulating servers that are short of CPU | stands |  |
| [replicated](proof/replicated.md) | every promotion is held to the true logs, with many shards, bounds and disasters | stands |  |
| [spec](proof/spec.md) | every simulated answer is held to a model | stands |  |
| [power-cuts](proof/power-cuts.md) | the real host on disks that forget | stands |  |
| [blind-bugs](proof/blind-bugs.md) | bugs chosen without a look at the tests | a record |  |
| [hunts-by-chance](proof/hunts-by-chance.md) | a planted bug that power cuts seldom find names a test | extended by gate |  |
| [gate](proof/gate.md) | CI runs lanes side by side, and leaves the planted bugs to a release | amended by gate-in-two-phases | one serial lane, `6f57596` |
| [gate-in-two-phases](proof/gate-in-two-phases.md) | CI computes first, and then gives the timed lanes the machine; `make test` skips a list of slow tests | amended by gate-in-three-queues | all lanes at once, `f716d47` |
| [gate-in-three-queues](proof/gate-in-three-queues.md) | the race detector has half of the cores, and the other timed lanes wait in two queues; each test has a directory of its own | stands |  |
| [chance-failures](proof/chance-failures.md) | the newer tests on the real clock were looped on crowded cores; two failures were the drivers', and four the tests' | stands |  |
| [outside-the-core](proof/outside-the-core.md) | tests that walk a list, for the host, the commands and the client | stands |  |
| [linearizability](proof/linearizability.md) | judging a busy shard | stands |  |
| [record](proof/record.md) | a record that survives its writer | stands |  |
| [fleet](proof/fleet.md) | a fleet whose processes never talk | stands |  |
| [node-cost](proof/node-cost.md) | the lab lets its nodes' costly work through one piece at a time | stands |  |
| [fleet-in-a-reshape](proof/fleet-in-a-reshape.md) | a node writes straight to its socket; the lab's large workers work in rounds, and its gate has turns of 5 ms | stands |  |
| [lab-replicas](proof/lab-replicas.md) | the lab's replicas are computed from a few events in shared memory, and a shard's stay on one machine | stands |  |
| [lab-at-scale](proof/lab-at-scale.md) | a lab for 20,000 nodes, with routers and delays | stands |  |
| [faults](proof/faults.md) | real faults that leave nothing behind | stands |  |
| [clocks](proof/clocks.md) | judging machines whose clocks differ | stands |  |
| [long-runs](proof/long-runs.md) | a run of an hour, and how it is judged for creep | stands |  |
| [many-machines](proof/many-machines.md) | runs on many machines that anybody can repeat | stands |  |
| [etcd](proof/etcd.md) | running etcd at its best | stands |  |
| [changed-tests](proof/changed-tests.md) | whether the fault tests that changed with the redesign for scale are as strict | a record |  |
| [planted-bugs-of-version-9](proof/planted-bugs-of-version-9.md) | why six planted bugs were no longer found | sharper stories |  |
| [planted-bugs-of-version-10](proof/planted-bugs-of-version-10.md) | why some planted bugs were no longer found at version 10 | sharper tests |  |
| [audit-of-upkeep](proof/audit-of-upkeep.md) | the audit tries healing and upgrades behind a flag; two failures that came by chance | stands |  |
| [bugs](proof/bugs.md) | bugs, and what found each | a record |  |
| [suspicions](proof/suspicions.md) | what reviews suspected, and runs that nobody explained | a record |  |
| [untraced-reports](proof/untraced-reports.md) | reports that nobody has traced | a record |  |
| [each-search](proof/each-search.md) | the faults and rules of each search, and its long runs | a record |  |
| [known-issues-in-detail](proof/known-issues-in-detail.md) | the open bugs, with all their figures and conditions | a record |  |
| [promises-checked](proof/promises-checked.md) | each promise of version 10, the record that checks it, and the runs | a record |  |
| [promises-code-and-tests](proof/promises-code-and-tests.md) | all the code and tests behind each promise | a record |  |

### Runs

| entry | decision | now | the loser |
|---|---|---|---|
| [full-size-runs](runs/full-size-runs.md) | one sweep of the largest workloads and the scenarios, in which five missed their limits | stands |  |
| [where-the-time-goes](runs/where-the-time-goes.md) | a lost zone with positions waits for the leader's one loop, and a handover for a timer | a measurement |  |
| [real-machines](runs/real-machines.md) | the large fleet, and the brief's, on machines of their own | stands | earlier runs: [1 to 29](runs/machines-runs-1-29.md), [30 to 44](runs/machines-runs-30-44.md), [on four cores](runs/machines-four-cores.md), [45 to 62](runs/machines-runs-45-62.md) |
| [thousand-machines](runs/thousand-machines.md) | the brief's story on 1,000 machines, and the lost zone and power cuts with quorums | stands |  |
| [lost-zone-again](runs/lost-zone-again.md) | the lost zone on 27 machines, before and after the mending of a slow leader; a starved one still collapses when the zone returns | a measurement |  |
| [baseline](runs/baseline.md) | the version from which tuning began, `cd13f83` | a record |  |
| [cost-of-version-9](runs/cost-of-version-9.md) | what the first fixes of version 9 cost | a record |  |
| [against-format-9](runs/against-format-9.md) | the present version in turn with `f716d47a` and etcd, on a quiet machine | a measurement |  |
| [what-gives-way-first](runs/what-gives-way-first.md) | what would break at ten times the size | older than heartbeats and paced granting |  |
| [an-hour-under-faults](runs/an-hour-under-faults.md) | the soak | a record |  |
| [one-machine](runs/one-machine.md) | every measurement on one machine, against its target | a record |  |
| [one-machine-earlier](runs/one-machine-earlier.md) | an earlier version, beside etcd | a record |  |
| [real-machines-in-short](runs/real-machines-in-short.md) | the latest run of each story on many machines | a record |  |
| [promises-earlier](runs/promises-earlier.md) | the list of the older promises, and the verdicts of earlier commits | a record |  |
| [audit](runs/audit.md) | each check of the audit, and its runs | a record |  |
| [etcd-api](runs/etcd-api.md) | other projects' suites, and the speed of etcd's API | a record |  |
| [databases](runs/databases.md) | the drivers on real databases | a record |  |
