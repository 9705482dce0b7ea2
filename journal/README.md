# The journal

One entry for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells what was known when it was written,
in the words of the time. The last column names a commit that has the losing design, where one was built.

## Consensus and membership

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

## Leases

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
| [peers](leases/peers.md) | promises go over one kept connection to each sponsor, and a berth is a digest of its file and its place | stands |  |
| [epochs-and-quorums](leases/epochs-and-quorums.md) | a replica tells its history by the last token in its data, and a quorum makes a failover lossless | stands | floors and doubts, `f716d47a` |
| [choosing](leases/choosing.md) | the leader waits for candidates that are coming back, gives each its tries, and probes holders for a `max_lag` | stands |  |
| [kept-candidacies](leases/kept-candidacies.md) | a node that restarts confirms its candidacies by a digest | stands |  |
| [mass-grants](leases/mass-grants.md) | grant many shards in one call | stands; its timeouts are superseded by pacing |  |
| [pacing](leases/pacing.md) | granting is paced by what it finishes | stands | unpaced granting, `ad15999` |
| [handovers](leases/handovers.md) | planned work queues at the holders, and releases share calls | stands | unpaced yields, `6f57596e` |
| [seeing-replicas](leases/seeing-replicas.md) | nodes report their standbys, a failover has a line with its reason, and a forbidden zone waits | stands |  |
| [rebalancing](leases/rebalancing.md) | even out by chains of moves, each a request to yield | stands | two levellings, `4ef5ed0` |
| [lost-zone](leases/lost-zone.md) | a failover of 667,000 shards keeps its four messages, and is made cheap by batching and by the layout of memory | stands |  |
| [full-size-runs](runs/full-size-runs.md) | one sweep of the largest workloads and the scenarios, in which five missed their limits | stands |  |
| [last-seen](leases/last-seen.md) | a new leader goes on with a dead node's count, by the word of a majority | removed; see resumed-server-forgets-renewals | this design, `e5991674` |
| [quicker-grants](leases/quicker-grants.md) | a storm overlaps its cache misses, and a change of session is not a lost notice | stands |  |
| [client-leases](leases/client-leases.md) | what a node is told about its lease | stands |  |
| [hold](databases/hold.md) | a watchdog beside each database | in part; see two-primaries-under-hold |  |
| [postgres](databases/postgres.md) | the example seals by a reload, rejoins by a history of tokens, and keeps strangers out by a charter | replaced by postgres-driver | restarts and clones, `ad15999` |
| [postgres-driver](databases/postgres-driver.md) | PostgreSQL always starts as a standby, confirms nothing before the quorum has the token, and signs its timelines | stands | `examples/postgres`, `1a45d445` |
| [redis](databases/redis.md) | marks in a function library order Redis's replicas after a restart, and standbys log in by the token | stands |  |
| [mariadb](databases/mariadb.md) | MariaDB rolls back what no standby confirmed, and a commit that waits is ended by killing the server | stands |  |
| [two-primaries-under-hold](databases/two-primaries-under-hold.md) | no release while a promotion may take effect | stands |  |
| [one-hold-for-a-machine](databases/one-hold-for-a-machine.md) | one watchdog serves all of a node's leases, hooks queue, and a standby that has not led is left alone | stands |  |
| [hold-follows](databases/hold-follows.md) | drivers run inside `hold`, a standby follows only a holder that was named since its last reading, and is unfit only when that loses nothing | stands |  |
| [hold-tried](databases/hold-tried.md) | a driver owns its quorum, a demotion's own restart is not reported, and a driver's standby is looked at every 6 s | stands |  |
| [strays](databases/strays.md) | a reign ends when an abandoned demotion stirs | stands | waiting for it to end, `285c75f` |
| [safe-defaults](leases/safe-defaults.md) | the margin is required, the coroner is asked for, and a file has one guard | stands |  |

## Reaching the leader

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
| [packages](code/packages.md) | one list of installed files; probes share the HTTP port; the command reports a backup; Python is a package | stands | the client on a page, `6f57596` |
| [pauses](serving/pauses.md) | a shard that falls vacant in a pause is pinned to its last holder, and the log counts the time down | stands |  |
| [retiring](serving/retiring.md) | a retired name is remembered, and the log names the keys to delete | stands | a scan in each update; see the entry |
| [failover-history](serving/failover-history.md) | one record for each node's loss, and 20 bytes for each shard, on every server | stands |  |
| [bans](serving/bans.md) | a ban is logged, and also travels with gossip | stands | in the log alone, `4ef5ed0` |
| [backup-keys](serving/backup-keys.md) | the command encrypts a backup with age, by a key that the operator keeps | stands |  |
| [call-kinds](code/call-kinds.md) | one table says what kind each call is | stands |  |

## Disks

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

## The house

| entry | decision | now | the loser |
|---|---|---|---|
| [replica-parts](code/replica-parts.md) | the replica in parts | stands | one type, `cdf1e9e` |
| [holder-parts](code/holder-parts.md) | the holder in parts | stands | one type, `09362dd` |
| [observing](code/observing.md) | watching a server without slowing it | stands; our own histogram is gone | our histogram, `2327fa7` |

## Proof

| entry | decision | now | the loser |
|---|---|---|---|
| [corners](proof/corners.md) | one seed in ten goes straight to a state that random faults seldom reach | stands |  |
| [simulation](proof/simulation.md) | the simulator | stands; its rollbacks are superseded by recovery |  |
| [squeezes](proof/squeezes.md) | simulating servers that are short of CPU | stands |  |
| [spec](proof/spec.md) | every simulated answer is held to a model | stands |  |
| [power-cuts](proof/power-cuts.md) | the real host on disks that forget | stands |  |
| [blind-bugs](proof/blind-bugs.md) | bugs chosen without a look at the tests | a record |  |
| [hunts-by-chance](proof/hunts-by-chance.md) | a planted bug that power cuts seldom find names a test | extended by gate |  |
| [gate](proof/gate.md) | CI runs lanes side by side, and leaves the planted bugs to a release | amended by gate-in-two-phases | one serial lane, `6f57596` |
| [gate-in-two-phases](proof/gate-in-two-phases.md) | CI computes first, and then gives the timed lanes the machine; `make test` skips a list of slow tests | amended by gate-in-three-queues | all lanes at once, `f716d47` |
| [gate-in-three-queues](proof/gate-in-three-queues.md) | the race detector has half of the cores, and the other timed lanes wait in two queues; each test has a directory of its own | stands |  |
| [outside-the-core](proof/outside-the-core.md) | tests that walk a list, for the host, the commands and the client | stands |  |
| [linearizability](proof/linearizability.md) | judging a busy shard | stands |  |
| [record](proof/record.md) | a record that survives its writer | stands |  |
| [fleet](proof/fleet.md) | a fleet whose processes never talk | stands |  |
| [node-cost](proof/node-cost.md) | the lab lets its nodes' costly work through one piece at a time | stands |  |
| [fleet-in-a-reshape](proof/fleet-in-a-reshape.md) | a node writes straight to its socket; the lab's large workers work in rounds, and its gate has turns of 5 ms | stands |  |
| [lab-replicas](proof/lab-replicas.md) | the lab's replicas are computed from a few events in shared memory, and a shard's stay on one machine | stands |  |
| [flat-table](leases/flat-table.md) | a record is one cache line with no pointer, and `lease` is only the proof | stands |  |
| [unscanned-table](leases/unscanned-table.md) | the collector does not read the shards, and the heap is touched ahead of the loop | stands |  |
| [auctions](leases/auctions.md) | a plain vacancy has no object, is planned while the ttl runs down, and takes one round trip | stands |  |
| [mass-events](leases/mass-events.md) | a vacancy whose candidates are away is one bit, and a zone that stops is auctioned | stands |  |
| [where-the-time-goes](runs/where-the-time-goes.md) | a lost zone with positions waits for the leader's one loop, and a handover for a timer | a measurement |  |
| [planned-moves](leases/planned-moves.md) | a standby says when it has the last writes, and a drain is paced for each node | stands |  |
| [lab-at-scale](proof/lab-at-scale.md) | a lab for 20,000 nodes, with routers and delays | stands |  |
| [faults](proof/faults.md) | real faults that leave nothing behind | stands |  |
| [clocks](proof/clocks.md) | judging machines whose clocks differ | stands |  |
| [long-runs](proof/long-runs.md) | a run of an hour, and how it is judged for creep | stands |  |
| [many-machines](proof/many-machines.md) | runs on many machines that anybody can repeat | stands |  |
| [real-machines](runs/real-machines.md) | the large fleet, and the brief's, on machines of their own | stands | earlier runs: [1 to 29](runs/machines-runs-1-29.md), [30 to 44](runs/machines-runs-30-44.md), [on four cores](runs/machines-four-cores.md), [45 to 62](runs/machines-runs-45-62.md) |
| [thousand-machines](runs/thousand-machines.md) | the brief's story on 1,000 machines, and the lost zone and power cuts with quorums | stands |  |
| [etcd](proof/etcd.md) | running etcd at its best | stands |  |
| [baseline](runs/baseline.md) | the version from which tuning began, `cd13f83` | a record |  |
| [cost-of-version-9](runs/cost-of-version-9.md) | what the first fixes of version 9 cost | a record |  |
| [changed-tests](proof/changed-tests.md) | whether the fault tests that changed with the redesign for scale are as strict | a record |  |
| [planted-bugs-of-version-9](proof/planted-bugs-of-version-9.md) | why six planted bugs were no longer found | sharper stories |  |
| [audit-of-upkeep](proof/audit-of-upkeep.md) | the audit tries healing and upgrades behind a flag; two failures that came by chance | stands |  |
| [digests](consensus/digests.md) | servers compare a hash of one slice of their state at a time | stands |  |
| [one-behaviour](consensus/one-behaviour.md) | no cluster serves at version 8; its first leader raises it | stands |  |
| [bugs](proof/bugs.md) | bugs, and what found each | a record |  |
| [suspicions](proof/suspicions.md) | what reviews suspected, and runs that nobody explained | a record |  |
| [what-gives-way-first](runs/what-gives-way-first.md) | what would break at ten times the size | older than heartbeats and paced granting |  |

[The unreleased work](code/unreleased-work.md) says which features are in the history and not in the tree, and why.

## Bugs

One page for each: how it showed, its cause, the fix and its test, what that cost, and the wrong guesses. The README has [the open ones, worst first](../docs/known-issues.md).

### Open, wholly or in part

| bug | what went wrong | now |
|---|---|---|
| [burst-takes-several-turns](bugs/burst-takes-several-turns.md) | a burst of calls is no longer taken in one turn | fixed for renewals |
| [rare-histories-lose-writes](bugs/rare-histories-lose-writes.md) | three more ways in which a grant passes a live replica's writes | fixed |
| [failed-epoch-stops-a-bounded-shard](bugs/failed-epoch-stops-a-bounded-shard.md) | under a `max_lag`, a promotion that raises the epoch and fails keeps the others out | fixed |
| [forgotten-holder-is-not-doubted](bugs/forgotten-holder-is-not-doubted.md) | a holder that was forgotten before an election returns undoubted | fixed |
| [heir-is-not-asked](bugs/heir-is-not-asked.md) | a loss that is accepted for one replica is accepted for all | fixed |
| [forks-end-level](bugs/forks-end-level.md) | two forks that end at the same position pass for one history | fixed |
| [rolling-restart-leaves-a-shard-unled](bugs/rolling-restart-leaves-a-shard-unled.md) | a brisk rolling restart makes a healthy shard wait | fixed with epochs |
| [paused-holder-returns-empty](bugs/paused-holder-returns-empty.md) | a pause gave a shard back to an empty disk | fixed |
| [pg-suspect-cannot-be-cleared](bugs/pg-suspect-cannot-be-cleared.md) | a sound primary is condemned if its server cannot say that a new file is unused | ended with the example |
| [late-retire-undoes-keep-metadata](bugs/late-retire-undoes-keep-metadata.md) | a delayed retirement deleted later writes, after `--keep-metadata` or with `--force` | fixed |
| [late-retire-of-the-same-date](bugs/late-retire-of-the-same-date.md) | a delayed retirement undoes a `--keep-metadata` that follows it at once | fixed |
| [lease-never-ends](bugs/lease-never-ends.md) | elections keep alive a lease that nobody renews | open |
| [wait-outlasts-its-remedies](bugs/wait-outlasts-its-remedies.md) | the advice for a wait on a doubt did not always work | fixed |
| [max-lag-is-exceeded](bugs/max-lag-is-exceeded.md) | the known position can be old | fixed |
| [positions-run-out-of-time](bugs/positions-run-out-of-time.md) | a laggard can win if a sound replica's position is not read in time | fixed |
| [python-busy-threads](bugs/python-busy-threads.md) | a Python node's leases lapse while many of its program's threads compute | open |
| [stopped-database-delays-a-move](bugs/stopped-database-delays-a-move.md) | a move takes 5 s more if the demotion stops the database | by design |
| [hung-position-delays-a-stop](bugs/hung-position-delays-a-stop.md) | with a hung position hook, `hold` demotes 6 s after it is told to stop | fixed |
| [shares-add-up](bugs/shares-add-up.md) | a few certificates together filled a class of calls | open |
| [stranger-delays-handshakes](bugs/stranger-delays-handshakes.md) | anybody who reaches a port can delay its new connections | open |
| [narrowed-watch-is-not-told](bugs/narrowed-watch-is-not-told.md) | a plain watch went on, and lacked changes, after its certificate was narrowed | fixed |
| [evidence-goes-unread](bugs/evidence-goes-unread.md) | some signs of an old disk or a resumed image could be read, and were not | fixed |
| [repeats](bugs/repeats.md) | a call with no request id can take effect twice | [an assumption](consensus/assumptions.md) |
| [certificate-for-all-shards](bugs/certificate-for-all-shards.md) | a certificate reached every shard though nobody had asked for that | fixed |
| [lone-stranger-captures-a-node](bugs/lone-stranger-captures-a-node.md) | a node with no id joins another cluster if no server of its own answers | fixed |
| [clone-deposes-the-primary](bugs/clone-deposes-the-primary.md) | an old image of a machine took the live primary's name | fixed |
| [name-changes-case](bugs/name-changes-case.md) | a drained host came back in capitals, undrained | fixed |
| [lost-history-is-remembered](bugs/lost-history-is-remembered.md) | before a loss is accepted, a retired server can stop the cluster | open |
| [restore-promotes-by-an-old-copy](bugs/restore-promotes-by-an-old-copy.md) | after a restore of Tenure, Patroni promoted a former primary | fixed |
| [resumed-memory-image](bugs/resumed-memory-image.md) | a server that is resumed from an old image of its memory votes on what it has forgotten | fixed where the hypervisor counts resumes; otherwise an assumption |
| [census-excuses-a-voter](bugs/census-excuses-a-voter.md) | an old disk beside one that was set aside loses writes unnoticed | fixed where the data can be read; otherwise an assumption |
| [rot-in-the-tail](bugs/rot-in-the-tail.md) | damage to the last writes of a majority's logs passes for a crash | fixed but for the last write, which is an assumption |
| [majority-moved-at-once](bugs/majority-moved-at-once.md) | the originals of a majority that was moved by snapshots can serve again | fixed where volumes have ids; otherwise an assumption |
| [lost-history-goes-unseen](bugs/lost-history-goes-unseen.md) | after a loss of history, callers that knew nothing of it are served | grants stop once it shows; until then an assumption |
| [cancel-gives-up-on-slow-disks](bugs/cancel-gives-up-on-slow-disks.md) | `cluster cancel` with nothing in flight gave up when syncs took 2 s | open |
| [acceptance-has-gaps](bugs/acceptance-has-gaps.md) | `accept-loss` lets nodes in beside the leases of the lost history | fixed |
| [census-waits](bugs/census-waits.md) | a sound majority can wait for an operator | open |
| [old-majority-of-an-earlier-configuration](bugs/old-majority-of-an-earlier-configuration.md) | old disks from before a growth can be a majority of the cluster as it was | fixed where volumes have new ids; otherwise an assumption |
| [pg-resumed-memory-image](bugs/pg-resumed-memory-image.md) | a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL | fixed, as far as it can be |
| [reboot-beside-a-dead-server](bugs/reboot-beside-a-dead-server.md) | a majority that needs a rebooted server waits for the dead one | open |
| [power-cut-beside-a-vanished-voter](bugs/power-cut-beside-a-vanished-voter.md) | after a power cut, the others wait for a voter whose data has gone without a trace | open |
| [restart-beside-a-sick-leader](bugs/restart-beside-a-sick-leader.md) | a healthy majority that had restarted waited for a sick leader for ever | partly fixed |
| [patience-outlasts-its-cause](bugs/patience-outlasts-its-cause.md) | limits that had doubled in an outage stayed doubled for minutes | partly fixed |
| [old-pauses-keep-a-leader](bugs/old-pauses-keep-a-leader.md) | a follower's past pauses keep a failed leader in office | partly fixed |
| [pg-cut-off-holder](bugs/pg-cut-off-holder.md) | a node that could reach neither peer kept the lease for a minute, with no primary | ended with the example |
| [pg-locked-catalog](bugs/pg-locked-catalog.md) | no PostgreSQL standby gives a position if the dead primary had a catalog locked | open |
| [unconfirmed-without-an-id](bugs/unconfirmed-without-an-id.md) | on very slow disks a write with no request id may never be confirmed | partly fixed |
| [squeezes-lose-leases](bugs/squeezes-lose-leases.md) | servers with the CPU for six heartbeats a ttl still lose leases | partly fixed |
| [calm-returns-late](bugs/calm-returns-late.md) | after a deep squeeze, calm can return a second late | open |
| [election-outlasts-a-lease](bugs/election-outlasts-a-lease.md) | on very slow disks short leases lapse while a leader is elected | open |
| [join-waits](bugs/join-waits.md) | with no majority `Join` waits for as long as its context | open |
| [deposed-leader-is-tried-first](bugs/deposed-leader-is-tried-first.md) | after an election, a node's calls go to the old leader first | open |
| [held-open-in-slices](bugs/held-open-in-slices.md) | a server that runs in slices keeps calls open for over 2 s | open |
| [election-before-suspicion](bugs/election-before-suspicion.md) | an election just after a node's death prolongs its leases | open |
| [lagging-voter](bugs/lagging-voter.md) | if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up | partly fixed |
| [slow-read-of-the-log](bugs/slow-read-of-the-log.md) | one read of a log that hung stopped every write | partly fixed |
| [sick-leaders-in-a-row](bugs/sick-leaders-in-a-row.md) | each of several sick leaders has to be tried, and that can take over 2 s | partly fixed |
| [saturated-leader-stays](bugs/saturated-leader-stays.md) | a saturated leader that cannot commit stays for a second | open |
| [large-write-on-thin-links](bugs/large-write-on-thin-links.md) | a value that takes a second to pass between servers is never seen to be written | partly fixed |
| [full-links-lose-leases](bugs/full-links-lose-leases.md) | a failover on links that are far too narrow loses healthy leases | open |
| [stuttering-majority](bugs/stuttering-majority.md) | a majority whose link delivered in bursts elected nobody | partly fixed |
| [full-size-waits](bugs/full-size-waits.md) | at full size some workloads have waits of over 2 s | open |
| [lossy-leader-stays](bugs/lossy-leader-stays.md) | calls wait for a lossy leader, and long round trips have relayed writes refused | partly fixed |
| [too-many-heartbeats](bugs/too-many-heartbeats.md) | far more heartbeats than the servers can carry lose leases | open |
| [first-start-stalls](bugs/first-start-stalls.md) | a large fleet's first start stalled on narrow links | open |
| [starved-hold](bugs/starved-hold.md) | hundreds of databases on too few cores starve their own `hold` | open |
| [rebuild-meets-a-restart](bugs/rebuild-meets-a-restart.md) | a PostgreSQL shard waits if its primary crashes during a standby's rebuild | fixed |
| [mariadb-commits-stall](bugs/mariadb-commits-stall.md) | a MariaDB primary confirms nothing after a standby's restart | fixed |
| [mariadb-needs-a-rebuild](bugs/mariadb-needs-a-rebuild.md) | a MariaDB that is killed in its promotion has forked by its token | open |
| [stay-costs-an-election](bugs/stay-costs-an-election.md) | a transfer to the sitting leader costs an election after one that failed | open |

### Fixed

| bug | what went wrong | now |
|---|---|---|
| [busy-team-loses-its-leases](bugs/busy-team-loses-its-leases.md) | a caller's reads on other connections end its own leases, beyond 16 | fixed |
| [own-reads-cost-the-lease](bugs/own-reads-cost-the-lease.md) | large reads on a narrow link filled both of a node's sessions | fixed |
| [large-read-pins-a-bad-follower](bugs/large-read-pins-a-bad-follower.md) | large reads keep a node's writes at a server with a bad link | fixed |
| [large-writes-refused](bugs/large-writes-refused.md) | a burst of large writes is refused by an idle cluster's client | fixed |
| [large-reads](bugs/large-reads.md) | many large reads waited for seconds, and were not refused | fixed |
| [etcd-flood-closes-connections](bugs/etcd-flood-closes-connections.md) | hundreds of large requests at once cost their connections | fixed |
| [positions-crowd-out-heartbeats](bugs/positions-crowd-out-heartbeats.md) | thousands of readings keep a starved Go node from its heartbeats | fixed |
| [restarted-servers-are-waited-for](bugs/restarted-servers-are-waited-for.md) | a node waited on connections that their machines had forgotten | fixed |
| [drained-former-primary-wins-at-8](bugs/drained-former-primary-wins-at-8.md) | before an upgrade, a drained former primary beats a drained standby | fixed |
| [late-reshape-at-8](bugs/late-reshape-at-8.md) | at version 8 a delayed reshape begins after a cancel that found nothing | fixed |
| [recover-at-8-forgets-max-lag](bugs/recover-at-8-forgets-max-lag.md) | a backup at version 8 has no known positions | fixed |
| [old-hold-cannot-restart](bugs/old-hold-cannot-restart.md) | nodes of e249da6 cannot register twice under one name | closed: those clients are not supported |
| [old-python-close-pages](bugs/old-python-close-pages.md) | the orderly close of an old Python node counts as a death | closed: those clients are not supported |
| [heir-of-a-paused-shard-doubts-nobody](bugs/heir-of-a-paused-shard-doubts-nobody.md) | a fork won after a loss had been accepted for a paused shard | fixed |
| [failed-grant-ends-a-doubt](bugs/failed-grant-ends-a-doubt.md) | a grant whose promotion failed ended its node's doubt for good | fixed |
| [forget-ends-a-doubt](bugs/forget-ends-a-doubt.md) | a former primary that had been forgotten came back undoubted | fixed |
| [lapsed-promotion-vouches-for-a-fork](bugs/lapsed-promotion-vouches-for-a-fork.md) | a promotion that lapsed or was revoked let a former primary beat its successor | fixed |
| [stopped-holder-is-forgotten](bugs/stopped-holder-is-forgotten.md) | a former primary kept a shard unled beside replicas that were just where the holder had stopped | fixed |
| [large-shard-outlasts-the-retire-check](bugs/large-shard-outlasts-the-retire-check.md) | a very large shard is never retired within the timeout | fixed |
| [abandoned-primary-wins](bugs/abandoned-primary-wins.md) | a primary whose writes were given up came back and won | fixed |
| [late-orders-remain](bugs/late-orders-remain.md) | a delayed order can still undo a later one of another kind | fixed |
| [late-retire-crosses-a-restore](bugs/late-retire-crosses-a-restore.md) | a copy of a retirement deleted keys that had been restored | fixed |
| [old-successor-drops-the-floor](bugs/old-successor-drops-the-floor.md) | a laggard won after an orderly stop, since an older node died in its promotion | fixed |
| [abandoned-passes-the-floor](bugs/abandoned-passes-the-floor.md) | a former primary passed its successor's floor by its old position | fixed |
| [sound-standby-is-abandoned](bugs/sound-standby-is-abandoned.md) | a rebuilt replica with every write was passed over | fixed |
| [overtaken-primary-is-believed](bugs/overtaken-primary-is-believed.md) | a drained former primary won once its successor had overtaken it | fixed |
| [abandoned-is-cleared-in-passing](bugs/abandoned-is-cleared-in-passing.md) | an abandoned replica was believed again when the holder passed it | fixed |
| [drain-at-8-keeps-nobody-out](bugs/drain-at-8-keeps-nobody-out.md) | before the upgrade, a drained former primary won | fixed |
| [drained-old-primary-moves-and-wins](bugs/drained-old-primary-moves-and-wins.md) | a drained former primary was believed because it replayed its own log | fixed |
| [level-standby-stays-abandoned](bugs/level-standby-stays-abandoned.md) | a standby that was level with its holder could not succeed it | fixed |
| [planned-work-ends-unled](bugs/planned-work-ends-unled.md) | a drain deposed a primary, and then waited for an operator | fixed |
| [rolling-restart-ends-unled](bugs/rolling-restart-ends-unled.md) | a quick rolling restart waited for an operator | fixed |
| [stalled-standby-is-a-witness](bugs/stalled-standby-is-a-witness.md) | a stalled standby vouched for a holder that understated its position | fixed |
| [death-in-a-promotion-drops-the-floor](bugs/death-in-a-promotion-drops-the-floor.md) | a laggard won after an orderly stop and a death in the next promotion | fixed |
| [stale-floor-outlives-a-reign](bugs/stale-floor-outlives-a-reign.md) | a shard waited for the position of the holder before last | fixed |
| [elections-depose-an-old-hold](bugs/elections-depose-an-old-hold.md) | each new leader asked a healthy primary once more, until it stepped down | fixed |
| [orderly-stop-is-never-doubted](bugs/orderly-stop-is-never-doubted.md) | a former primary that had stopped with no position beat the replicas that had later writes | fixed |
| [old-report-clears-a-former-primary](bugs/old-report-clears-a-former-primary.md) | an old report passed for proof that a holder had never written | fixed |
| [drained-standby-is-never-chosen-at-8](bugs/drained-standby-is-never-chosen-at-8.md) | before `cluster upgrade`, a shard with only drained standbys stayed unled | fixed |
| [slow-heartbeat-stops-a-failover](bugs/slow-heartbeat-stops-a-failover.md) | a dead holder with a long heartbeat was taken to have ignored its probes | fixed |
| [dispute-names-the-wrong-node](bugs/dispute-names-the-wrong-node.md) | the reason for a wait called the wrong node the furthest | fixed |
| [unmeasured-though-it-never-led](bugs/unmeasured-though-it-never-led.md) | a kept lease or a long demotion stopped a failover under a max_lag | fixed |
| [hold-and-watchdog-gone](bugs/hold-and-watchdog-gone.md) | with both killed or frozen, a database led beside its successor for ever | fixed |
| [pids-of-a-container](bugs/pids-of-a-container.md) | `--pids` took a container's first process, which its signal cannot kill | fixed |
| [undated-registration](bugs/undated-registration.md) | a delayed registration with no `if_none_since` supersedes the live process | fixed |
| [edges-of-a-bar](bugs/edges-of-a-bar.md) | a node could lose its evidence of a fork, or be barred for a loss that had been accepted | fixed |
| [hold-reaps-nothing](bugs/hold-reaps-nothing.md) | as a container's first process, `hold` left zombies | fixed |
| [pg-full-house](bugs/pg-full-house.md) | a full `max_connections` made a sound primary fail over again and again | fixed |
| [pg-group-writable](bugs/pg-group-writable.md) | a change of modes stopped all three PostgreSQL servers for good | fixed |
| [pg-leaks-dev-shm](bugs/pg-leaks-dev-shm.md) | each killed PostgreSQL left its files in `/dev/shm` | fixed |
| [runs-of-terms](bugs/runs-of-terms.md) | a sick server is elected again and again beside a slow voter | fixed |
| [copies-of-a-registration-differ](bugs/copies-of-a-registration-differ.md) | two copies of one registration got different answers | fixed |
| [writes-stay-with-a-deposed-leader](bugs/writes-stay-with-a-deposed-leader.md) | one node's writes waited 3.2 s after a lossy leader was replaced | fixed |
| [two-stuck-followers](bugs/two-stuck-followers.md) | a new Go node went from one stuck follower to another | fixed |
| [survey-loses-its-connection](bugs/survey-loses-its-connection.md) | `cluster status` said that a running server did not answer | fixed |
| [emptied-by-demotion-ends-the-wait](bugs/emptied-by-demotion-ends-the-wait.md) | a holder that its demotion had emptied let a laggard win | fixed |
| [furthest-is-taken-for-abandoned](bugs/furthest-is-taken-for-abandoned.md) | a drain passed over the furthest replica | fixed |
| [planned-work-ends-behind](bugs/planned-work-ends-behind.md) | a drain lost writes if the old primary was slow to come back | fixed |
| [drain-deposes-after-an-election](bugs/drain-deposes-after-an-election.md) | a primary is demoted though no standby can take over | fixed |
| [first-to-restart-wins](bugs/first-to-restart-wins.md) | a node that is slow to restart counts as dead | fixed |
| [laggard-keeps-its-share](bugs/laggard-keeps-its-share.md) | a replica that never catches up leaves the other nodes uneven | fixed |
| [etcd-deletes-free-no-room](bugs/etcd-deletes-free-no-room.md) | on full disks, deleting a small keyspace does not let puts resume | fixed |
| [moved-watch-misses-a-delete](bugs/moved-watch-misses-a-delete.md) | a watch that is carried over from etcd can silently lack events | fixed |
| [receipts-fill-the-disks](bugs/receipts-fill-the-disks.md) | deletes that also read stopped every server on full disks | fixed |
| [one-team-fills-the-keyspace](bugs/one-team-fills-the-keyspace.md) | one certificate took all the room for etcd's keys | fixed |
| [resumed-watches-stall-all-routers](bugs/resumed-watches-stall-all-routers.md) | one connection stopped another team's routers for 45 s | fixed |
| [resumed-watches-fill-memory](bugs/resumed-watches-fill-memory.md) | one reader's resumed watches took gigabytes | fixed |
| [prefix-is-split-at-a-comma](bugs/prefix-is-split-at-a-comma.md) | a prefix with a comma became two wider ones | fixed |
| [certificate-cannot-be-banned](bugs/certificate-cannot-be-banned.md) | a certificate whose name had a space was served, and could not be banned | fixed |
| [banned-node-writes-through-a-deaf-follower](bugs/banned-node-writes-through-a-deaf-follower.md) | a follower that had not heard of a ban relayed the banned node's writes | fixed |
| [narrowed-again-keeps-a-lease](bugs/narrowed-again-keeps-a-lease.md) | a node that was fenced again kept another team's shard | fixed |
| [move-meets-a-vacancy](bugs/move-meets-a-vacancy.md) | a planned move accepted a loss because it came a moment late | fixed |
| [drained-furthest-is-passed-over](bugs/drained-furthest-is-passed-over.md) | a drained standby with every write lost to a laggard | fixed |
| [unfit-node-acquires](bugs/unfit-node-acquires.md) | a Go node won a new lease after it had stood as unfit | fixed |
| [hung-promotion-is-green](bugs/hung-promotion-is-green.md) | the status called a shard led while its promotion hung | fixed |
| [dead-node-is-never-forgotten](bugs/dead-node-is-never-forgotten.md) | on slow disks a dead node was "being heard from" | fixed |
| [audit-slowness-costs-a-lease](bugs/audit-slowness-costs-a-lease.md) | short leases lapse when the leader dies beside a voter that is catching up | fixed |
| [awaited-server-backs-off](bugs/awaited-server-backs-off.md) | the only server that could be elected waited longest to open a census | fixed |
| [bar-cuts-a-lease-short](bugs/bar-cuts-a-lease-short.md) | a barred node's lease was granted to another while it still led | fixed |
| [draining-standbys-deposes-an-old-hold](bugs/draining-standbys-deposes-an-old-hold.md) | asking whether it led deposed an earlier `hold` | fixed |
| [emptied-primary-ends-the-wait](bugs/emptied-primary-ends-the-wait.md) | a database that restarted empty was taken for the furthest | fixed |
| [fenced-router-keeps-old-holders](bugs/fenced-router-keeps-old-holders.md) | a router named a former holder, and said that it was current | fixed |
| [hedges-add-load-before-a-gap](bugs/hedges-add-load-before-a-gap.md) | nodes send more when their followers are first starved | fixed |
| [hung-and-down-wait-for-ever](bugs/hung-and-down-wait-for-ever.md) | a wait of 5 s never ended | fixed |
| [late-drain-outlives-a-forget](bugs/late-drain-outlives-a-forget.md) | a delayed drain struck the name's next machine | fixed |
| [late-follower-passes-for-current](bugs/late-follower-passes-for-current.md) | a router was 1.2 s behind, with an age of 0.01 s | fixed |
| [late-forget-removes-a-drain](bugs/late-forget-removes-a-drain.md) | a delayed forget removed a later drain | fixed |
| [late-move-overrides-a-pause](bugs/late-move-overrides-a-pause.md) | a delayed move promoted a laggard through a pause | fixed |
| [late-unban-lifts-a-newer-ban](bugs/late-unban-lifts-a-newer-ban.md) | a delayed unban lifted a later ban | fixed |
| [late-undo-revives-a-retired-shard](bugs/late-undo-revives-a-retired-shard.md) | a delayed undo brought back a shard that had been retired again | fixed |
| [leader-answers-behind-a-watch](bugs/leader-answers-behind-a-watch.md) | the leader answered from an older state than a watch had shown | fixed |
| [mended-replica-is-not-waited-for](bugs/mended-replica-is-not-waited-for.md) | a replica counted as down after it had been mended | fixed |
| [mixed-follower-reads-behind-a-watch](bugs/mixed-follower-reads-behind-a-watch.md) | a read was stale during a rolling upgrade | fixed |
| [old-hung-primary-blocks-failover](bugs/old-hung-primary-blocks-failover.md) | a database that was left hung stopped the next failover | fixed |
| [pause-is-confirmed-but-not-made](bugs/pause-is-confirmed-but-not-made.md) | a pause of an hour was confirmed, and lasted two seconds | fixed |
| [prefix-refuses-probes](bugs/prefix-refuses-probes.md) | a node with a prefix trusts a server that is cut off from the leader | fixed |
| [refused-retire-takes-effect](bugs/refused-retire-takes-effect.md) | a retirement was refused, and made | fixed |
| [retire-interrupted](bugs/retire-interrupted.md) | an undo brought a shard back with only some of its keys | fixed |
| [second-ban-lifts-the-first](bugs/second-ban-lifts-the-first.md) | a second ban let a stolen key work again | fixed |
| [second-move-accepts-the-loss](bugs/second-move-accepts-the-loss.md) | a move that was typed twice promoted a laggard | fixed |
| [dispute-is-forgotten](bugs/dispute-is-forgotten.md) | a node that had heard of two clusters joined the wrong one when its own server restarted | fixed |
| [first-name-down-no-patroni](bugs/first-name-down-no-patroni.md) | with one server of three down, Patroni could not start | fixed |
| [old-retired-server-repeats-events](bugs/old-retired-server-repeats-events.md) | after an import, a watch gave the same events over and over | fixed |
| [patient-patroni-stays-with-a-cut-server](bugs/patient-patroni-stays-with-a-cut-server.md) | one cut-off server demoted a primary whose `retry_timeout` was 20 s | fixed |
| [slow-step-4-ends-synchronous-mode](bugs/slow-step-4-ends-synchronous-mode.md) | a move from etcd could lose committed rows | fixed |
| [two-builds-empty-a-backup](bugs/two-builds-empty-a-backup.md) | overlapping backups by two builds left an empty file | fixed |
| [absent-server-never-retires](bugs/absent-server-never-retires.md) | retired servers did not answer one that had missed an epoch | fixed |
| [close-outruns-max-lag](bugs/close-outruns-max-lag.md) | a closing node gave no position | fixed |
| [crash-after-a-move-drops-max-lag](bugs/crash-after-a-move-drops-max-lag.md) | a new process lowered the known position | fixed |
| [drain-fails-beside-a-retired-shard](bugs/drain-fails-beside-a-retired-shard.md) | a drain waited for a shard that nobody may have | fixed |
| [drain-is-a-failover](bugs/drain-is-a-failover.md) | a release that had been asked for was recorded as unasked | fixed |
| [drain-succeeds-unled](bugs/drain-succeeds-unled.md) | a grant was taken for a reign | fixed |
| [forget-drops-max-lag](bugs/forget-drops-max-lag.md) | forgetting a node lifted its shards' bounds | fixed |
| [forget-stops-new-databases](bugs/forget-stops-new-databases.md) | once any node had been forgotten, no new PostgreSQL database got a primary | fixed |
| [full-mailbox-promotes-laggards](bugs/full-mailbox-promotes-laggards.md) | the leader held its own losses against a node | fixed |
| [late-accept-overrides-a-move](bugs/late-accept-overrides-a-move.md) | an old invitation beat a confirmed move | fixed |
| [lost-leader-wakes](bugs/lost-leader-wakes.md) | a paused leader of a lost history had every working server set its data aside | fixed |
| [move-outlives-a-crashed-database](bugs/move-outlives-a-crashed-database.md) | a move was carried out though nothing was handed over | fixed |
| [nameless-aside-still-awaited](bugs/nameless-aside-still-awaited.md) | data with no identity was one configuration short | fixed |
| [one-sick-server-makes-all-unready](bugs/one-sick-server-makes-all-unready.md) | one bad machine had every `/readyz` say no | fixed |
| [orderly-restarts-are-failures](bugs/orderly-restarts-are-failures.md) | closing counted as dying | fixed |
| [orderly-stop-drops-max-lag](bugs/orderly-stop-drops-max-lag.md) | a bound was lost while its nodes were closing | fixed |
| [pause-keeps-a-failed-target](bugs/pause-keeps-a-failed-target.md) | a pause kept a shard for a node that never led | fixed |
| [pg-damaged-node-never-rejoins](bugs/pg-damaged-node-never-rejoins.md) | a node whose server could not start was never cloned | fixed |
| [pg-damaged-wal-keeps-dead-pages](bugs/pg-damaged-wal-keeps-dead-pages.md) | a node with damaged WAL rejoined with pages from records that it had lost | fixed |
| [pg-logical-decoding-shows-a-lost-row](bugs/pg-logical-decoding-shows-a-lost-row.md) | a logical consumer was told of a commit that was then lost | fixed |
| [pg-new-addresses-stop-the-database](bugs/pg-new-addresses-stop-the-database.md) | after a change of address, the last primary disowned its reign | fixed |
| [pg-reset-primary-wins](bugs/pg-reset-primary-wins.md) | a primary whose WAL had been reset was promoted, and the sound standbys cloned it | fixed |
| [raft-term-falls-after-a-restore](bugs/raft-term-falls-after-a-restore.md) | etcd's term halved | fixed |
| [rebalance-deposes-a-primary](bugs/rebalance-deposes-a-primary.md) | `hold` stepped down for a bound that nobody had set | fixed |
| [rebalance-picks-a-laggard](bugs/rebalance-picks-a-laggard.md) | standbys that lagged alike counted as caught up | fixed |
| [rebalance-unleads-a-splitting-shard](bugs/rebalance-unleads-a-splitting-shard.md) | rebalancing took a retired shard from its holder | fixed |
| [recover-forgets-max-lag](bugs/recover-forgets-max-lag.md) | a restored cluster had no known positions | fixed |
| [recover-trusts-a-failed-acceptance](bugs/recover-trusts-a-failed-acceptance.md) | `recover` advised a deposed leader's file | fixed |
| [restarted-holder-ends-the-wait](bugs/restarted-holder-ends-the-wait.md) | an empty disk passed for the last holder | fixed |
| [restarted-together-not-waited-for](bugs/restarted-together-not-waited-for.md) | a standby restarted too quickly to count | fixed |
| [restore-forgets-a-promotion](bugs/restore-forgets-a-promotion.md) | a restore made two primaries | fixed |
| [resume-as-typed-fails-over](bugs/resume-as-typed-fails-over.md) | `resume` ended a pause before the holder was back | fixed |
| [retire-drops-max-lag](bugs/retire-drops-max-lag.md) | a retirement that was undone lifted the bound | fixed |
| [retire-drops-the-promotion-record](bugs/retire-drops-the-promotion-record.md) | a retirement and its undo made two primaries | fixed |
| [undo-loses-the-charter](bugs/undo-loses-the-charter.md) | a PostgreSQL database whose retirement was undone could not fail over | fixed |
| [accept-loss-promotes-laggards](bugs/accept-loss-promotes-laggards.md) | a shard went to whichever barred node came back first | fixed |
| [accept-risk-reaches-another-cluster](bugs/accept-risk-reaches-another-cluster.md) | one cluster's operator accepted a risk for another | fixed |
| [backup-to-a-pipe](bugs/backup-to-a-pipe.md) | a backup reported success, and went nowhere | fixed |
| [certs-overwrites-keys](bugs/certs-overwrites-keys.md) | a bare `tenure certs` replaced the keys in use | fixed |
| [context-cause-passes-for-an-answer](bugs/context-cause-passes-for-an-answer.md) | the Go client returned one call's refusal as another's | fixed |
| [etcd-lock-after-a-restore](bugs/etcd-lock-after-a-restore.md) | a restore gave a lock to a second holder, and an import lowered revisions | fixed |
| [etcd-session-is-issued-twice](bugs/etcd-session-is-issued-twice.md) | a put was confirmed with another server's receipt | fixed |
| [http-address-is-never-checked](bugs/http-address-is-never-checked.md) | a server joined whose HTTP port was not where it said | fixed |
| [hung-spare-holds-up-healing](bugs/hung-spare-holds-up-healing.md) | a spare that answers and never catches up keeps the others from being tried | fixed |
| [import-again-ends-a-lease-early](bugs/import-again-ends-a-lease-early.md) | a second import left a lease only what the first had | fixed |
| [import-again-reorders-a-lock](bugs/import-again-reorders-a-lock.md) | a second import gave a lock two holders | fixed |
| [import-cannot-be-finished](bugs/import-cannot-be-finished.md) | large values stopped every second run | fixed |
| [import-into-etcd-succeeds](bugs/import-into-etcd-succeeds.md) | an import whose `--to` led to etcd reported success | fixed |
| [setting-accepts-a-loss](bugs/setting-accepts-a-loss.md) | a file or a variable gave an operator's word for every move | fixed |
| [killed-backup-stops-the-timer](bugs/killed-backup-stops-the-timer.md) | what root's killed backup left stopped every later one | fixed |
| [killed-recover-stops-the-server](bugs/killed-recover-stops-the-server.md) | what root's `recover` left behind kept the server from starting | fixed |
| [acceptance-passes-for-a-restore](bugs/acceptance-passes-for-a-restore.md) | `accept-loss` made `hold` wait as if an old restore were new | fixed |
| [prune-deletes-the-newest-after-a-loss](bugs/prune-deletes-the-newest-after-a-loss.md) | after a loss of history, `backup --keep` kept only one new backup | fixed |
| [recover-in-an-install](bugs/recover-in-an-install.md) | `recover` called a sound log damaged | fixed |
| [loss-at-8-repeats-etcd-revisions](bugs/loss-at-8-repeats-etcd-revisions.md) | a loss that was accepted at version 8 never raised etcd's revision | fixed |
| [healing-hides-a-lost-history](bugs/healing-hides-a-lost-history.md) | healing replaced the only server with the lost writes, and the status fell silent | fixed |
| [rival-censuses-race](bugs/rival-censuses-race.md) | two servers that cannot hear each other keep undoing each other's census | fixed |
| [bench-is-kept-for-nobody](bugs/bench-is-kept-for-nobody.md) | the only two voters waited 0.8 s for a third to come forward | fixed |
| [commit-hint-has-no-term](bugs/commit-hint-has-no-term.md) | a server's copy might win a term that its original has won | fixed |
| [census-crosses-a-seat](bugs/census-crosses-a-seat.md) | a server that wakes opens a census on wishes that were already withdrawn | fixed |
| [download-is-never-deleted](bugs/download-is-never-deleted.md) | part of a snapshot stayed on disk | fixed |
| [recover-fills-memory](bugs/recover-fills-memory.md) | `recover` took 4.5 GB for one key of 1 MB | fixed |
| [learner-is-ready](bugs/learner-is-ready.md) | `/readyz` said yes for a server that had no vote | fixed |
| [long-import-loses-keys](bugs/long-import-loses-keys.md) | an import succeeded, and a leader's key was gone while its lease lived | fixed |
| [lost-bans-lift-a-newer-ban](bugs/lost-bans-lift-a-newer-ban.md) | a list of bans from a lost history took the place of a newer one | fixed |
| [lost-configuration-spreads](bugs/lost-configuration-spreads.md) | the cluster adopted a configuration from a lost history | fixed |
| [lost-history-deposes-the-majority](bugs/lost-history-deposes-the-majority.md) | a server with a lost history had a working one set its data aside | fixed |
| [lost-history-is-spliced-in](bugs/lost-history-is-spliced-in.md) | a server with a lost history rejoined as healthy | fixed |
| [many-reads-never-finish](bugs/many-reads-never-finish.md) | 600 open reads of 1 MB on one connection all failed | fixed |
| [many-watches-stop-a-connection](bugs/many-watches-stop-a-connection.md) | after 1,024 streams a connection's calls hung | fixed |
| [members-lack-their-urls](bugs/members-lack-their-urls.md) | etcd's list of members had no client URLs just after a founding | fixed |
| [move-makes-two-primaries](bugs/move-makes-two-primaries.md) | the steps for moving Patroni from etcd passed every check, and two primaries committed | fixed |
| [move-promotes-by-an-old-copy](bugs/move-promotes-by-an-old-copy.md) | the advice for a primary that dies in a move lost committed rows | fixed |
| [nodes-keep-a-lost-configuration](bugs/nodes-keep-a-lost-configuration.md) | nodes called the servers of the next reshape strangers | fixed |
| [one-batch-stalls-the-port](bugs/one-batch-stalls-the-port.md) | another team's put waited 16 s at an idle server | fixed |
| [one-link-keeps-a-seat](bugs/one-link-keeps-a-seat.md) | a rebooted voter that reached only the leader never got its seat | fixed |
| [one-name-demotes-patroni](bugs/one-name-demotes-patroni.md) | one sick server of three left PostgreSQL with no primary | fixed |
| [one-team-delays-every-expiry](bugs/one-team-delays-every-expiry.md) | a dead client's lease of 10 s lasted 52 | fixed |
| [only-copy-is-overwritten](bugs/only-copy-is-overwritten.md) | a snapshot replaced the only disk with the lost writes | fixed |
| [ports-open-before-the-load](bugs/ports-open-before-the-load.md) | nodes waited at a server that was still loading its state | fixed |
| [prune-keeps-the-future](bugs/prune-keeps-the-future.md) | pruning deleted the newest backups | fixed |
| [python-cancelled-position-ends-the-node](bugs/python-cancelled-position-ends-the-node.md) | one cancelled query ended a node | fixed |
| [python-cannot-restart](bugs/python-cannot-restart.md) | no Python node could start twice under one name | fixed |
| [python-clock-steps-forward](bugs/python-clock-steps-forward.md) | a step of the wall clock cut a margin short | fixed |
| [python-close-in-a-handler](bugs/python-close-in-a-handler.md) | `close()` could hang in a signal handler | fixed |
| [python-drain-is-a-failover](bugs/python-drain-is-a-failover.md) | a Python node's planned handovers were listed as failovers | fixed |
| [python-needs-the-leader](bugs/python-needs-the-leader.md) | a node without a session needed a way to the leader itself | fixed |
| [python-needs-the-name-server](bugs/python-needs-the-name-server.md) | with the name server dead, an election cost a node its leases | fixed |
| [python-passed-over-in-an-election](bugs/python-passed-over-in-an-election.md) | a frozen leader made a healthy standby look dead | fixed |
| [python-positions-block-notices](bugs/python-positions-block-notices.md) | slow positions gave every shard to a laggard, or to nobody | fixed |
| [python-renewed-by-a-stranger](bugs/python-renewed-by-a-stranger.md) | any web service could renew a lease | fixed |
| [python-takes-a-bad-certificate](bugs/python-takes-a-bad-certificate.md) | a botched renewal cost a node its leases at the next election | fixed |
| [python-waits-at-silent-servers](bugs/python-waits-at-silent-servers.md) | a silent server cost a healthy node its leases | fixed |
| [python-behind-one-address](bugs/python-behind-one-address.md) | a Python node behind a forwarded port was passed over | fixed |
| [python-refuses-bare-ipv6](bugs/python-refuses-bare-ipv6.md) | an IPv6 address needed brackets | fixed |
| [conn-keeps-an-old-address](bugs/conn-keeps-an-old-address.md) | a Conn never reached a server whose old IP address still answered | fixed |
| [coroner-behind-one-address](bugs/coroner-behind-one-address.md) | a will had no address that its node could reach | fixed |
| [ready-without-a-link](bugs/ready-without-a-link.md) | every `/readyz` said yes while the leader was needed | fixed |
| [remove-takes-in-a-stranger](bugs/remove-takes-in-a-stranger.md) | removing two voters gave a vote to a spare that nobody had named | fixed |
| [repair-skips-the-checks](bugs/repair-skips-the-checks.md) | the leader took a server unasked that `cluster replace` refused | fixed |
| [replace-replaces-nothing](bugs/replace-replaces-nothing.md) | `cluster replace` succeeded, and the old server was still a voter | fixed |
| [restarted-node-joins-another-cluster](bugs/restarted-node-joins-another-cluster.md) | a node with no id joined whoever answered first | fixed |
| [restore-marks-a-newer-format](bugs/restore-marks-a-newer-format.md) | a restore in the midst of an upgrade closed the way back | fixed |
| [resumed-server-forgets-renewals](bugs/resumed-server-forgets-renewals.md) | a new leader believed a server that had been put back, and ended a lease early | fixed |
| [retired-door-waits-for-frozen-followers](bugs/retired-door-waits-for-frozen-followers.md) | one frozen follower cost a retired server's callers their leases | fixed |
| [seat-counts-as-a-configuration](bugs/seat-counts-as-a-configuration.md) | sound voters waited for one that had set its data aside | fixed |
| [init-ignores-a-restored-founder](bugs/init-ignores-a-restored-founder.md) | `cluster init` succeeded though only one founder was restored | fixed |
| [loss-cannot-be-accepted](bugs/loss-cannot-be-accepted.md) | a loss that only servers had shown could not be accepted, so tokens went back | fixed |
| [second-acceptance-repeats-tokens](bugs/second-acceptance-repeats-tokens.md) | two acceptances leapt to the same revision | fixed |
| [silent-watch-stops-failover](bugs/silent-watch-stops-failover.md) | Patroni's standby was never promoted | fixed |
| [small-page-is-refused](bugs/small-page-is-refused.md) | a page of under 1 KB was called too large | fixed |
| [slow-rejoin](bugs/slow-rejoin.md) | now and then the lab's nodes took seconds to rejoin | fixed |
| [start-fills-two-gigabytes](bugs/start-fills-two-gigabytes.md) | about one start in a hundred took 4 GB of memory | fixed |
| [stray-word-is-a-shard](bugs/stray-word-is-a-shard.md) | a word that was meant for a flag became a shard | fixed |
| [stuck-repair-stops-healing](bugs/stuck-repair-stops-healing.md) | a repair that could not end kept a dead voter from being replaced | fixed |
| [swap-demotes-patroni](bugs/swap-demotes-patroni.md) | replacing all the servers demoted a healthy primary | fixed |
| [watch-crosses-clusters](bugs/watch-crosses-clusters.md) | a watch was given another cluster's events | fixed |
| [yaml-drops-a-negation](bugs/yaml-drops-a-negation.md) | a hook in a configuration file lost its `!` | fixed |
| [one-second-chance](bugs/one-second-chance.md) | a replica that was behind was chosen after two lost calls | fixed |
| [unnamed-waits](bugs/unnamed-waits.md) | rebooted servers waited for a server that they did not name | fixed |
| [leader-crosses-its-seat](bugs/leader-crosses-its-seat.md) | a new leader opened a census, and sound voters lost their seats | fixed |
| [old-gossip-takes-a-seat](bugs/old-gossip-takes-a-seat.md) | a leader gave a voter's seat back to a run that had ended | fixed |
| [pg-sound-primary-is-condemned](bugs/pg-sound-primary-is-condemned.md) | an index build passed for damage, and a standby that lagged was promoted | fixed |
| [pg-copy-of-a-standby](bugs/pg-copy-of-a-standby.md) | a standby's copy acknowledged as the original | fixed |
| [one-name-no-start](bugs/one-name-no-start.md) | a name with several addresses counted as one server | fixed |
| [close-hangs-with-the-disk](bugs/close-hangs-with-the-disk.md) | `Close` waited for ever for the disk with the state file | fixed |
| [database-passes-for-a-launcher](bugs/database-passes-for-a-launcher.md) | a database that starts its own `hold` could be left off the fuse | fixed |
| [pg-standby-shows-a-lost-row](bugs/pg-standby-shows-a-lost-row.md) | a PostgreSQL standby could show a row that was later lost | fixed |
| [router-sleeps-through-its-age](bugs/router-sleeps-through-its-age.md) | a router's table did not age while its machine was suspended | fixed |
| [shared-state-file-goes-back](bugs/shared-state-file-goes-back.md) | a state file that was shared could go back to an older list of servers | fixed |
| [launcher-passes-for-the-database](bugs/launcher-passes-for-the-database.md) | a shell that had started `hold` counted as a running database | fixed |
| [hold-refuses-documented-launchers](bugs/hold-refuses-documented-launchers.md) | with `pgrep -f`, nothing was promoted under many a launcher | fixed |
| [pg-gated-standby-blocks-the-url](bugs/pg-gated-standby-blocks-the-url.md) | a former PostgreSQL primary kept libpq from its successor | fixed |
| [pg-exempt-admin-stops-failover](bugs/pg-exempt-admin-stops-failover.md) | nothing was promoted once the role `postgres` was let past the gate | fixed |
| [router-stays-old-after-a-shared-suspend](bugs/router-stays-old-after-a-shared-suspend.md) | a router's table stayed old after it had slept together with a server of format 8 | fixed |
| [tilde-in-discovery](bugs/tilde-in-discovery.md) | `discovery: file:~/list` looked in a folder named `~` | fixed |
| [hold-kills-its-parent](bugs/hold-kills-its-parent.md) | the fuse killed the shell that had started `hold` | fixed |
| [hung-hook-stops-publishing](bugs/hung-hook-stops-publishing.md) | one hung `--on-change` stopped `cluster publish` for good | fixed |
| [watchdog-reads-a-bad-certificate](bugs/watchdog-reads-a-bad-certificate.md) | a watchdog could not release while the certificate was half replaced | fixed |
| [queued-position-passes-for-hung](bugs/queued-position-passes-for-hung.md) | a sound standby declined, and a laggard won | fixed |
| [python-hung-standby-blocks-for-ever](bugs/python-hung-standby-blocks-for-ever.md) | one hung Python standby left shards unled without end | fixed |
| [close-omits-last-positions](bugs/close-omits-last-positions.md) | an orderly restart gave shards to a laggard | fixed |
| [close-without-a-majority](bugs/close-without-a-majority.md) | `Close` of many leases was refused a second late | fixed |
| [queued-news-passes-for-current](bugs/queued-news-passes-for-current.md) | a router that reads slowly took an old map for a current one | fixed |
| [router-stays-with-a-slow-list](bugs/router-stays-with-a-slow-list.md) | a router stayed with a list however slowly it came | fixed |
| [routers-never-catch-up](bugs/routers-never-catch-up.md) | routers on a shared link asked for the same news for ever | fixed |
| [router-never-fills-on-a-link-that-stalls](bugs/router-never-fills-on-a-link-that-stalls.md) | each stall of a link began a list again | fixed |
| [watch-stays-at-a-sick-server](bugs/watch-stays-at-a-sick-server.md) | a watch stayed with a slow server that no longer led | fixed |
| [later-name-server-wins](bugs/later-name-server-wins.md) | a quick second name server overruled a slow first one | fixed |
| [hand-over-awaits-a-seat](bugs/hand-over-awaits-a-seat.md) | a reshape stalled if the successor needed a voter that had rebooted | fixed |
| [slow-look-up](bugs/slow-look-up.md) | name servers that were slow or down cut nodes off, and kept a cluster from electing a leader | fixed |
| [cannot-dial-ipv6](bugs/cannot-dial-ipv6.md) | voters that listened on IPv4 could not dial a newcomer on IPv6 | fixed |
| [hosts-file-goes-stale](bugs/hosts-file-goes-stale.md) | `publish --hosts-file` kept the servers' old IP addresses | fixed |
| [alerts-stay-silent](bugs/alerts-stay-silent.md) | some alerts did not fire in their own disasters | fixed |
| [refusal-becomes-internal](bugs/refusal-becomes-internal.md) | a request that was refused while it was decoded got `INTERNAL` | fixed |
| [btrfs-remount-unseen](bugs/btrfs-remount-unseen.md) | on Btrfs a witness vouched for a volume that had been mounted again | fixed |
| [refused-heartbeat-renews](bugs/refused-heartbeat-renews.md) | a heartbeat that a follower refuses may have renewed its leases | fixed |
| [drained-acquirer](bugs/drained-acquirer.md) | a holder that did not stand could not take back a shard that its drain left unled | fixed |
| [needless-hand-over](bugs/needless-hand-over.md) | when all disks turned slow alike, the leader handed over, and leases could lapse | fixed |
| [refused-transfer-happens](bugs/refused-transfer-happens.md) | a transfer that was refused took effect afterwards | fixed |
| [image-keeps-its-id](bugs/image-keeps-its-id.md) | an image of a running server, started on another machine, kept its id | fixed |
| [pg-old-copy](bugs/pg-old-copy.md) | a standby that was put back from a copy lost acknowledged rows | fixed |
| [rolling-restart-keeps-a-lease](bugs/rolling-restart-keeps-a-lease.md) | a quick run of leaders keeps a dead node's lease | fixed |
| [pg-cancelled-commit](bugs/pg-cancelled-commit.md) | a retry confirmed a commit whose wait for a standby was cancelled | fixed |
| [pg-frozen-postmaster](bugs/pg-frozen-postmaster.md) | the open sessions of a frozen primary read stale rows | fixed |
| [pg-former-primary](bugs/pg-former-primary.md) | a former primary answered beside its successor | fixed |
| [pg-unstamped-copy](bugs/pg-unstamped-copy.md) | a copy that had the last stamp passed for the data | fixed |
| [pg-damaged-wal](bugs/pg-damaged-wal.md) | a standby took a damaged record for the end of its WAL | fixed |
| [large-writes-never-reach-the-leader](bugs/large-writes-never-reach-the-leader.md) | a leader whose own link lost large packets stayed, if only small writes reached it | fixed |
| [loosened-tests](bugs/loosened-tests.md) | several fault tests were loosened after they had failed | fixed |
| [leader-reads-slowly](bugs/leader-reads-slowly.md) | a leader whose store was steadily too slow served no read, and stayed | fixed |
| [allowance-keeps-a-sick-leader](bugs/allowance-keeps-a-sick-leader.md) | the allowance for slow disks kept a leader whose own was much the slowest | fixed |
| [short-gap-hides-freezes](bugs/short-gap-hides-freezes.md) | servers that are frozen in turn may not elect on a crowded machine | partly fixed |
| [frozen-in-turn](bugs/frozen-in-turn.md) | real servers that were frozen for over a second, and never ran together, did not elect | partly fixed |
| [one-lease-costs-the-others](bugs/one-lease-costs-the-others.md) | revoking or releasing one lease held up its node's other renewals | fixed |
| [node-stays-with-a-bad-server](bugs/node-stays-with-a-bad-server.md) | a minority's fault cost a healthy holder its lease | fixed |
| [displaced-guard](bugs/displaced-guard.md) | a Guard whose directory had been replaced lowered another's token | fixed |
| [watch-outlives-a-restore](bugs/watch-outlives-a-restore.md) | a Router went on showing the holders of a cluster that had been restored | fixed |
| [impatient-conn-stays](bugs/impatient-conn-stays.md) | a Conn with short deadlines never left a dead connection | fixed |
| [late-refusal-of-a-read](bugs/late-refusal-of-a-read.md) | a Go client's call was refused only after more than 2 s | fixed |
| [no-hint](bugs/no-hint.md) | with no majority a node's calls failed late and with no hint, or never ended | fixed |
| [held-open-on-slow-disks](bugs/held-open-on-slow-disks.md) | on slow disks a call was neither answered nor refused within 2 s | fixed |
| [relay-through-a-bad-server](bugs/relay-through-a-bad-server.md) | nodes went on sending their reads and writes by way of a starved or lossy server | fixed |
| [overload-elects](bugs/overload-elects.md) | a leader that was merely busy was deposed | fixed |
| [pg-overridden-quorum](bugs/pg-overridden-quorum.md) | `alter system` let a primary commit alone for a second or two | fixed |
| [promoter-gone](bugs/promoter-gone.md) | a promotion outlived its promoter and its lease | fixed |
| [slow-list-deposes](bugs/slow-list-deposes.md) | one list that passes over many deleted keys holds up other reads, and deposes the leader | fixed |
| [two-majorities](bugs/two-majorities.md) | two of five elected a leader by a configuration that had ended | fixed |
| [old-disk-votes](bugs/old-disk-votes.md) | by default one rolled-back disk lost writes while the other holder was away | fixed |
| [witness-vouches-for-the-id](bugs/witness-vouches-for-the-id.md) | a disk voted at once, though a snapshot of it had run on another machine | fixed |
| [lost-voter-notes-nothing](bugs/lost-voter-notes-nothing.md) | undoing a migration of two servers lost confirmed writes | fixed |
| [census-elects-nobody](bugs/census-elects-nobody.md) | in four ways a census left a sound majority waiting | fixed |
| [quick-migration-is-undone](bugs/quick-migration-is-undone.md) | three servers that had moved in turn, and all moved back, served from their old disks | fixed |
| [ready-while-behind](bugs/ready-while-behind.md) | `/readyz` said yes a minute behind | fixed |
| [original-returns](bugs/original-returns.md) | a server that was only frozen voted at once, though a snapshot of its disk had stood in for it | fixed |
| [down-during-a-reshape](bugs/down-during-a-reshape.md) | a voter that was stopped during a reshape came back as if it had rebooted | fixed |
| [handover-replaces-a-later-run](bugs/handover-replaces-a-later-run.md) | a reshape put an earlier run back over the note of a snapshot | fixed |
| [spare-with-a-used-id](bugs/spare-with-a-used-id.md) | a reshape admitted a spare that had the id of a removed voter | fixed |
| [census-of-four](bugs/census-of-four.md) | three of four voters did not wait for the fourth, and lost a write to two old disks of five | fixed |
| [pg-unread-log](bugs/pg-unread-log.md) | the PostgreSQL example stopped failing over when nobody read its log | fixed |
| [shrink-onto-sick-voters](bugs/shrink-onto-sick-voters.md) | a change passed the point of no return though its new majority could store nothing | fixed |
| [strict-trusts-an-old-configuration](bugs/strict-trusts-an-old-configuration.md) | a disk from before a reshape took the word of too few | fixed |
| [two-old-disks](bugs/two-old-disks.md) | two old disks of five vouched for each other | fixed |
| [strict-never-serves](bugs/strict-never-serves.md) | once an old disk was caught, the two sound servers never elected | fixed |
| [overwritten-entries-return](bugs/overwritten-entries-return.md) | one flipped bit brought replaced entries back, unnoticed | fixed |
| [overlapping-backups](bugs/overlapping-backups.md) | `backup` exited 0, having replaced the last good file with a truncated one | fixed |
| [vouch-for-a-broken-copy](bugs/vouch-for-a-broken-copy.md) | `vouch` said to delete the original of a copy that could not start | fixed |
| [recover-skips-the-log](bugs/recover-skips-the-log.md) | `recover` dropped intact writes for damage to a part of the log that it did not need | fixed |
| [early-vote](bugs/early-vote.md) | a newcomer with a slow disk got its vote while it was seconds behind | fixed |
| [late-registration](bugs/late-registration.md) | a registration that came late superseded the live process | fixed |
| [release-succeeds-falsely](bugs/release-succeeds-falsely.md) | a second Release returned nil though nothing had reached the cluster | fixed |
| [stand-half-done](bugs/stand-half-done.md) | a Stand that was refused had entered 4,096 candidacies | fixed |
| [replica-behind-wins](bugs/replica-behind-wins.md) | a move that never happened, or a late bid, gave a shard to the replica that was behind | fixed |
| [repair-takes-anothers-server](bugs/repair-takes-anothers-server.md) | a repair swapped in a spare that kept another cluster's data | fixed |
| [repair-removes-a-healthy-voter](bugs/repair-removes-a-healthy-voter.md) | a spare that was given a voter's old address took its place | fixed |
| [healing-loses-its-dead-voter](bugs/healing-loses-its-dead-voter.md) | a stand-in with the dead voter's address crashed the leader | fixed |
| [watch-spins-at-a-spare](bugs/watch-spins-at-a-spare.md) | a watch of etcd's API at a spare took a core for good | fixed |
| [hung-disk-is-green](bugs/hung-disk-is-green.md) | a voter whose disk had hung was "0s behind" for as long as the fleet only renewed | fixed |
| [status-misleads](bugs/status-misleads.md) | a voter that took no part was "0s behind", and any read could raise the alarm for lost writes | fixed |
| [pg-renamed-data](bugs/pg-renamed-data.md) | a server whose data had been renamed was invisible | fixed |
| [pg-confirms-an-unsafe-row](bugs/pg-confirms-an-unsafe-row.md) | a new primary showed rows that only it had | fixed |
| [promotion-outlives-its-lease](bugs/promotion-outlives-its-lease.md) | a promotion that could not be killed took effect beside the next primary | fixed |
| [pg-sealing-needs-sql](bugs/pg-sealing-needs-sql.md) | a standby that could not be asked left no primary, or never followed | fixed |
| [pg-primary-cannot-commit](bugs/pg-primary-cannot-commit.md) | a primary that could not commit kept its lease | fixed |
| [pg-drained-standby](bugs/pg-drained-standby.md) | a drained standby that was ahead blocked the failover | fixed |
| [pg-archive-mode](bugs/pg-archive-mode.md) | with an archive, a standby that missed two failovers was stranded | fixed |
| [pg-half-rewound](bugs/pg-half-rewound.md) | losing the primary during a rewind left no primary | fixed |
| [pg-lower-setting](bugs/pg-lower-setting.md) | after max_connections was lowered, no node could start | fixed |
| [pg-rediscovery](bugs/pg-rediscovery.md) | a node that was off while every server was replaced never returned | fixed |
| [pg-url-hangs](bugs/pg-url-hangs.md) | with the README's URL an application hung for minutes | fixed |
| [pause-in-promotion](bugs/pause-in-promotion.md) | a second's pause of Tenure left PostgreSQL without a primary for a minute | fixed |
| [hold-paused-briefly](bugs/hold-paused-briefly.md) | a pause of 120 ms made `hold` demote a healthy primary | fixed |
| [stranger-chain](bugs/stranger-chain.md) | with no certificate at all, 55 handshakes a second made every lease lapse | fixed |
| [idle-connections](bugs/idle-connections.md) | a stranger's 3,100 idle connections silenced the HTTP port | fixed |
| [costly-command](bugs/costly-command.md) | small committed calls took every server seconds to apply, and again at each restart | fixed |
| [costly-heartbeat](bugs/costly-heartbeat.md) | heartbeats with a complete range stopped each leader in turn | fixed |
| [decoded-before-checked](bugs/decoded-before-checked.md) | a reader made every lease expire, with calls that it may not make | fixed |
| [unbounded-memory](bugs/unbounded-memory.md) | headers, refusals and sessions that do not read took a server's memory | fixed |
| [no-share-for-each-caller](bugs/no-share-for-each-caller.md) | one certificate's valid calls cost the others their leases and writes | fixed |
| [newcomer-with-a-blocked-port](bugs/newcomer-with-a-blocked-port.md) | a newcomer that the servers could not link with was accepted, and stayed a learner | partly fixed |
| [old-restore-takes-a-new-backup](bugs/old-restore-takes-a-new-backup.md) | the `restore` of `6f57596e` accepted a later backup, and dropped its bans | fixed |
| [full-disks](bugs/full-disks.md) | one node's puts filled every disk, and no server could start again | narrowed |
| [plain-text-everywhere](bugs/plain-text-everywhere.md) | an empty `--listen` served plain text on every interface | fixed |
| [dead-nodes-use-the-limits](bugs/dead-nodes-use-the-limits.md) | dead candidates, one node's candidacies or dead names shut others out for good | narrowed |
| [unlogged-operator](bugs/unlogged-operator.md) | a drain, a move or a revocation that came in a session was not logged | fixed |
| [terminal-escapes](bugs/terminal-escapes.md) | a node's address and zone reached the operator's terminal raw | fixed |
| [stolen-certificate](bugs/stolen-certificate.md) | the runbook's way to keep a node from all shards did not | fixed |
| [sick-servers-take-turns](bugs/sick-servers-take-turns.md) | two sick servers of five handed the lead to each other | fixed |
| [swap-meets-old-rot](bugs/swap-meets-old-rot.md) | replacing a dead server ended a serving cluster, if another had an old flipped bit | fixed |
| [snapshot-never-arrives](bugs/snapshot-never-arrives.md) | on slow disks, after one read error, or from a sick follower | fixed |
| [too-many-open-files](bugs/too-many-open-files.md) | an aged state needed more open files than the page allows | fixed |
| [damaged-server-never-starts](bugs/damaged-server-never-starts.md) | a panic, or a refusal, at every start | fixed |
| [own-old-disk-retires](bugs/own-old-disk-retires.md) | a server that got its earlier disk back retired, and was never repaired | fixed |
| [unread-log](bugs/unread-log.md) | a server died when its log's reader did, and one whose reader hung read no new certificate | fixed |
| [renewed-certificate](bugs/renewed-certificate.md) | connections outlived the certificate that they were made with | fixed |
| [conn-loses-the-cluster](bugs/conn-loses-the-cluster.md) | a Conn stayed with a removed server, or stopped following once its leader had died | fixed |
| [close-inside-onlease](bugs/close-inside-onlease.md) | Close waited for the OnLease that had called it, and the shard was unled for ever | fixed |
| [drain-leaves-a-shard-unled](bugs/drain-leaves-a-shard-unled.md) | a drained holder yielded to a node that would not take the shard | fixed |
| [python-client](bugs/python-client.md) | the page's client lost the cluster in a full swap, and leases to one frozen server | fixed |
| [state-file-not-retried](bugs/state-file-not-retried.md) | a list of servers that could not be saved was never saved again | fixed |
| [renewal-drops-the-hosts](bugs/renewal-drops-the-hosts.md) | the runbook's renewal of a certificate locked every JSON caller out | fixed |
| [unusable-certificate-is-reloaded](bugs/unusable-certificate-is-reloaded.md) | a bad renewal failed every new connection | fixed |
| [pg-outsider](bugs/pg-outsider.md) | any node of the fleet could replace the database | fixed |
| [silence-counts-as-late](bugs/silence-counts-as-late.md) | a node that had recovered from two short outages was revoked | fixed |
| [conn-waits-for-a-silent-leader](bugs/conn-waits-for-a-silent-leader.md) | a Conn waited 2.5 s for a leader whose machine was lost | fixed |
| [flaky-tests](bugs/flaky-tests.md) | five tests failed by chance under the race detector | fixed |
| [false-statements](bugs/false-statements.md) | the documents said things that were not true of the code | fixed |
| [dev-lines-fail](bugs/dev-lines-fail.md) | two lines that `tenure dev` prints failed when they were pasted together | fixed |
| [authority-expires-unseen](bugs/authority-expires-unseen.md) | the metric of a certificate's expiry ignored its authority's | fixed |
| [backup-misses-the-leader](bugs/backup-misses-the-leader.md) | `backup` failed with `NOT_LEADER` in a healthy cluster | fixed |
| [final-stop-skipped](bugs/final-stop-skipped.md) | a quick restart of hold cut out the stop that was to be final | fixed |
| [frozen-before-the-promotion](bugs/frozen-before-the-promotion.md) | a hold that froze just before its promote hook kept the shard unled for good | fixed |
| [late-move](bugs/late-move.md) | a copy of a move or a drain that came late undid a later one | fixed |
| [longer-limit-revives](bugs/longer-limit-revives.md) | each doubling of the limit on silence brought a dead server back to life | fixed |
| [old-log-new-rules](bugs/old-log-new-rules.md) | a log from before an upgrade was replayed to other tokens, and lost acknowledged writes | fixed |
| [overdraft-stops-failovers](bugs/overdraft-stops-failovers.md) | disks that were 64 MiB into their reserve stopped every failover under hold | fixed |
| [pg-copy-of-a-rewind](bugs/pg-copy-of-a-rewind.md) | a copy from the middle of a rewind never followed | fixed |
| [pg-founding-copy](bugs/pg-founding-copy.md) | a copy from before the first primary could found the database again | fixed |
| [pg-single-user-standby](bugs/pg-single-user-standby.md) | a standby that had been written to by hand could be promoted | fixed |
| [pids-that-protect-nothing](bugs/pids-that-protect-nothing.md) | --pids accepted ids that the kernel would never kill | fixed |
| [rebound-name](bugs/rebound-name.md) | a web page could call a server in plain text on loopback | fixed |
| [recover-picks-a-dead-branch](bugs/recover-picks-a-dead-branch.md) | "the highest term" could choose a file that lacks writes which another survivor knew to be committed | fixed |
| [stale-invitation](bugs/stale-invitation.md) | a polling node was handed invitations that had since passed to others | fixed |
| [untaken-grant](bugs/untaken-grant.md) | a shard was unled for a ttl after a squeeze, under a token that its node knew | fixed |
| [used-ratio-is-empty](bugs/used-ratio-is-empty.md) | `tenure_lease_used_ratio` never counted anything | fixed |
| [census-overlooks-a-killed-leader](bugs/census-overlooks-a-killed-leader.md) | one old disk of three could lose a committed entry, if the leader was killed during the census | fixed |
| [costly-condition](bugs/costly-condition.md) | small conditional writes to a large value stopped every server's store | fixed |
| [if-config-across-a-restore](bugs/if-config-across-a-restore.md) | a number from before a restore matched another configuration after it | fixed |
| [many-watches](bugs/many-watches.md) | one caller's watches, which were sent nothing, deposed the leader | fixed |
| [pg-orphaned-streamer](bugs/pg-orphaned-streamer.md) | what was left of a killed clone wrote into the next one | fixed |
| [relief-drops-the-doubt](bugs/relief-drops-the-doubt.md) | a restarted hold relieved the watchdog and left, and a promotion was never undone | fixed |
| [all-disks-turn-slow](bugs/all-disks-turn-slow.md) | an election took 17 syncs if every disk turned slow as it began | fixed |
| [late-transfer-outdates-a-newer](bugs/late-transfer-outdates-a-newer.md) | a copy of a transfer to the sitting leader had a newer transfer refused | fixed |
| [transfer-outlives-a-newer](bugs/transfer-outlives-a-newer.md) | a transfer to a paused voter undid a newer one to the sitting leader | fixed |
| [acceptance-misreports](bugs/acceptance-misreports.md) | `accept-loss` passed for complete when it was not | fixed |
| [late-reshape-or-transfer](bugs/late-reshape-or-transfer.md) | a delayed reshape or transfer undid a later call that had found nothing to do | fixed |
| [reshape-takes-effect-twice](bugs/reshape-takes-effect-twice.md) | one command whose answer was lost began two changes | fixed |
| [switch-off-a-voter](bugs/switch-off-a-voter.md) | a reshape could call a server that stayed "safe to switch off" | fixed |
| [edit-undoes-a-change](bugs/edit-undoes-a-change.md) | `replace`, typed in the last phase of an `add`, removed the servers just added | fixed |
| [rot-meets-a-rewrite](bugs/rot-meets-a-rewrite.md) | one flipped bit in a stored value made a server panic at every start | fixed |
| [stale-page-of-the-log](bugs/stale-page-of-the-log.md) | after one slow read of its log, a leader sent entries that had been replaced, and a follower applied them | fixed |
| [trim-meets-a-replaced-tail](bugs/trim-meets-a-replaced-tail.md) | a deposed leader took its sound log for corrupt, and gave up its id | fixed |
| [drain-succeeds-too-early](bugs/drain-succeeds-too-early.md) | `tenure node drain` said "holds no shard" a second before the shard came back | fixed |
| [failing-demote-bids](bugs/failing-demote-bids.md) | a node whose demote hook always failed took the lease | fixed |
| [pg-demotion-confirms](bugs/pg-demotion-confirms.md) | the end of a reign showed commits that no standby had | fixed |
| [pg-failed-clone](bugs/pg-failed-clone.md) | a clone that could not be stamped made the node forget what it had acknowledged | fixed |
| [pg-memory-taken](bugs/pg-memory-taken.md) | a node whose server's memory had been taken vouched for WAL that it had lost | fixed |
| [held-open-beside-a-frozen-voter](bugs/held-open-beside-a-frozen-voter.md) | a server that ran kept calls open for another's pauses | fixed |
| [own-pause-taken-for-slowness](bugs/own-pause-taken-for-slowness.md) | a node that had been paused waited for a dead server for up to 10 s | fixed |
| [ttl-too-short](bugs/ttl-too-short.md) | a ttl of 500 ms was accepted, and could not be kept | fixed |
| [storms-shut-out-writes](bugs/storms-shut-out-writes.md) | in a storm of grants, reads and writes waited for over 2 s | fixed |
| [old-disk-among-strangers](bugs/old-disk-among-strangers.md) | a server whose old disk knew none of the present ids was never repaired | fixed |
| [do-changes-its-request](bugs/do-changes-its-request.md) | `Node.Do` wrote into its caller's request, and kept it | fixed |
| [python-half-a-refusal](bugs/python-half-a-refusal.md) | a refusal that was cut off ended the Python node | fixed |
| [renewal-jumps-the-canvass](bugs/renewal-jumps-the-canvass.md) | a holder's acquire won a new lease past the candidates and a move | fixed |
| [bad-sector-meets-a-compaction](bugs/bad-sector-meets-a-compaction.md) | one sector that could not be read stopped a server at every start | fixed |
| [doubt-without-a-watchdog](bugs/doubt-without-a-watchdog.md) | nothing undid a late promotion if `hold` was killed after its lease had lapsed | fixed |
| [late-body-is-invalid](bugs/late-body-is-invalid.md) | a JSON call whose body came late was refused for good | fixed |
| [pg-apply-delay](bugs/pg-apply-delay.md) | with `recovery_min_apply_delay`, no standby could seal | fixed |
| [pg-wal-link](bugs/pg-wal-link.md) | with `pg_wal` on another disk, a rewind that was cut short stranded the node | fixed |
| [pg-outgrown-standby](bugs/pg-outgrown-standby.md) | a standby paused for good when its primary had a higher `max_connections` | fixed |
| [final-stop-waits](bugs/final-stop-waits.md) | under `--stop-is-final`, a process that the promote hook had left delayed a failover by a minute | fixed |
| [first-node-back-wins](bugs/first-node-back-wins.md) | after the fleet was cut off, shards went to whichever replica came back first | fixed |
| [far-behind-is-promoted](bugs/far-behind-is-promoted.md) | a hiccup of the primary promoted a replica that was far behind | fixed |
| [failing-nodes-take-turns](bugs/failing-nodes-take-turns.md) | two broken replicas passed a shard back and forth | fixed |
| [crashing-nodes-take-turns](bugs/crashing-nodes-take-turns.md) | nodes that died of each promotion passed a shard back and forth | fixed |
| [mended-replica-comes-last](bugs/mended-replica-comes-last.md) | a replica that had recovered lost to one far behind | fixed |
| [one-decline-loses-writes](bugs/one-decline-loses-writes.md) | one failed position hook promoted a replica that was far behind | fixed |
| [hung-promotion-is-retried](bugs/hung-promotion-is-retried.md) | a promotion that hung was tried five times, or for ever | fixed |
| [max-lag-goes-stale](bugs/max-lag-goes-stale.md) | `--max-lag` bounded nothing while the primary's position hook failed | fixed |
| [pids-names-a-bystander](bugs/pids-names-a-bystander.md) | `--pids` took whatever had started `hold` for the database | fixed |
| [granted-again-at-once](bugs/granted-again-at-once.md) | a failed promotion was granted again with no pause | fixed |
| [rest-after-a-move](bugs/rest-after-a-move.md) | for a second after a move `hold` declined, so a replica that was behind could win | fixed |
| [watchdog-ends-its-siblings](bugs/watchdog-ends-its-siblings.md) | when a `hold` of several shards was killed, the lease of one that was being promoted ran out, which could make two primaries | fixed |
| [leftovers-outlive-the-fuse](bugs/leftovers-outlive-the-fuse.md) | with `hold` and its watchdog gone, what a promote hook had left made a second primary in spite of `--pids` | fixed |
| [pause-uses-up-promote-time](bugs/pause-uses-up-promote-time.md) | after a pause of the promoter or its hook, the lease was released while the promotion could take effect | fixed |
| [pg-standby-counts-twice](bugs/pg-standby-counts-twice.md) | a standby that reconnected confirmed a commit by itself | fixed |
| [pg-stand-in-deadlock](bugs/pg-stand-in-deadlock.md) | with a standby down, `VACUUM FULL` of the catalogs ended in a failover | fixed |
| [pg-one-link](bugs/pg-one-link.md) | one broken link stopped every commit, and nothing failed over | fixed |
| [pg-hung-archive](bugs/pg-hung-archive.md) | with a hung archive, an old primary never rejoined | fixed |
| [stop-hook-ends-demotions](bugs/stop-hook-ends-demotions.md) | once its stop hook failed, a `hold` without the lease never demoted again | fixed |
| [guard-needs-its-first-directory](bugs/guard-needs-its-first-directory.md) | a `Guard` refused new tokens once the process's old working directory was removed | fixed |
| [promoted-on-the-way-out](bugs/promoted-on-the-way-out.md) | `hold` began a promotion after it had been asked to go | fixed |
| [promotion-outlives-the-fuse](bugs/promotion-outlives-the-fuse.md) | with `hold` and its watchdog frozen, a promote hook went on and made a second primary | fixed |
| [accept-takes-effect-twice](bugs/accept-takes-effect-twice.md) | a repeated accept won a shard that its first copy had not | fixed |
| [move-succeeds-too-early](bugs/move-succeeds-too-early.md) | `tenure lease move` took the lease of a dead process for success | fixed |
| [old-nodes-cannot-bid](bugs/old-nodes-cannot-bid.md) | after the servers' upgrade, Go nodes with no `Position` were never given a shard | fixed |
| [replace-only-removes](bugs/replace-only-removes.md) | replacing a server with one that was a voter already removed a voter | fixed |
| [refused-bid-counts](bugs/refused-bid-counts.md) | a bid that was refused could win its node the shard | fixed |
| [settled-without-an-id](bugs/settled-without-an-id.md) | `settled_below` was ignored in a write with no request id | fixed |
| [drain-gets-old-counts](bugs/drain-gets-old-counts.md) | on slow disks `tenure node drain` could be given an earlier drain's counts | fixed |
| [close-leaves-a-stray](bugs/close-leaves-a-stray.md) | `Close` succeeded just after an `Acquire` was given up, and the node held the shard for a ttl | fixed |
| [one-session-and-two-frozen](bugs/one-session-and-two-frozen.md) | a frozen minority cost a node that had just joined its lease | fixed |
| [foreign-snapshot](bugs/foreign-snapshot.md) | nothing kept a server from installing another cluster's state | fixed |
| [bad-sector-in-the-log](bugs/bad-sector-in-the-log.md) | one sector of the log that could not be read stopped a server at every start | fixed |
| [recover-stops-at-a-bad-sector](bugs/recover-stops-at-a-bad-sector.md) | `recover` dropped intact writes that came after a sector which it did not need | fixed |
| [move-outlives-an-upgrade](bugs/move-outlives-an-upgrade.md) | a move whose holder had died under format 5 still gave the shard to a replica that was behind | fixed |
| [edit-blames-a-removed-server](bugs/edit-blames-a-removed-server.md) | an edit that raced a change was refused for naming a server that it had not named | fixed |
| [aside-hides-a-reshape](bugs/aside-hides-a-reshape.md) | a removed server passed for one that had lost its data, and one old disk then made a second holder | fixed |
| [rotted-seed](bugs/rotted-seed.md) | one flipped bit in one restored directory kept a cluster from being founded | fixed |
| [respite-outlives-an-undo](bugs/respite-outlives-an-undo.md) | a new drain did not offer a shard that had come back from the last | fixed |
| [interim-keeps-by-an-old-sum](bugs/interim-keeps-by-an-old-sum.md) | a new leader could say `kept` though the sum of tokens differed | fixed |
| [refused-acquire-spends-its-id](bugs/refused-acquire-spends-its-id.md) | an acquire that was refused for its ttl had an effect | fixed |
| [vouch-for-an-earlier-copy](bugs/vouch-for-an-earlier-copy.md) | the documented move, typed a second time, vouched for the first copy and deleted the original | fixed |
| [vouched-servers-wait](bugs/vouched-servers-wait.md) | the status promised that a bare majority of vouched servers carries on | fixed |
| [old-server-captures-a-node](bugs/old-server-captures-a-node.md) | after a restore, a client with no id stays with an old server that answers first | partly fixed |
| [pg-failover-in-an-upgrade](bugs/pg-failover-in-an-upgrade.md) | a PostgreSQL standby of an earlier version does not follow one that was upgraded and then promoted | ended with the example |
| [pg-backup-excuses](bugs/pg-backup-excuses.md) | while a backup ran, a PostgreSQL primary that could not commit never gave way | fixed |
| [pg-stuck-replay](bugs/pg-stuck-replay.md) | a PostgreSQL standby whose replay was stuck won the lease, and kept it for a minute | fixed |
| [pg-reboot-beside-an-empty-node](bugs/pg-reboot-beside-an-empty-node.md) | after a reboot, no PostgreSQL node is promoted while another is empty | ended with the example |
| [pg-replaced-while-running](bugs/pg-replaced-while-running.md) | the upgrade's steps let `tenure-postgres` be replaced while it ran, and the next failover left no primary | fixed |
| [vouch-for-a-link](bugs/vouch-for-a-link.md) | `vouch` said to delete the original, of which only a symbolic link had been copied | fixed |
| [kubectl-deletes-backups](bugs/kubectl-deletes-backups.md) | `kubectl delete -k` deleted the claim that had the backups | fixed |
| [expired-server-stays-leader](bugs/expired-server-stays-leader.md) | a server whose certificate had expired went on leading, and no new caller was served | fixed |
| [foreign-certificate-is-taken](bugs/foreign-certificate-is-taken.md) | a server took up another authority's certificate, and nobody could reach it | fixed |
| [changed-flag-is-ignored](bugs/changed-flag-is-ignored.md) | a member restarted with another port, and callers were still sent to the old one | fixed |
| [full-disks-are-healthy](bugs/full-disks-are-healthy.md) | every put was refused, and neither the status nor any alert said so | fixed |
| [team-is-told-healthy](bugs/team-is-told-healthy.md) | `tenure health` took the counts that a team may not see for zero | fixed |
| [handover-pages-no-leader](bugs/handover-pages-no-leader.md) | an orderly change of leader set off `TenureNoLeader` | fixed |
| [two-servers-one-name](bugs/two-servers-one-name.md) | messages confused a newcomer with the server whose name it had | fixed |
| [livez-is-closed-in-a-mend](bugs/livez-is-closed-in-a-mend.md) | `/livez` did not answer while a server fetched a state in place of a damaged one | fixed |
| [tilde-in-the-configuration](bugs/tilde-in-the-configuration.md) | `data-dir: ~/tenure` made a folder named `~` | fixed |
| [bad-variable-beats-a-flag](bugs/bad-variable-beats-a-flag.md) | a bad `TENURE_*` variable was refused though a flag overrode it | fixed |
| [data-limit-stops-a-start](bugs/data-limit-stops-a-start.md) | a server did not start under a limit on its data segment | fixed |
| [crashed-shard-is-healthy](bugs/crashed-shard-is-healthy.md) | a shard whose nodes had all crashed was not counted as unled | fixed |
| [disk-fails-without-a-word](bugs/disk-fails-without-a-word.md) | some failed syncs ended the server in a panic that did not say why | fixed |
| [one-server-ends-a-watch](bugs/one-server-ends-a-watch.md) | a restarted follower, or another program at a seed's address, ended a watch for good | fixed |
| [router-keeps-lost-history](bugs/router-keeps-lost-history.md) | a router kept routes from lost history after the loss was accepted | fixed |
| [list-starves](bugs/list-starves.md) | a list never had its turn beside a crowd of routers that filled | fixed |
| [router-waits-for-a-needless-list](bugs/router-waits-for-a-needless-list.md) | a router waited for a new list, though a server had its changes | fixed |
| [retired-server-serves-the-banned](bugs/retired-server-serves-the-banned.md) | a banned certificate wrote through a retired server that had just started | fixed |
| [waking-server-delays-expiry](bugs/waking-server-delays-expiry.md) | a follower that woke from a pause kept every lease of etcd's API from ending | fixed |
| [backups-delete-each-other](bugs/backups-delete-each-other.md) | two runs of `backup --keep 1` at once left no backup | fixed |
| [bubbles-crash-the-race-detector](bugs/bubbles-crash-the-race-detector.md) | the client's tests died now and then under `-race` | fixed |
| [repair-hides-an-aside](bugs/repair-hides-an-aside.md) | a power cut during a repair left the cluster waiting for the voter that was being replaced | fixed |
| [stale-reading-promotes-a-laggard](bugs/stale-reading-promotes-a-laggard.md) | a rebuilt standby can pass for one whose writes were given up | fixed |
| [drained-standby-stays-doubted](bugs/drained-standby-stays-doubted.md) | a sound standby that was drained and away at a failover loses to a laggard | fixed |
| [restart-in-a-promotion](bugs/restart-in-a-promotion.md) | a winner that loses its tail while it is being promoted leads without it | fixed |
| [crashed-standby-understates](bugs/crashed-standby-understates.md) | a Redis or MariaDB standby that has crashed offers less than it has | fixed |
| [redis-counts-a-stranger](bugs/redis-counts-a-stranger.md) | `WAIT` counts a replica that is no member of the quorum | fixed |
| [redis-image-of-the-last-mark](bugs/redis-image-of-the-last-mark.md) | a Redis primary on an image of its last half second offers more than it has | open |
| [stopped-database-loses-its-tail](bugs/stopped-database-loses-its-tail.md) | a planned handover loses the last writes of a database that gives no position once it is demoted | fixed |
| [election-forgets-failed-tokens](bugs/election-forgets-failed-tokens.md) | after an election, a failed promotion's token passes for a reign | open |
| [doubt-stops-a-failover](bugs/doubt-stops-a-failover.md) | a shard waits for an operator though its furthest replica is sound | fixed with epochs |
| [late-is-called-revoked](bugs/late-is-called-revoked.md) | a restarted server blamed an operator for a lease that was revoked for lateness | fixed |
| [census-asks-an-ended-run](bugs/census-asks-an-ended-run.md) | a census asked a run that had ended, and a whole majority then waited for a dead server | fixed |
| [upgraded-drain-deposes-a-primary](bugs/upgraded-drain-deposes-a-primary.md) | after an upgrade, a drain demoted a primary whose only standby was down | fixed |
| [upgrade-drops-the-floor](bugs/upgrade-drops-the-floor.md) | a floor from before an upgrade was lost at the next election | fixed |
| [restore-drops-the-floor](bugs/restore-drops-the-floor.md) | a laggard won after an orderly stop and a recovery | fixed |
| [healed-reshape-waits](bugs/healed-reshape-waits.md) | after power cuts in a reshape, a census waited for ever for an entry that only a newcomer had | fixed |
| [election-prolongs-dead-sessions](bugs/election-prolongs-dead-sessions.md) | a node kept dead connections to every voter for ten seconds | fixed |
| [failed-promotions-leave-a-doubt](bugs/failed-promotions-leave-a-doubt.md) | the only replica with every commit was kept out, though nobody had led since | fixed with epochs |
| [failed-promotion-vouches-for-a-fork](bugs/failed-promotion-vouches-for-a-fork.md) | any node's failed promotion let a former primary beat its successor | fixed |
| [few-pauses-excuse-a-hung-disk](bugs/few-pauses-excuse-a-hung-disk.md) | a leader that had been paused a few times stayed for seconds with a hung disk | fixed |
| [pg-slow-gate-fills-up](bugs/pg-slow-gate-fills-up.md) | under many connections a former primary still keeps libpq from its successor | ended with the example |
| [will-keeps-a-dead-forwarded-port](bugs/will-keeps-a-dead-forwarded-port.md) | a coroner knew only one of its node's forwarded ports | fixed |
| [hold-refuses-roots-tmux](bugs/hold-refuses-roots-tmux.md) | another user's tmux or flock was taken for the database | fixed |
| [log-reader-is-the-database](bugs/log-reader-is-the-database.md) | a shell loop in the pipeline of `hold`'s output was left off the fuse | fixed |
| [decline-replaces-the-last-position](bugs/decline-replaces-the-last-position.md) | a Go node could release a shard without telling its last position | fixed |
| [silence-prolongs-the-wait-for-a-log](bugs/silence-prolongs-the-wait-for-a-log.md) | a dead server's longer log was awaited for 3.2 s | fixed |

## Other checks

- [An hour under faults](runs/an-hour-under-faults.md)
- [Reports that have not been traced](proof/untraced-reports.md)
- [The tutorial's move failed](bugs/tutorial-move-fails.md)
