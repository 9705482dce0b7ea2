# The journal

Each entry records one design decision or one [bug](#bugs): the problem, the options with their measurements, the choice, and the wrong guesses.
Entries describe the code as it was when they were written. [The architecture](../docs/design/architecture.md) describes it today, and [the glossary](../docs/design/glossary.md) explains the entries' terms.

Where a rejected design was built, the last column names a commit that has it.

## The key decisions

| entry | decision | rejected |
|---|---|---|
| [raft-library](raft-library.md) | Use etcd's Raft library, with our own timers and storage |  |
| [joint-consensus](joint-consensus.md) | Make every membership change by joint consensus |  |
| [leases](leases.md) | Log who holds a lease, and let the leader keep its time |  |
| [renewals](renewals.md) | Keep renewals out of the log | logged renewals, `f7d84e9` |
| [heartbeats](heartbeats.md) | Renew all of a node's leases with one heartbeat | tokens in each heartbeat, `ad15999` |
| [interim](interim.md) | Let a new leader renew before its first commit | a small window and memtable, `1bc2f20` |
| [last-seen](last-seen.md) | Continue a dead node's countdown across an election |  |
| [runs-in-the-log](runs-in-the-log.md) | Readmit a rebooted server through the log, in case its disk was rolled back | notes in gossip, `6f57596e` |
| [slow-servers](slow-servers.md) | Replace a leader that makes no progress, whatever the cause | timed elections, `ad15999`; a list of causes, `254aa6c` |
| [routing](routing.md) | Send nodes' calls through followers | renewing at the leader, "Route a node's calls by one rule for delay, and try renewing straight at the leader" |
| [credit](credit.md) | Control overload by telling nodes how much to send | refusal by delay, `1b102f3` |
| [lost-zone](lost-zone.md) | Fail over a whole zone in batches |  |
| [fleet-restart](fleet-restart.md) | Keep granting through slow syncs when a whole fleet restarts |  |
| [routers](routers.md) | Serve the map of holders from any server | a list and a feed for each watcher, `6f57596e` |
| [simulation](simulation.md) | Test the real logic in a deterministic simulator |  |

## Consensus and membership

| entry | decision | rejected |
|---|---|---|
| [elections](elections.md) | Have voters campaign in turn, after 100 ms. Partly replaced by slow-servers | fixed timeout, `f5e6baf` |
| [accusations](accusations.md) | When to skip a failed leader, and when to double the timeouts |  |
| [links](links.md) | Tell a cut link from a slow one with keepalives |  |
| [restarts](restarts.md) | Give a server a new id if its disk has lost anything |  |
| [stamps](stamps.md) | Let nodes detect a cluster that was rolled back | a revision alone, `6f57596e` |
| [versions](versions.md) | Run adjacent versions together until an operator upgrades | a check of every entry, `4ef5ed0` |
| [healing](healing.md) | Replace a dead voter with a designated spare |  |

## Leases and failover

| entry | decision | rejected |
|---|---|---|
| [failover](failover.md) | Keep the default ttl at 10 s |  |
| [placement](placement.md) | Ask for replication positions when a shard becomes vacant |  |
| [choosing](choosing.md) | Wait for returning candidates, retry the best one, and bound its lag |  |
| [mass-grants](mass-grants.md) | Grant many shards in one call |  |
| [pacing](pacing.md) | Offer shards only as fast as grants complete | unpaced granting, `ad15999` |
| [quicker-grants](quicker-grants.md) | Cut the cache misses and repeated offers in a mass failover |  |
| [kept-candidacies](kept-candidacies.md) | Let a restarted node confirm its candidacies with a digest |  |
| [handovers](handovers.md) | Pace drains, and batch their releases | unpaced yields, `6f57596e` |
| [rebalancing](rebalancing.md) | Even out the load by chains of moves | two levellings, `4ef5ed0` |
| [revoke](revoke.md) | Revoke the lease of a holder that cannot use it or will not release it | one good answer ends lateness, `1f8c28a` |
| [proof-of-death](proof-of-death.md) | End a crashed process's leases at once |  |
| [pauses](pauses.md) | Pause failovers for a prefix |  |
| [retiring](retiring.md) | Remember retired shards | a scan in each update; see the entry |
| [failover-history](failover-history.md) | Keep a history of failovers on every server |  |

## Clients and integrations

| entry | decision | rejected |
|---|---|---|
| [client-leases](client-leases.md) | What the Go client tells a node about its lease |  |
| [safe-defaults](safe-defaults.md) | Require a margin, and make release on a crash optional |  |
| [other-languages](other-languages.md) | Keep the rules for other clients short |  |
| [rediscovery](rediscovery.md) | Find a cluster whose servers have all been replaced |  |
| [hold](hold.md) | Run a watchdog beside each database |  |
| [two-primaries-under-hold](two-primaries-under-hold.md) | Release no lease while a promotion may take effect |  |
| [strays](strays.md) | Step down if a timed-out demotion resumes | waiting for it to end, `285c75f` |
| [postgres](postgres.md) | How the PostgreSQL example avoids losing rows | restarts and clones, `ad15999` |
| [postgres-safety](postgres-safety.md) | The PostgreSQL example's whole safety argument |  |
| [keyspace](keyspace.md) | Serve etcd's API from memory |  |
| [packages](packages.md) | How Tenure is packaged and deployed | the client on a page, `6f57596` |

## Network, load and access

| entry | decision | rejected |
|---|---|---|
| [sessions](sessions.md) | Carry nodes' calls without gRPC | gRPC streams, `f5e6baf` |
| [poller](poller.md) | Read all connections with one poller | goroutines, `783a4ab` |
| [handshakes](handshakes.md) | What a TLS handshake costs |  |
| [regions](regions.md) | Prefer a nearby server across regions |  |
| [hot-path](hot-path.md) | Batch forwarded renewals, and parse them in place |  |
| [turns](turns.md) | Run the event loop on whichever goroutine has the input | a goroutine for each step, `3e8504e4` |
| [wakings](wakings.md) | Fetch sessions' memory together, and keep quick system calls from the scheduler | a thread for each lane; a build guided by a profile |
| [cheaper-server](cheaper-server.md) | Cut a server's CPU and memory |  |
| [follower-reads](follower-reads.md) | Serve reads at followers | a follower that lags refuses, "Try having a follower that lags refuse its reads" |
| [routers-in-a-storm](routers-in-a-storm.md) | Keep routers current during a mass failover |  |
| [overload](overload.md) | Bound every queue |  |
| [scheduler](scheduler.md) | Queue calls fairly, and detect a full link | quotas and a queue for stands, `6f57596e` |
| [call-kinds](call-kinds.md) | Classify calls in one table |  |
| [callers](callers.md) | Give each certificate a share of a server |  |
| [teams](teams.md) | Limit a certificate to prefixes |  |
| [bans](bans.md) | Ban a stolen certificate | in the log alone, `4ef5ed0` |

## Storage

| entry | decision | rejected |
|---|---|---|
| [raft-log](raft-log.md) | Keep the Raft log in Pebble | an append-only library, `5f71c46` |
| [store](store.md) | Tune the state's store |  |
| [store-in-a-storm](store-in-a-storm.md) | Buffer a whole mass failover in memory |  |
| [flood-of-writes](flood-of-writes.md) | Slow the store down instead of stalling it |  |
| [snapshots](snapshots.md) | Have a new server fetch its snapshot from a follower |  |
| [one-snapshot](one-snapshot.md) | Keep the log while a snapshot downloads |  |
| [leaving-a-source](leaving-a-source.md) | A newcomer leaves its source only once that has lost more time than starting again would |
| [bulk-reads](bulk-reads.md) | Speed up starts and backups |  |
| [damaged-disks](damaged-disks.md) | Tell a crash from corruption or a copy |  |
| [set-aside](set-aside.md) | When untrusted data may be deleted |  |
| [restores](restores.md) | Keep tokens rising after a restore |  |

## The structure of the code

| entry | decision | rejected |
|---|---|---|
| [replica-parts](replica-parts.md) | Split the server's logic into packages | one type, `cdf1e9e` |
| [holder-parts](holder-parts.md) | Split the node's logic into packages | one type, `09362dd` |
| [observing](observing.md) | Collect metrics without slowing the server | our histogram, `2327fa7` |
| [switches](switches.md) | Why each small switch is off by default |  |
| [unreleased-work](unreleased-work.md) | Features that are in the git history only, and why |  |

## How Tenure is tested

| entry | decision | rejected |
|---|---|---|
| [spec](spec.md) | Check every simulated answer against a model |  |
| [squeezes](squeezes.md) | Simulate CPU starvation |  |
| [restarts-model](restarts-model.md) | Model-check the rule for restarts |  |
| [power-cuts](power-cuts.md) | Run real servers on disks that lose unsynced writes |  |
| [outside-the-core](outside-the-core.md) | Test the code that the simulator does not run |  |
| [blind-bugs](blind-bugs.md) | Choose mutants without looking at the tests |  |
| [hunts-by-chance](hunts-by-chance.md) | Catch each mutant deterministically |  |
| [corners](corners.md) | Send some seeds straight to states that random faults seldom reach |  |
| [gate](gate.md) | Run CI's parts in parallel, and mutation tests only for a release | one serial lane, `6f57596` |
| [linearizability](linearizability.md) | Check a busy shard's history |  |
| [record](record.md) | Keep a history that survives its writer |  |
| [fleet](fleet.md) | Run the lab's fleet as independent processes |  |
| [node-cost](node-cost.md) | Schedule the costly work of the lab's nodes |  |
| [lab-at-scale](lab-at-scale.md) | Run 20,000 nodes on one machine |  |
| [fleet-in-a-reshape](fleet-in-a-reshape.md) | Keep the lab on time when it is short of cores |  |
| [faults](faults.md) | Inject real faults that leave nothing behind |  |
| [long-runs](long-runs.md) | Look for leaks in an hour's run |  |
| [many-machines](many-machines.md) | Make runs on many machines repeatable |  |
| [clocks](clocks.md) | Compare histories from machines whose clocks differ |  |
| [etcd](etcd.md) | Compare fairly with etcd |  |
| [compatibility](compatibility.md) | Test etcd's API with other projects' suites |  |
| [audit-of-upkeep](audit-of-upkeep.md) | Audit healing and upgrades |  |
| [test-limits](test-limits.md) | The exact faults, limits and excuses of each search |  |
| [edge-cases](edge-cases.md) | The timers and rare cases that the manual leaves out |  |

## Results and reviews

| entry | subject |
|---|---|
| [real-machines](real-machines.md) | Runs on real machines. Earlier: [1 to 29](machines-runs-1-29.md), [30 to 44](machines-runs-30-44.md), [on four cores](machines-four-cores.md), and [45 to 62, with 400 and 600 machines](machines-runs-45-62.md) |
| [full-size-runs](full-size-runs.md) | The largest workloads on one machine |
| [promise-checks](promise-checks.md) | Every earlier check of the guarantees |
| [audit-runs](audit-runs.md) | Runs of the audit, and its own mistakes |
| [test-runs](test-runs.md) | Long searches and scenarios |
| [known-issues-after-the-redesign](known-issues-after-the-redesign.md) | What became of each known issue about time |
| [changed-tests](changed-tests.md) | Whether the fault tests that changed are as strict as before |
| [suspicions](suspicions.md) | Doubts from reviews, and runs that nobody explained |
| [baseline](baseline.md) | The version from which tuning began, `cd13f83` |
| [figures-first](figures-first.md) | The first comparison with etcd, and how the cost scales |
| [figures-later](figures-later.md) | Figures from before and just after the redesign |
| [what-gives-way-first](what-gives-way-first.md) | An early estimate of what would break at ten times the size |

## Designs that were replaced

| entry | decision | rejected |
|---|---|---|
| [recovery](recovery.md) | A restarted server votes as if it had the others' logs. Replaced by runs-in-the-log | giving up on a stuck server, `cdf1e9e` |
| [in-flight](in-flight.md) | A vote counts once a majority has stored its term. Replaced by runs-in-the-log |  |
| [relay](relay.md) | Nodes gather at the leader. Replaced by topology | kept off the leader, `2fbe009` |
| [narrow-links](narrow-links.md) | Nodes spread out when the leader's link is full. Replaced by topology | spreading by load, `c8e4653` |
| [topology](topology.md) | Leases go to the leader, and the rest through a follower. Replaced by routing | gathering, alternating and a plain split, `3771ac5` |
| [hedging](hedging.md) | Several rules for leaving a slow server. Replaced by routing |  |

## Bugs

Each page gives the symptom, the cause, the fix and its test. [Known issues](../docs/known-issues.md) says what to do about the open ones. Those in the later groups are fixed. [The earliest bugs](bugs.md) share one page.

### Open, wholly or in part

- [burst-takes-several-turns](bug-burst-takes-several-turns.md): a burst of calls is no longer taken in one turn
- [calm-returns-late](bug-calm-returns-late.md): after a deep squeeze, calm can return a second late
- [census-crosses-a-seat](bug-census-crosses-a-seat.md): a server that wakes opens a census on wishes that were already withdrawn
- [deposed-leader-is-tried-first](bug-deposed-leader-is-tried-first.md): after an election, a node's calls go to the old leader first
- [distant-leader-stays](bug-distant-leader-stays.md): on long links, a leader whose entries stop arriving is replaced late
- [election-outlasts-a-lease](bug-election-outlasts-a-lease.md): on very slow disks short leases lapse while a leader is elected
- [etcd-deletes-free-no-room](bug-etcd-deletes-free-no-room.md): on full disks, deleting a small keyspace does not let puts resume
- [full-links-lose-leases](bug-full-links-lose-leases.md): a failover on links that are far too narrow loses healthy leases
- [full-size-waits](bug-full-size-waits.md): at full size some workloads have waits of over 2 s
- [held-open-in-slices](bug-held-open-in-slices.md): a server that runs in slices keeps calls open for over 2 s
- [jitter-holds-calls](bug-jitter-holds-calls.md): a link whose delay varies is taken for a full one
- [join-waits](bug-join-waits.md): with no majority `Join` waits for as long as its context
- [lagging-voter](bug-lagging-voter.md): if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up
- [laggard-keeps-its-share](bug-laggard-keeps-its-share.md): a replica that never catches up leaves the other nodes uneven after rebalancing
- [large-write-on-thin-links](bug-large-write-on-thin-links.md): a value that takes a second to pass between servers is never seen to be written
- [large-writes-refused](bug-large-writes-refused.md): a burst of large writes is refused by an idle cluster's client
- [old-majority-of-an-earlier-configuration](bug-old-majority-of-an-earlier-configuration.md): old disks from before a growth can be a majority of the cluster as it was
- [old-pauses-keep-a-leader](bug-old-pauses-keep-a-leader.md): a follower's past pauses keep a failed leader in office
- [old-server-captures-a-node](bug-old-server-captures-a-node.md): after a restore, a client with no id stays with an old server that answers first
- [patience-outlasts-its-cause](bug-patience-outlasts-its-cause.md): limits that had doubled in an outage stayed doubled for minutes
- [pg-cut-off-holder](bug-pg-cut-off-holder.md): a node that could reach neither peer kept the lease for a minute, with no primary
- [pg-failover-in-an-upgrade](bug-pg-failover-in-an-upgrade.md): a PostgreSQL standby of an earlier version does not follow one that was upgraded and then promoted
- [pg-reboot-beside-an-empty-node](bug-pg-reboot-beside-an-empty-node.md): after a reboot, no PostgreSQL node is promoted while another is empty
- [pg-resumed-memory-image](bug-pg-resumed-memory-image.md): a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL
- [power-cut-beside-a-vanished-voter](bug-power-cut-beside-a-vanished-voter.md): after a power cut, the others wait for a voter whose data has gone without a trace
- [reboot-beside-a-dead-server](bug-reboot-beside-a-dead-server.md): a majority that needs a rebooted server waits for the dead one
- [restart-beside-a-sick-leader](bug-restart-beside-a-sick-leader.md): a healthy majority that had restarted waited for a sick leader for ever
- [resumed-memory-image](bug-resumed-memory-image.md): a server that is resumed from an old image of its memory votes on what it has forgotten
- [resumed-server-forgets-renewals](bug-resumed-server-forgets-renewals.md): a new leader believed a server that had been put back, and ended a lease early
- [rival-censuses-race](bug-rival-censuses-race.md): two servers that cannot hear each other keep undoing each other's census
- [runs-of-terms](bug-runs-of-terms.md): a sick server is elected again and again beside a slow voter
- [saturated-leader-stays](bug-saturated-leader-stays.md): a saturated leader that cannot commit stays for a second
- [sick-leaders-in-a-row](bug-sick-leaders-in-a-row.md): each of several sick leaders has to be tried, and that can take over 2 s
- [slow-read-of-the-log](bug-slow-read-of-the-log.md): one read of a log that hung stopped every write
- [squeezes-lose-leases](bug-squeezes-lose-leases.md): servers with the CPU for six heartbeats a ttl still lose leases
- [stuttering-majority](bug-stuttering-majority.md): a majority whose link delivered in bursts elected nobody
- [unconfirmed-without-an-id](bug-unconfirmed-without-an-id.md): on very slow disks a write with no request id may never be confirmed

### Lost writes and second holders

- [aside-hides-a-reshape](bug-aside-hides-a-reshape.md): a removed server passed for one that had lost its data, and one old disk then made a second holder
- [census-of-four](bug-census-of-four.md): three of four voters did not wait for the fourth, and lost a write to two old disks of five
- [census-overlooks-a-killed-leader](bug-census-overlooks-a-killed-leader.md): one old disk of three could lose a committed entry, if the leader was killed during the census
- [foreign-snapshot](bug-foreign-snapshot.md): nothing kept a server from installing another cluster's state
- [handover-replaces-a-later-run](bug-handover-replaces-a-later-run.md): a reshape put an earlier run back over the note of a snapshot
- [lost-voter-notes-nothing](bug-lost-voter-notes-nothing.md): undoing a migration of two servers lost confirmed writes
- [old-disk-votes](bug-old-disk-votes.md): by default one rolled-back disk lost writes while the other holder was away
- [old-log-new-rules](bug-old-log-new-rules.md): a log from before an upgrade was replayed to other tokens, and lost acknowledged writes
- [original-returns](bug-original-returns.md): a server that was only frozen voted at once, though a snapshot of its disk had stood in for it
- [overwritten-entries-return](bug-overwritten-entries-return.md): one flipped bit brought replaced entries back, unnoticed
- [quick-migration-is-undone](bug-quick-migration-is-undone.md): three servers that had moved in turn, and all moved back, served from their old disks
- [stale-page-of-the-log](bug-stale-page-of-the-log.md): after one slow read of its log, a leader sent entries that had been replaced, and a follower applied them
- [strict-trusts-an-old-configuration](bug-strict-trusts-an-old-configuration.md): a disk from before a reshape took the word of too few
- [two-majorities](bug-two-majorities.md): two of five elected a leader by a configuration that had ended
- [two-old-disks](bug-two-old-disks.md): two old disks of five vouched for each other
- [witness-vouches-for-the-id](bug-witness-vouches-for-the-id.md): a disk voted at once, though a snapshot of it had run on another machine

### Elections and slow servers

- [all-disks-turn-slow](bug-all-disks-turn-slow.md): an election took 17 syncs if every disk turned slow as it began
- [allowance-keeps-a-sick-leader](bug-allowance-keeps-a-sick-leader.md): the allowance for slow disks kept a leader whose own was much the slowest
- [cannot-dial-ipv6](bug-cannot-dial-ipv6.md): voters that listened on IPv4 could not dial a newcomer on IPv6
- [frozen-in-turn](bug-frozen-in-turn.md): real servers that were frozen for over a second, and never ran together, did not elect
- [held-open-beside-a-frozen-voter](bug-held-open-beside-a-frozen-voter.md): a server that ran kept calls open for another's pauses
- [held-open-on-slow-disks](bug-held-open-on-slow-disks.md): on slow disks a call was neither answered nor refused within 2 s
- [large-writes-never-reach-the-leader](bug-large-writes-never-reach-the-leader.md): a leader whose own link lost large packets stayed, if only small writes reached it
- [later-name-server-wins](bug-later-name-server-wins.md): a quick second name server overruled a slow first one
- [leader-reads-slowly](bug-leader-reads-slowly.md): a leader whose store was steadily too slow served no read, and stayed
- [longer-limit-revives](bug-longer-limit-revives.md): each doubling of the limit on silence brought a dead server back to life
- [needless-hand-over](bug-needless-hand-over.md): when all disks turned slow alike, the leader handed over, and leases could lapse
- [overload-elects](bug-overload-elects.md): a leader that was merely busy was deposed
- [refused-transfer-happens](bug-refused-transfer-happens.md): a transfer that was refused took effect afterwards
- [short-gap-hides-freezes](bug-short-gap-hides-freezes.md): servers that are frozen in turn may not elect on a crowded machine
- [sick-servers-take-turns](bug-sick-servers-take-turns.md): two sick servers of five handed the lead to each other
- [slow-look-up](bug-slow-look-up.md): name servers that were slow or down cut nodes off, and kept a cluster from electing a leader

### Membership changes and restarts

- [census-elects-nobody](bug-census-elects-nobody.md): in four ways a census left a sound majority waiting
- [down-during-a-reshape](bug-down-during-a-reshape.md): a voter that was stopped during a reshape came back as if it had rebooted
- [early-vote](bug-early-vote.md): a newcomer with a slow disk got its vote while it was seconds behind
- [edit-blames-a-removed-server](bug-edit-blames-a-removed-server.md): an edit that raced a change was refused for naming a server that it had not named
- [edit-undoes-a-change](bug-edit-undoes-a-change.md): `replace`, typed in the last phase of an `add`, removed the servers just added
- [hand-over-awaits-a-seat](bug-hand-over-awaits-a-seat.md): a reshape stalled if the successor needed a voter that had rebooted
- [healing-loses-its-dead-voter](bug-healing-loses-its-dead-voter.md): a stand-in with the dead voter's address crashed the leader
- [hung-spare-holds-up-healing](bug-hung-spare-holds-up-healing.md): a spare that answers and never catches up keeps the others from being tried
- [if-config-across-a-restore](bug-if-config-across-a-restore.md): a number from before a restore matched another configuration after it
- [image-keeps-its-id](bug-image-keeps-its-id.md): an image of a running server, started on another machine, kept its id
- [leader-crosses-its-seat](bug-leader-crosses-its-seat.md): a new leader opened a census, and sound voters lost their seats
- [old-disk-among-strangers](bug-old-disk-among-strangers.md): a server whose old disk knew none of the present ids was never repaired
- [old-gossip-takes-a-seat](bug-old-gossip-takes-a-seat.md): a leader gave a voter's seat back to a run that had ended
- [own-old-disk-retires](bug-own-old-disk-retires.md): a server that got its earlier disk back retired, and was never repaired
- [repair-removes-a-healthy-voter](bug-repair-removes-a-healthy-voter.md): a spare that was given a voter's old address took its place
- [repair-takes-anothers-server](bug-repair-takes-anothers-server.md): a repair swapped in a spare that kept another cluster's data
- [replace-only-removes](bug-replace-only-removes.md): replacing a server with one that was a voter already removed a voter
- [reshape-takes-effect-twice](bug-reshape-takes-effect-twice.md): one command whose answer was lost began two changes
- [shrink-onto-sick-voters](bug-shrink-onto-sick-voters.md): a change passed the point of no return though its new majority could store nothing
- [spare-with-a-used-id](bug-spare-with-a-used-id.md): a reshape admitted a spare that had the id of a removed voter
- [strict-never-serves](bug-strict-never-serves.md): once an old disk was caught, the two sound servers never elected
- [switch-off-a-voter](bug-switch-off-a-voter.md): a reshape could call a server that stayed "safe to switch off"
- [unnamed-waits](bug-unnamed-waits.md): rebooted servers waited for a server that they did not name

### Disks and backups

- [backup-misses-the-leader](bug-backup-misses-the-leader.md): `backup` failed with `NOT_LEADER` in a healthy cluster
- [backups-delete-each-other](bug-backups-delete-each-other.md): two runs of `backup --keep 1` at once left no backup
- [bad-sector-in-the-log](bug-bad-sector-in-the-log.md): one sector of the log that could not be read stopped a server at every start
- [bad-sector-meets-a-compaction](bug-bad-sector-meets-a-compaction.md): one sector that could not be read stopped a server at every start
- [btrfs-remount-unseen](bug-btrfs-remount-unseen.md): on Btrfs a witness vouched for a volume that had been mounted again
- [damaged-server-never-starts](bug-damaged-server-never-starts.md): a panic, or a refusal, at every start
- [disk-fails-without-a-word](bug-disk-fails-without-a-word.md): some failed syncs ended the server in a panic that did not say why
- [full-disks](bug-full-disks.md): one node's puts filled every disk, and no server could start again
- [overlapping-backups](bug-overlapping-backups.md): `backup` exited 0, having replaced the last good file with a truncated one
- [recover-picks-a-dead-branch](bug-recover-picks-a-dead-branch.md): "the highest term" could choose a file that lacks writes which another survivor knew to be committed
- [recover-skips-the-log](bug-recover-skips-the-log.md): `recover` dropped intact writes for damage to a part of the log that it did not need
- [recover-stops-at-a-bad-sector](bug-recover-stops-at-a-bad-sector.md): `recover` dropped intact writes that came after a sector which it did not need
- [rot-meets-a-rewrite](bug-rot-meets-a-rewrite.md): one flipped bit in a stored value made a server panic at every start
- [rotted-seed](bug-rotted-seed.md): one flipped bit in one restored directory kept a cluster from being founded
- [snapshot-never-arrives](bug-snapshot-never-arrives.md): on slow disks, after one read error, or from a sick follower
- [swap-meets-old-rot](bug-swap-meets-old-rot.md): replacing a dead server ended a serving cluster, if another had an old flipped bit
- [too-many-open-files](bug-too-many-open-files.md): an aged state needed more open files than the page allows
- [trim-meets-a-replaced-tail](bug-trim-meets-a-replaced-tail.md): a deposed leader took its sound log for corrupt, and gave up its id
- [vouch-for-a-broken-copy](bug-vouch-for-a-broken-copy.md): `vouch` said to delete the original of a copy that could not start
- [vouch-for-a-link](bug-vouch-for-a-link.md): `vouch` said to delete the original, of which only a symbolic link had been copied
- [vouch-for-an-earlier-copy](bug-vouch-for-an-earlier-copy.md): the documented move, typed a second time, vouched for the first copy and deleted the original
- [vouched-servers-wait](bug-vouched-servers-wait.md): the status promised that a bare majority of vouched servers carries on

### Leases and the choice of a holder

- [drain-waits-for-retired-shards](bug-drain-waits-for-retired-shards.md): a drain failed if its node still stood for a retired shard
- [accept-takes-effect-twice](bug-accept-takes-effect-twice.md): a repeated accept won a shard that its first copy had not
- [copies-of-a-registration-differ](bug-copies-of-a-registration-differ.md): two copies of one registration got different answers
- [crashing-nodes-take-turns](bug-crashing-nodes-take-turns.md): nodes that died of each promotion passed a shard back and forth
- [drain-gets-old-counts](bug-drain-gets-old-counts.md): on slow disks `tenure node drain` could be given an earlier drain's counts
- [drain-leaves-a-shard-unled](bug-drain-leaves-a-shard-unled.md): a drained holder yielded to a node that would not take the shard
- [drain-succeeds-too-early](bug-drain-succeeds-too-early.md): `tenure node drain` said "holds no shard" a second before the shard came back
- [drained-acquirer](bug-drained-acquirer.md): a holder that did not stand could not take back a shard that its drain left unled
- [edges-of-a-bar](bug-edges-of-a-bar.md): a node could lose its evidence of a fork, or be barred for a loss that had been accepted
- [election-before-suspicion](bug-election-before-suspicion.md): an election just after a node's death prolongs its leases
- [failing-nodes-take-turns](bug-failing-nodes-take-turns.md): two broken replicas passed a shard back and forth
- [far-behind-is-promoted](bug-far-behind-is-promoted.md): a hiccup of the primary promoted a replica that was far behind
- [first-node-back-wins](bug-first-node-back-wins.md): after the fleet was cut off, shards went to whichever replica came back first
- [first-to-restart-wins](bug-first-to-restart-wins.md): when all of a shard's nodes were restarted, the first to start won
- [granted-again-at-once](bug-granted-again-at-once.md): a failed promotion was granted again with no pause
- [interim-keeps-by-an-old-sum](bug-interim-keeps-by-an-old-sum.md): a new leader could say `kept` though the sum of tokens differed
- [late-move](bug-late-move.md): a copy of a move or a drain that came late undid a later one
- [late-registration](bug-late-registration.md): a registration that came late superseded the live process
- [max-lag-goes-stale](bug-max-lag-goes-stale.md): `--max-lag` bounded nothing while the primary's position hook failed
- [mended-replica-comes-last](bug-mended-replica-comes-last.md): a replica that had recovered lost to one far behind
- [move-outlives-an-upgrade](bug-move-outlives-an-upgrade.md): a move whose holder had died under format 5 still gave the shard to a replica that was behind
- [move-succeeds-too-early](bug-move-succeeds-too-early.md): `tenure lease move` took the lease of a dead process for success
- [old-nodes-cannot-bid](bug-old-nodes-cannot-bid.md): after the servers' upgrade, Go nodes with no `Position` were never given a shard
- [one-lease-costs-the-others](bug-one-lease-costs-the-others.md): revoking or releasing one lease held up its node's other renewals
- [one-second-chance](bug-one-second-chance.md): a replica that was behind was chosen after two lost calls
- [lost-answers-lose-the-shard](bug-lost-answers-lose-the-shard.md): the furthest replica was passed over after two of its own calls were lost
- [refused-acquire-spends-its-id](bug-refused-acquire-spends-its-id.md): an acquire that was refused for its ttl had an effect
- [refused-bid-counts](bug-refused-bid-counts.md): a bid that was refused could win its node the shard
- [refused-heartbeat-renews](bug-refused-heartbeat-renews.md): a heartbeat that a follower refuses may have renewed its leases
- [renewal-jumps-the-canvass](bug-renewal-jumps-the-canvass.md): a holder's acquire won a new lease past the candidates and a move
- [replica-behind-wins](bug-replica-behind-wins.md): a move that never happened, or a late bid, gave a shard to the replica that was behind
- [respite-outlives-an-undo](bug-respite-outlives-an-undo.md): a new drain did not offer a shard that had come back from the last
- [rolling-restart-keeps-a-lease](bug-rolling-restart-keeps-a-lease.md): a quick run of leaders keeps a dead node's lease
- [silence-counts-as-late](bug-silence-counts-as-late.md): a node that had recovered from two short outages was revoked
- [stale-invitation](bug-stale-invitation.md): a polling node was handed invitations that had since passed to others
- [ttl-too-short](bug-ttl-too-short.md): a ttl of 500 ms was accepted, and could not be kept
- [undated-registration](bug-undated-registration.md): a delayed registration with no `if_none_since` supersedes the live process
- [untaken-grant](bug-untaken-grant.md): a shard was unled for a ttl after a squeeze, under a token that its node knew
- [waking-server-delays-expiry](bug-waking-server-delays-expiry.md): a follower that woke from a pause kept every lease of etcd's API from ending

### Overload and access control

- [prefix-refuses-probes](bug-prefix-refuses-probes.md): a node with a prefix trusts a server that is cut off from the leader
- [authority-expires-unseen](bug-authority-expires-unseen.md): the metric of a certificate's expiry ignored its authority's
- [costly-command](bug-costly-command.md): small committed calls took every server seconds to apply, and again at each restart
- [costly-condition](bug-costly-condition.md): small conditional writes to a large value stopped every server's store
- [costly-heartbeat](bug-costly-heartbeat.md): heartbeats with a complete range stopped each leader in turn
- [dead-nodes-use-the-limits](bug-dead-nodes-use-the-limits.md): dead candidates, one node's candidacies or dead names shut others out for good
- [decoded-before-checked](bug-decoded-before-checked.md): a reader made every lease expire, with calls that it may not make
- [idle-connections](bug-idle-connections.md): a stranger's 3,100 idle connections silenced the HTTP port
- [large-reads](bug-large-reads.md): many large reads waited for seconds, and were not refused
- [list-starves](bug-list-starves.md): a list never had its turn beside a crowd of routers that filled
- [many-watches](bug-many-watches.md): one caller's watches, which were sent nothing, deposed the leader
- [no-share-for-each-caller](bug-no-share-for-each-caller.md): one certificate's valid calls cost the others their leases and writes
- [plain-text-everywhere](bug-plain-text-everywhere.md): an empty `--listen` served plain text on every interface
- [rebound-name](bug-rebound-name.md): a web page could call a server in plain text on loopback
- [renewal-drops-the-hosts](bug-renewal-drops-the-hosts.md): the runbook's renewal of a certificate locked every JSON caller out
- [renewed-certificate](bug-renewed-certificate.md): connections outlived the certificate that they were made with
- [retired-server-serves-the-banned](bug-retired-server-serves-the-banned.md): a banned certificate wrote through a retired server that had just started
- [slow-list-deposes](bug-slow-list-deposes.md): one list that passes over many deleted keys holds up other reads, and deposes the leader
- [stolen-certificate](bug-stolen-certificate.md): the runbook's way to keep a node from all shards did not
- [storms-shut-out-writes](bug-storms-shut-out-writes.md): in a storm of grants, reads and writes waited for over 2 s
- [stranger-chain](bug-stranger-chain.md): with no certificate at all, 55 handshakes a second made every lease lapse
- [terminal-escapes](bug-terminal-escapes.md): a node's address and zone reached the operator's terminal raw
- [start-touches-4-gb](bug-start-touches-4-gb.md): about one start in a hundred took 4 GB of memory
- [unbounded-memory](bug-unbounded-memory.md): headers, refusals and sessions that do not read took a server's memory
- [unlogged-operator](bug-unlogged-operator.md): a drain, a move or a revocation that came in a session was not logged
- [unusable-certificate-is-reloaded](bug-unusable-certificate-is-reloaded.md): a bad renewal failed every new connection
- [watch-spins-at-a-spare](bug-watch-spins-at-a-spare.md): a watch of etcd's API at a spare took a core for good

### Clients and routers

- [close-inside-onlease](bug-close-inside-onlease.md): Close waited for the OnLease that had called it, and the shard was unled for ever
- [close-leaves-a-stray](bug-close-leaves-a-stray.md): `Close` succeeded just after an `Acquire` was given up, and the node held the shard for a ttl
- [conn-loses-the-cluster](bug-conn-loses-the-cluster.md): a Conn stayed with a removed server, or stopped following once its leader had died
- [conn-waits-for-a-silent-leader](bug-conn-waits-for-a-silent-leader.md): a Conn waited 2.5 s for a leader whose machine was lost
- [displaced-guard](bug-displaced-guard.md): a Guard whose directory had been replaced lowered another's token
- [do-changes-its-request](bug-do-changes-its-request.md): `Node.Do` wrote into its caller's request, and kept it
- [guard-needs-its-first-directory](bug-guard-needs-its-first-directory.md): a `Guard` refused new tokens once the process's old working directory was removed
- [impatient-conn-stays](bug-impatient-conn-stays.md): a Conn with short deadlines never left a dead connection
- [late-body-is-invalid](bug-late-body-is-invalid.md): a JSON call whose body came late was refused for good
- [late-refusal-of-a-read](bug-late-refusal-of-a-read.md): a Go client's call was refused only after more than 2 s
- [no-hint](bug-no-hint.md): with no majority a node's calls failed late and with no hint, or never ended
- [node-stays-with-a-bad-server](bug-node-stays-with-a-bad-server.md): a minority's fault cost a healthy holder its lease
- [one-server-ends-a-watch](bug-one-server-ends-a-watch.md): a restarted follower, or another program at a seed's address, ended a watch for good
- [one-session-and-two-frozen](bug-one-session-and-two-frozen.md): a frozen minority cost a node that had just joined its lease
- [own-pause-taken-for-slowness](bug-own-pause-taken-for-slowness.md): a node that had been paused waited for a dead server for up to 10 s
- [python-client](bug-python-client.md): the page's client lost the cluster in a full swap, and leases to one frozen server
- [python-half-a-refusal](bug-python-half-a-refusal.md): a refusal that was cut off ended the Python node
- [queued-news-passes-for-current](bug-queued-news-passes-for-current.md): a router that read slowly took an old map for a current one
- [refusal-becomes-internal](bug-refusal-becomes-internal.md): a request that was refused while it was decoded got `INTERNAL`
- [relay-through-a-bad-server](bug-relay-through-a-bad-server.md): nodes went on sending their reads and writes by way of a starved or lossy server
- [release-succeeds-falsely](bug-release-succeeds-falsely.md): a second Release returned nil though nothing had reached the cluster
- [router-keeps-lost-history](bug-router-keeps-lost-history.md): a router kept routes from lost history after the loss was accepted
- [router-waits-for-a-needless-list](bug-router-waits-for-a-needless-list.md): a router waited for a new list, though a server had its changes
- [settled-without-an-id](bug-settled-without-an-id.md): `settled_below` was ignored in a write with no request id
- [stand-half-done](bug-stand-half-done.md): a Stand that was refused had entered 4,096 candidacies
- [state-file-not-retried](bug-state-file-not-retried.md): a list of servers that could not be saved was never saved again
- [two-stuck-followers](bug-two-stuck-followers.md): a new Go node went from one stuck follower to another
- [watch-outlives-a-restore](bug-watch-outlives-a-restore.md): a Router went on showing the holders of a cluster that had been restored
- [writes-stay-with-a-deposed-leader](bug-writes-stay-with-a-deposed-leader.md): one node's writes waited 3.2 s after a lossy leader was replaced

### `tenure hold`

- [doubt-without-a-watchdog](bug-doubt-without-a-watchdog.md): nothing undid a late promotion if `hold` was killed after its lease had lapsed
- [failing-demote-bids](bug-failing-demote-bids.md): a node whose demote hook always failed took the lease
- [final-stop-skipped](bug-final-stop-skipped.md): a quick restart of hold cut out the stop that was to be final
- [final-stop-waits](bug-final-stop-waits.md): under `--stop-is-final`, a process that the promote hook had left delayed a failover by a minute
- [frozen-before-the-promotion](bug-frozen-before-the-promotion.md): a hold that froze just before its promote hook kept the shard unled for good
- [hold-and-watchdog-gone](bug-hold-and-watchdog-gone.md): with both killed or frozen, a database led beside its successor for ever
- [hold-paused-briefly](bug-hold-paused-briefly.md): a pause of 120 ms made `hold` demote a healthy primary
- [hold-reaps-nothing](bug-hold-reaps-nothing.md): as a container's first process, `hold` left zombies
- [hung-promotion-is-retried](bug-hung-promotion-is-retried.md): a promotion that hung was tried five times, or for ever
- [leftovers-outlive-the-fuse](bug-leftovers-outlive-the-fuse.md): with `hold` and its watchdog gone, what a promote hook had left made a second primary in spite of `--pids`
- [one-decline-loses-writes](bug-one-decline-loses-writes.md): one failed position hook promoted a replica that was far behind
- [overdraft-stops-failovers](bug-overdraft-stops-failovers.md): disks that were 64 MiB into their reserve stopped every failover under hold
- [pause-in-promotion](bug-pause-in-promotion.md): a second's pause of Tenure left PostgreSQL without a primary for a minute
- [pause-uses-up-promote-time](bug-pause-uses-up-promote-time.md): after a pause of the promoter or its hook, the lease was released while the promotion could take effect
- [pids-names-a-bystander](bug-pids-names-a-bystander.md): `--pids` took whatever had started `hold` for the database
- [pids-of-a-container](bug-pids-of-a-container.md): `--pids` took a container's first process, which its signal cannot kill
- [pids-that-protect-nothing](bug-pids-that-protect-nothing.md): --pids accepted ids that the kernel would never kill
- [promoted-on-the-way-out](bug-promoted-on-the-way-out.md): `hold` began a promotion after it had been asked to go
- [promoter-gone](bug-promoter-gone.md): a promotion outlived its promoter and its lease
- [promotion-outlives-its-lease](bug-promotion-outlives-its-lease.md): a promotion that could not be killed took effect beside the next primary
- [promotion-outlives-the-fuse](bug-promotion-outlives-the-fuse.md): with `hold` and its watchdog frozen, a promote hook went on and made a second primary
- [relief-drops-the-doubt](bug-relief-drops-the-doubt.md): a restarted hold relieved the watchdog and left, and a promotion was never undone
- [rest-after-a-move](bug-rest-after-a-move.md): for a second after a move `hold` declined, so a replica that was behind could win
- [stop-hook-ends-demotions](bug-stop-hook-ends-demotions.md): once its stop hook failed, a `hold` without the lease never demoted again
- [watchdog-ends-its-siblings](bug-watchdog-ends-its-siblings.md): when a `hold` of several shards was killed, the lease of one that was being promoted ran out, which could make two primaries

### The PostgreSQL example

- [pg-apply-delay](bug-pg-apply-delay.md): with `recovery_min_apply_delay`, no standby could seal
- [pg-archive-mode](bug-pg-archive-mode.md): with an archive, a standby that missed two failovers was stranded
- [pg-backup-excuses](bug-pg-backup-excuses.md): while a backup ran, a PostgreSQL primary that could not commit never gave way
- [pg-cancelled-commit](bug-pg-cancelled-commit.md): a retry confirmed a commit whose wait for a standby was cancelled
- [pg-confirms-an-unsafe-row](bug-pg-confirms-an-unsafe-row.md): a new primary showed rows that only it had
- [pg-copy-of-a-rewind](bug-pg-copy-of-a-rewind.md): a copy from the middle of a rewind never followed
- [pg-damaged-wal](bug-pg-damaged-wal.md): a standby took a damaged record for the end of its WAL
- [pg-demotion-confirms](bug-pg-demotion-confirms.md): the end of a reign showed commits that no standby had
- [pg-drained-standby](bug-pg-drained-standby.md): a drained standby that was ahead blocked the failover
- [pg-failed-clone](bug-pg-failed-clone.md): a clone that could not be stamped made the node forget what it had acknowledged
- [pg-former-primary](bug-pg-former-primary.md): a former primary answered beside its successor
- [pg-founding-copy](bug-pg-founding-copy.md): a copy from before the first primary could found the database again
- [pg-frozen-postmaster](bug-pg-frozen-postmaster.md): the open sessions of a frozen primary read stale rows
- [pg-full-house](bug-pg-full-house.md): a full `max_connections` made a sound primary fail over again and again
- [pg-group-writable](bug-pg-group-writable.md): a change of modes stopped all three PostgreSQL servers for good
- [pg-half-rewound](bug-pg-half-rewound.md): losing the primary during a rewind left no primary
- [pg-hung-archive](bug-pg-hung-archive.md): with a hung archive, an old primary never rejoined
- [pg-leaks-dev-shm](bug-pg-leaks-dev-shm.md): each killed PostgreSQL left its files in `/dev/shm`
- [pg-lower-setting](bug-pg-lower-setting.md): after max_connections was lowered, no node could start
- [pg-memory-taken](bug-pg-memory-taken.md): a node whose server's memory had been taken vouched for WAL that it had lost
- [pg-old-copy](bug-pg-old-copy.md): a standby that was put back from a copy lost acknowledged rows
- [pg-one-link](bug-pg-one-link.md): one broken link stopped every commit, and nothing failed over
- [pg-orphaned-streamer](bug-pg-orphaned-streamer.md): what was left of a killed clone wrote into the next one
- [pg-outgrown-standby](bug-pg-outgrown-standby.md): a standby paused for good when its primary had a higher `max_connections`
- [pg-outsider](bug-pg-outsider.md): any node of the fleet could replace the database
- [pg-overridden-quorum](bug-pg-overridden-quorum.md): `alter system` let a primary commit alone for a second or two
- [pg-primary-cannot-commit](bug-pg-primary-cannot-commit.md): a primary that could not commit kept its lease
- [pg-rediscovery](bug-pg-rediscovery.md): a node that was off while every server was replaced never returned
- [pg-renamed-data](bug-pg-renamed-data.md): a server whose data had been renamed was invisible
- [pg-replaced-while-running](bug-pg-replaced-while-running.md): the upgrade's steps let `tenure-postgres` be replaced while it ran, and the next failover left no primary
- [pg-sealing-needs-sql](bug-pg-sealing-needs-sql.md): a standby that could not be asked left no primary, or never followed
- [pg-single-user-standby](bug-pg-single-user-standby.md): a standby that had been written to by hand could be promoted
- [pg-stand-in-deadlock](bug-pg-stand-in-deadlock.md): with a standby down, `VACUUM FULL` of the catalogs ended in a failover
- [pg-standby-counts-twice](bug-pg-standby-counts-twice.md): a standby that reconnected confirmed a commit by itself
- [pg-stuck-replay](bug-pg-stuck-replay.md): a PostgreSQL standby whose replay was stuck won the lease, and kept it for a minute
- [pg-unread-log](bug-pg-unread-log.md): the PostgreSQL example stopped failing over when nobody read its log
- [pg-unstamped-copy](bug-pg-unstamped-copy.md): a copy that had the last stamp passed for the data
- [pg-url-hangs](bug-pg-url-hangs.md): with the README's URL an application hung for minutes
- [pg-wal-link](bug-pg-wal-link.md): with `pg_wal` on another disk, a rewind that was cut short stranded the node

### Status, documents and tests

- [alerts-stay-silent](bug-alerts-stay-silent.md): some alerts did not fire in their own disasters
- [dev-lines-fail](bug-dev-lines-fail.md): two lines that `tenure dev` prints failed when they were pasted together
- [false-statements](bug-false-statements.md): the documents said things that were not true of the code
- [flaky-tests](bug-flaky-tests.md): five tests failed by chance under the race detector
- [hosts-file-goes-stale](bug-hosts-file-goes-stale.md): `publish --hosts-file` kept the servers' old IP addresses
- [hung-disk-is-green](bug-hung-disk-is-green.md): a voter whose disk had hung was "0s behind" for as long as the fleet only renewed
- [loosened-tests](bug-loosened-tests.md): several fault tests were loosened after they had failed
- [ready-while-behind](bug-ready-while-behind.md): `/readyz` said yes a minute behind
- [status-misleads](bug-status-misleads.md): a voter that took no part was "0s behind", and any read could raise the alarm for lost writes
- [unread-log](bug-unread-log.md): a server died when its log's reader did, and one whose reader hung read no new certificate
- [used-ratio-is-empty](bug-used-ratio-is-empty.md): `tenure_lease_used_ratio` never counted anything
