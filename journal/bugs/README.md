# Bugs

Each bug has a page: how it showed, its cause, the fix and its test, what that cost, and the wrong guesses.
[The known issues](../../README.md#known-issues) list the open ones, worst first.

## Open, wholly or in part

| bug | what went wrong | now |
|---|---|---|
| [max-lag-is-no-bound](max-lag-is-no-bound.md) | a holder that is cut off writes beyond its bound | open |
| [positions-can-mislead](positions-can-mislead.md) | a position can be of another history | narrowed |
| [empty-members-start-a-shard](empty-members-start-a-shard.md) | empty members got the first grant beside one that had data | fixed after a restore; open at an adoption |
| [unread-reign-is-lost](unread-reign-is-lost.md) | a holder that dies before its first reading leaves its reign unknown | open |
| [parted-server-revokes-nothing](parted-server-revokes-nothing.md) | a lapsed lease resumes, though a server shows lost history | open |
| [review-waits-for-a-slow-voter](review-waits-for-a-slow-voter.md) | a server with a failing disk takes minutes to replace | open |
| [restore-forgets-later-safeguards](restore-forgets-later-safeguards.md) | a restore forgets a quorum or the failsafe that came after the backup | narrowed |
| [redis-standby-confirms-from-memory](redis-standby-confirms-from-memory.md) | just after a full copy, a standby confirms writes that a restart does not load | open |
| [redis-retry-confirms-a-lost-write](redis-retry-confirms-a-lost-write.md) | from Redis 7.2, WAIT confirms a repeated write that changed nothing | open |
| [pg-quorum-is-undercut](pg-quorum-is-undercut.md) | a PostgreSQL session can be confirmed with no standby | open for a session that asks for it |
| [pg-link-is-not-exclusive](pg-link-is-not-exclusive.md) | another server can confirm commits in a member's name | open |
| [pg-fork-started-by-hand](pg-fork-started-by-hand.md) | a standby that was written to, and then started without `hold`, passes for sound | narrowed |
| [pg-reset-is-recycled](pg-reset-is-recycled.md) | a primary that was reset leads once its first record has been recycled | open |
| [pg-cancelled-commit](pg-cancelled-commit.md) | a retry confirmed a commit whose wait for a standby was cancelled | open under the driver |
| [pg-overridden-quorum](pg-overridden-quorum.md) | `alter system` let a primary commit alone for a second or two | narrowed to one check |
| [redis-acl-load](redis-acl-load.md) | ACL LOAD locked the standbys out, and let a stranger confirm writes | narrowed to one check |
| [leader-stays-behind](leader-stays-behind.md) | a slow leader never finished a zone's failover | four causes fixed; a zone's return can still swamp a starved leader |
| [burst-takes-several-turns](burst-takes-several-turns.md) | a burst of calls is no longer taken in one turn | fixed for renewals |
| [lease-never-ends](lease-never-ends.md) | elections keep alive a lease that nobody renews | open |
| [python-busy-threads](python-busy-threads.md) | a Python node's leases lapse while many of its program's threads compute | open |
| [stopped-database-delays-a-move](stopped-database-delays-a-move.md) | a move takes 5 s more if the demotion stops the database | by design |
| [shares-add-up](shares-add-up.md) | a few certificates together filled a class of calls | open |
| [stranger-delays-handshakes](stranger-delays-handshakes.md) | anybody who reaches a port can delay its new connections | open |
| [repeats](repeats.md) | a call with no request id can take effect twice | open |
| [lone-stranger-captures-a-node](lone-stranger-captures-a-node.md) | a node with no id joins another cluster that has most of its addresses | fixed for one address |
| [lost-history-is-remembered](lost-history-is-remembered.md) | before a loss is accepted, a retired server can stop the cluster | open |
| [resumed-memory-image](resumed-memory-image.md) | a server that is resumed from an old image of its memory votes on what it has forgotten | fixed where the hypervisor counts resumes; otherwise open |
| [census-excuses-a-voter](census-excuses-a-voter.md) | an old disk beside one that was set aside loses writes unnoticed | fixed for damaged data; open for two old disks |
| [rot-in-the-tail](rot-in-the-tail.md) | damage to the last writes of a majority's logs passes for a crash | fixed but for the last write, which is open |
| [majority-moved-at-once](majority-moved-at-once.md) | the originals of a majority that was moved by snapshots can serve again | fixed where volumes or machines have ids; otherwise open |
| [lost-history-goes-unseen](lost-history-goes-unseen.md) | after a loss of history, callers that knew nothing of it are served | grants stop once it shows; until then open |
| [cancel-gives-up-on-slow-disks](cancel-gives-up-on-slow-disks.md) | `cluster cancel` with nothing in flight gave up when syncs took 2 s | open |
| [census-waits](census-waits.md) | a sound majority can wait for an operator | open |
| [old-majority-of-an-earlier-configuration](old-majority-of-an-earlier-configuration.md) | old disks from before a growth can be a majority of the cluster as it was | fixed where volumes have new ids; otherwise open |
| [pg-resumed-memory-image](pg-resumed-memory-image.md) | a PostgreSQL node that is resumed from an old image of its memory vouches for old WAL | fixed, as far as it can be |
| [reboot-beside-a-dead-server](reboot-beside-a-dead-server.md) | a majority that needs a rebooted server waits for the dead one | open |
| [power-cut-beside-a-vanished-voter](power-cut-beside-a-vanished-voter.md) | after a power cut, the others wait for a voter whose data has gone without a trace | open |
| [restart-beside-a-sick-leader](restart-beside-a-sick-leader.md) | a healthy majority that had restarted waited for a sick leader for ever | partly fixed |
| [patience-outlasts-its-cause](patience-outlasts-its-cause.md) | limits that had doubled in an outage stayed doubled for minutes | partly fixed |
| [old-pauses-keep-a-leader](old-pauses-keep-a-leader.md) | a follower's past pauses keep a failed leader in office | partly fixed |
| [unconfirmed-without-an-id](unconfirmed-without-an-id.md) | on very slow disks a write with no request id may never be confirmed | partly fixed |
| [squeezes-lose-leases](squeezes-lose-leases.md) | servers with the CPU for six heartbeats a ttl still lose leases | partly fixed |
| [calm-returns-late](calm-returns-late.md) | after a deep squeeze, calm can return a second late | open |
| [election-outlasts-a-lease](election-outlasts-a-lease.md) | on very slow disks short leases lapse while a leader is elected | open |
| [join-waits](join-waits.md) | with no majority `Join` waits for as long as its context | open |
| [deposed-leader-is-tried-first](deposed-leader-is-tried-first.md) | after an election, a node's calls go to the old leader first | open |
| [held-open-in-slices](held-open-in-slices.md) | a server that runs in slices keeps calls open for over 2 s | open |
| [election-before-suspicion](election-before-suspicion.md) | an election just after a node's death prolongs its leases | open |
| [lagging-voter](lagging-voter.md) | if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up | partly fixed |
| [slow-read-of-the-log](slow-read-of-the-log.md) | one read of a log that hung stopped every write | partly fixed |
| [sick-leaders-in-a-row](sick-leaders-in-a-row.md) | each of several sick leaders has to be tried, and that can take over 2 s | partly fixed |
| [saturated-leader-stays](saturated-leader-stays.md) | a saturated leader that cannot commit stays for a second | open |
| [large-write-on-thin-links](large-write-on-thin-links.md) | a value that takes a second to pass between servers is never seen to be written | partly fixed |
| [full-links-lose-leases](full-links-lose-leases.md) | a failover on links that are far too narrow loses healthy leases | open |
| [stuttering-majority](stuttering-majority.md) | a majority whose link delivered in bursts elected nobody | partly fixed |
| [full-size-waits](full-size-waits.md) | at full size some workloads have waits of over 2 s | open |
| [lossy-leader-stays](lossy-leader-stays.md) | calls wait for a lossy leader, and long round trips have relayed writes refused | partly fixed |
| [too-many-heartbeats](too-many-heartbeats.md) | far more heartbeats than the servers can carry lose leases | open |
| [first-start-stalls](first-start-stalls.md) | a large fleet's first start stalled on narrow links | open |
| [starved-hold](starved-hold.md) | hundreds of databases on too few cores starve their own `hold` | open |
| [mariadb-cancelled-commit](mariadb-cancelled-commit.md) | a `KILL` makes MariaDB confirm a commit that no standby has | open, narrowed |
| [mariadb-old-hold-counts-asides](mariadb-old-hold-counts-asides.md) | in an upgrade, a MariaDB standby with the earlier `hold` can win though it is behind | open |
| [mariadb-server-forks-itself](mariadb-server-forks-itself.md) | a MariaDB standby needs a rebuild for a statement that no administrator gave | open |
| [mariadb-applier-deadlocks](mariadb-applier-deadlocks.md) | a MariaDB standby's parallel applier can wait for itself | open |
| [stuck-standby-is-healthy](stuck-standby-is-healthy.md) | `health --strict` passes beside a standby that cannot take over | open |
| [redis-writable-standby-keeps-its-writes](redis-writable-standby-keeps-its-writes.md) | a Redis standby keeps keys that no holder wrote | narrowed to what no look sees |
| [mariadb-first-write-locks-standbys-out](mariadb-first-write-locks-standbys-out.md) | a new shard that is written to before any standby connects can hang for good | open |
| [mariadb-crash-in-ddl-bars-a-start](mariadb-crash-in-ddl-bars-a-start.md) | a MariaDB primary that crashes with DDL logged behind a waiting commit does not start | open, narrowed |
| [mariadb-retry-confirms-a-lost-row](mariadb-retry-confirms-a-lost-row.md) | a new MariaDB primary answers a retry by a row that only it has | open |
| [mariadb-needs-a-rebuild](mariadb-needs-a-rebuild.md) | a MariaDB that is killed in its promotion has forked by its token | open |
| [stay-costs-an-election](stay-costs-an-election.md) | a transfer to the sitting leader costs an election after one that failed | open |
| [drain-approves-a-paused-shard](drain-approves-a-paused-shard.md) | a drain succeeds for the only complete standby of a paused shard that has no primary | open |
| [restored-drain-cannot-be-rebuilt](restored-drain-cannot-be-rebuilt.md) | after a restore, the advice about a node that was drained does nothing | open |
| [gaps-before-the-upgrade](gaps-before-the-upgrade.md) | a new version's safeguards begin only with `cluster upgrade` | open |
| [election-clears-a-bad-standby](election-clears-a-bad-standby.md) | a new leader takes a standby that was known to be bad for a sound one | open |
| [restored-cluster-is-healthy](restored-cluster-is-healthy.md) | a restored cluster is healthy though no node has returned | open |
| [machines-differ-unseen](machines-differ-unseen.md) | a copied address goes unseen until a failover stops all writes | open |
| [restarted-primary-stays-primary](restarted-primary-stays-primary.md) | a primary that has restarted as a standby keeps its lease | open |
| [health-misses-dead-replicas](health-misses-dead-replicas.md) | under hooks, a standby that hangs counts as sound | open |
| [clients-cannot-reach-the-primary](clients-cannot-reach-the-primary.md) | a primary that its clients cannot reach stays | open |
| [unreachable-sponsors-count](unreachable-sponsors-count.md) | a shard counts as covered though its holder cannot reach a sponsor | open |
| [router-keeps-an-old-map](router-keeps-an-old-map.md) | a router keeps the map of a history that has been lost | open |
| [digests-have-gaps](digests-have-gaps.md) | a state that differs is found late, and some records are never compared | open |
| [drain-counts-are-inexact](drain-counts-are-inexact.md) | a large drain understates its stranded shards | open |
| [upgrade-steps-are-untrue](upgrade-steps-are-untrue.md) | `tenure version` passes an environment that the service refuses | open |
| [nodes-believe-a-banned-server](nodes-believe-a-banned-server.md) | only servers refuse a banned server's certificate | open |
| [backups-need-a-key](backups-need-a-key.md) | a backup is neither encrypted nor signed by default | open |
| [banned-node-fills-a-sponsor](banned-node-fills-a-sponsor.md) | one node can make a sponsor refuse every true holder | open |
| [one-node-stops-grants](one-node-stops-grants.md) | one node's false stamp stops grants | open |
| [ban-limits](ban-limits.md) | a ban can be forgotten, or fail to apply | open |
| [drivers-use-no-tls](drivers-use-no-tls.md) | replication under a driver is not encrypted | open |
| [health-port-is-open](health-port-is-open.md) | the shipped health port answers anybody | open |
| [entry-is-too-large-to-send](entry-is-too-large-to-send.md) | one accept can make an entry that no link carries | open |
| [restored-bans-stop-the-founders](restored-bans-stop-the-founders.md) | a restored cluster's own bans can cover its founders | open |
| [sigterm-gives-a-position-no-time](sigterm-gives-a-position-no-time.md) | an orderly stop leaves a shard unled if the position hook is slow | open |
| [failing-replica-keeps-the-shard](failing-replica-keeps-the-shard.md) | a replica that stores its token and then fails keeps all others out | open |
| [quorum-waits-after-restarts](quorum-waits-after-restarts.md) | a quorum waits if its primary is lost just after its standbys restart | open |
| [hung-promotion-waits](hung-promotion-waits.md) | an interrupted promotion leaves a shard unled for a minute | open |
| [busy-primary-is-deposed](busy-primary-is-deposed.md) | a primary that is only slow is deposed | open |
| [one-watchdog-ends-all](one-watchdog-ends-all.md) | the watchdog's death ends every reign on its machine | open |
| [resume-outruns-the-check](resume-outruns-the-check.md) | a pause that ends just after a quick restart does not prevent the failover | open |
| [servers-outgrow-a-container](servers-outgrow-a-container.md) | servers do not keep to a small memory limit | open |
| [memory-creeps](memory-creeps.md) | a server's memory rises for hours | open |
| [commands-behind-a-balancer](commands-behind-a-balancer.md) | commands do not work through a load balancer | open |
| [censuses-pause](censuses-pause.md) | a sound majority can have no leader for seconds after reboots | open |
| [new-lease-has-no-sponsors](new-lease-has-no-sponsors.md) | an outage stops a lease that has yet to get its sponsors | open |
| [dead-sponsor-stops-the-shard](dead-sponsor-stops-the-shard.md) | one dead sponsor stops a shard in an outage | open |
| [suspicion-has-one-threshold](suspicion-has-one-threshold.md) | a brief suspicion stops a covered holder, and a slow log delays a true one | open |
| [sponsored-holder-stops](sponsored-holder-stops.md) | a covered holder is revoked on a path that flaps, or stops on a dead connection | open |
| [revocation-stops-other-shards](revocation-stops-other-shards.md) | a revocation just before an outage stops the holder's other shards | open |
| [slow-disks-prolong-a-dead-lease](slow-disks-prolong-a-dead-lease.md) | on slow disks, each election prolongs a dead node's leases | open |
| [forgiven-pause-lapses](forgiven-pause-lapses.md) | a pause that the manual forgives can cost a lease | open |
| [slow-at-full-size](slow-at-full-size.md) | mass events at 2 million shards take two to four times their targets | open |
| [real-machine-misses](real-machine-misses.md) | after the leader's loss, full links starve the log | open |
| [fleet-dials-hard](fleet-dials-hard.md) | a large fleet dials dead servers without let-up | open |
| [orderly-stop-with-many-candidates](orderly-stop-with-many-candidates.md) | an orderly stop costs the cube of the number of candidates | open |
| [lost-region-waits](lost-region-waits.md) | the loss of the leader's region keeps calls for over 2 s | open |
| [untraced-reports](untraced-reports.md) | some reports have no known cause | open |
| [stamps-have-gaps](stamps-have-gaps.md) | a node's stamp can miss a small loss of history | open |
| [sync-marker-is-fooled](sync-marker-is-fooled.md) | an old volume can pass for the current one | open |
| [restart-in-a-promotion](restart-in-a-promotion.md) | a winner that loses its tail while it is being promoted leads without it | open in part |
| [unmounted-volume-is-blank](unmounted-volume-is-blank.md) | a PostgreSQL whose volume was not mounted answered as an empty replica | open in part |
| [clone-deposes-the-primary](clone-deposes-the-primary.md) | an old image of a machine took the live primary's name | open in part |
| [clocks-over-one-percent](clocks-over-one-percent.md) | a time daemon's slew could make two holders | open in part |
| [certificate-for-all-shards](certificate-for-all-shards.md) | a certificate reached every shard though nobody had asked for that | open in part |
| [full-disks](full-disks.md) | one node's puts filled every disk, and no server could start again | open in part |
| [newcomer-with-a-blocked-port](newcomer-with-a-blocked-port.md) | a newcomer that the servers could not link with was accepted, and stayed a learner | open |
| [hung-spare-holds-up-healing](hung-spare-holds-up-healing.md) | a spare that answers and never catches up keeps the others from being tried | open in part |
| [doubt-stops-a-failover](doubt-stops-a-failover.md) | a shard waits for an operator though its furthest replica is sound | open in part |
| [pg-cut-off-holder](pg-cut-off-holder.md) | a node that could reach neither peer kept the lease for a minute, with no primary | open in part |
| [one-name-demotes-patroni](one-name-demotes-patroni.md) | one sick server of three left PostgreSQL with no primary | open in part |
| [old-hold-cannot-restart](old-hold-cannot-restart.md) | nodes of e249da6 cannot register twice under one name | open |
| [frozen-in-turn](frozen-in-turn.md) | real servers that were frozen for over a second, and never ran together, did not elect | open |
| [writes-stay-with-a-deposed-leader](writes-stay-with-a-deposed-leader.md) | one node's writes waited 3.2 s after a lossy leader was replaced | open in part |
| [volume-snapshot-shares-a-berth](volume-snapshot-shares-a-berth.md) | a snapshot of a state volume retracted its original's promises | open in part |

## Fixed

| bug | what went wrong | now |
|---|---|---|
| [pg-rebuild-outruns-the-start](pg-rebuild-outruns-the-start.md) | a crashed fork was copied whole, though it could have been rewound | fixed |
| [can-stop-approves-an-unled-shard](can-stop-approves-an-unled-shard.md) | `can-stop` approved the only complete standby of a shard that had no primary | fixed |
| [can-stop-approves-a-splitting-holder](can-stop-approves-a-splitting-holder.md) | `can-stop` approved the holder of a shard that was being split | fixed |
| [refusal-names-another-teams-node](refusal-names-another-teams-node.md) | a refusal told one team of another team's node | fixed |
| [newcomer-outvotes-the-sound-server](newcomer-outvotes-the-sound-server.md) | a damaged state and its copy made the sound server delete its data | fixed |
| [digest-shares-the-checksums-blind-spot](digest-shares-the-checksums-blind-spot.md) | damage that passed a file's checksum passed the digests too | fixed |
| [import-again-undoes-a-delete](import-again-undoes-a-delete.md) | a repeated import brought back keys that clients had deleted | fixed |
| [etcd-json-drops-unknown-enums](etcd-json-drops-unknown-enums.md) | a misspelt comparison ran as another | fixed |
| [restart-spoils-the-last-position](restart-spoils-the-last-position.md) | a restart around a demotion lost writes in planned work | fixed |
| [resumed-lease-ignores-a-restart](resumed-lease-ignores-a-restart.md) | a lapsed lease resumed on a replica that had lost its tail | fixed |
| [python-dead-replica-stops-its-shard](python-dead-replica-stops-its-shard.md) | a Python node could not say that its replica was down | fixed |
| [live-node-loses-its-name](live-node-loses-its-name.md) | an election, or renewing by name, let a second process take a live node's name | fixed |
| [widened-certificate-is-not-used](widened-certificate-is-not-used.md) | a node's old sessions were refused its new shards, and could end it | fixed |
| [redis-standbys-cannot-log-in](redis-standbys-cannot-log-in.md) | under TLS or dual channels, no Redis standby ever followed | fixed |
| [unset-quorum-loses-writes](unset-quorum-loses-writes.md) | a shard that was added with a member off had no quorum in the cluster | fixed |
| [first-choice-has-no-quorum](first-choice-has-no-quorum.md) | a laggard won the first choice, or the first after a restore | fixed |
| [empty-standby-wipes-the-primary](empty-standby-wipes-the-primary.md) | with no quorum, an empty standby won and the primary copied it | fixed |
| [upgrade-reads-no-holder](upgrade-reads-no-holder.md) | on a quiet cluster, the upgrade had no holder read | fixed |
| [former-primary-boots-first](former-primary-boots-first.md) | with no quorum, a former primary led and its successor's reign was erased | fixed |
| [misspelt-shard-leads-beside-its-primary](misspelt-shard-leads-beside-its-primary.md) | one typing mistake made two primaries | fixed |
| [final-position-is-passed](final-position-is-passed.md) | a final position counted though a replica had more of that epoch | fixed |
| [max-lag-is-believed-unmeasured](max-lag-is-believed-unmeasured.md) | a standby far behind won, because the reports had stopped unnoticed | fixed |
| [move-under-max-lag-loses-writes](move-under-max-lag-loses-writes.md) | a move lost writes if the demotion was slow | fixed |
| [move-after-a-bounded-loss-unleads-the-shard](move-after-a-bounded-loss-unleads-the-shard.md) | a handover waited for a dead reign's number | fixed |
| [crash-loosens-max-lag](crash-loosens-max-lag.md) | the strictest bound ended with the node that had asked for it | fixed |
| [withdrawal-drops-the-final-position](withdrawal-drops-the-final-position.md) | a final position went with the last candidacy | fixed |
| [quorum-omits-a-stopped-replica](quorum-omits-a-stopped-replica.md) | `lease quorum` left out a replica, or a whole shard, that was stopped | fixed |
| [removed-quorum-cannot-return](removed-quorum-cannot-return.md) | an operator removed a quorum that `hold` would not set again | fixed |
| [first-node-wins-after-a-restore](first-node-wins-after-a-restore.md) | a restored shard went to whichever node stood first | fixed |
| [accepted-loss-promotes-a-laggard](accepted-loss-promotes-a-laggard.md) | after `cluster accept-loss` an unbarred laggard won, or a fork | fixed |
| [lapsed-lease-resumes-beside-a-bar](lapsed-lease-resumes-beside-a-bar.md) | an old primary led again beside its successor, after lost history had shown | fixed |
| [upgrade-forgets-forks](upgrade-forgets-forks.md) | what kept a fork out of an older version became no mark | fixed |
| [no-way-out-before-the-upgrade](no-way-out-before-the-upgrade.md) | until `cluster upgrade`, no command gave a waiting shard a holder | fixed |
| [quorum-takes-a-stale-token](quorum-takes-a-stale-token.md) | a deposed holder's call for a quorum succeeded | fixed |
| [reused-id-passes-for-the-last-holder](reused-id-passes-for-the-last-holder.md) | a new node inherited a forgotten holder's right to a forbidden zone | fixed |
| [late-accepted-loss-deposes-the-primary](late-accepted-loss-deposes-the-primary.md) | a delayed `move --accept-loss` gave up a later holder's writes | fixed |
| [revoked-holder-is-passed-over](revoked-holder-is-passed-over.md) | a revoked primary that was slow to answer lost its writes | fixed |
| [restarted-member-never-counts](restarted-member-never-counts.md) | a restarted member never counted again | fixed |
| [json-standby-is-told-to-stop-receiving](json-standby-is-told-to-stop-receiving.md) | a JSON standby never reached a final position | fixed |
| [can-stop-ignores-marks](can-stop-ignores-marks.md) | `can-stop` approved a holder whose only standby was marked | fixed |
| [stopped-shards-are-healthy](stopped-shards-are-healthy.md) | with every node stopped, nothing reported an unled shard | fixed |
| [health-forgets-risks](health-forgets-risks.md) | `health --strict` passed while a new leader had yet to count | fixed |
| [force-comes-from-a-setting](force-comes-from-a-setting.md) | a setting that was meant for a ban forced a retirement | fixed |
| [pg-dump-rolls-back-the-epoch](pg-dump-rolls-back-the-epoch.md) | a restored dump gave a lagging standby the highest epoch | fixed |
| [pg-url-of-another-machine](pg-url-of-another-machine.md) | one machine answered for the quorum with the position of another | fixed |
| [pg-fork-wins](pg-fork-wins.md) | a replica that had been promoted by hand, reset or forked was believed | fixed |
| [pg-unlogged-tables-are-emptied](pg-unlogged-tables-are-emptied.md) | the first start under `hold` emptied unlogged tables | fixed |
| [pg-rebuild-hits-another-shard](pg-rebuild-hits-another-shard.md) | one shard's rebuild replaced another's data | fixed |
| [pg-healthy-standby-cannot-lead](pg-healthy-standby-cannot-lead.md) | a PostgreSQL shard was healthy, and its failover never ended | fixed |
| [pg-database-never-comes-back](pg-database-never-comes-back.md) | a PostgreSQL replica stayed down, or was never rebuilt | fixed |
| [pg-old-slot-fills-the-disk](pg-old-slot-fills-the-disk.md) | a former primary's slots kept WAL for ever | fixed |
| [pg-replaced-machine-still-confirms](pg-replaced-machine-still-confirms.md) | a replaced machine, or a copy, confirmed commits in a member's name | fixed |
| [pg-locked-catalog](pg-locked-catalog.md) | no PostgreSQL standby gives a position if the dead primary had a catalog locked | fixed |
| [joint-stop-leaves-it-unled](joint-stop-leaves-it-unled.md) | a shard waited for a database that had been stopped together with its hold | fixed |
| [standby-is-presumed-sound](standby-is-presumed-sound.md) | a standby that had never followed counted as sound after each change of holder or restart | fixed |
| [reload-verifies-nothing](reload-verifies-nothing.md) | one wrong line stopped its shard at once, or every shard at the next start | fixed |
| [redis-replaced-machine-still-confirms](redis-replaced-machine-still-confirms.md) | a replaced machine's Redis went on confirming in its successor's name | fixed |
| [redis-standby-ignores-errors](redis-standby-ignores-errors.md) | a standby confirmed commands that it had failed to run | fixed |
| [fenced-hold-resumes-a-restarted-database](fenced-hold-resumes-a-restarted-database.md) | with no pids hook, a lease resumed on a database that had lost writes | fixed |
| [hold-stops-with-a-lapsed-lease](hold-stops-with-a-lapsed-lease.md) | an orderly stop after a lapse gave no last position | fixed |
| [hold-reads-past-a-restart](hold-reads-past-a-restart.md) | the position of a database that had ended in its demotion was logged as final | fixed |
| [quorum-is-not-undone](quorum-is-not-undone.md) | a quorum that was taken out of the file stayed in the database | fixed |
| [foreign-data-is-touched](foreign-data-is-touched.md) | another shard's data, or data from before Tenure, was overwritten, relabelled or adopted | fixed |
| [primary-outside-its-quorum](primary-outside-its-quorum.md) | a reload gave a primary a quorum of which it was no member | fixed |
| [no-quorum-by-default](no-quorum-by-default.md) | a driver's shard had no quorum unless it was given one, and nothing said so | fixed |
| [redis-commands-lose-writes](redis-commands-lose-writes.md) | FUNCTION FLUSH or CONFIG REWRITE on a primary could lose confirmed writes | fixed |
| [redis-fork-wins](redis-fork-wins.md) | a Redis standby that was promoted by hand offered its own writes as the holder's | fixed |
| [winner-refuses-the-former-quorum](winner-refuses-the-former-quorum.md) | no driver could be promoted under a quorum that only a leading holder could change | fixed |
| [redis-tls-files-stop-a-standby](redis-tls-files-stop-a-standby.md) | a standby followed nobody if its TLS files were newer than what Redis had loaded | fixed |
| [redis-acl-load-undoes-a-claim](redis-acl-load-undoes-a-claim.md) | ACL LOAD let a replaced machine confirm writes for the rest of the reign | fixed |
| [redis-failover-strands-the-primary](redis-failover-strands-the-primary.md) | after Redis's own FAILOVER, the former primary never followed again | fixed |
| [redis-standby-counts-twice](redis-standby-counts-twice.md) | under three copies, a standby that reconnected was counted twice | fixed |
| [redis-final-save-is-killed](redis-final-save-is-killed.md) | a Redis that was saving its only copy was taken for hung, and killed | fixed |
| [redis-emptied-standby-votes](redis-emptied-standby-votes.md) | a standby that a failed copy had emptied answered for the quorum as if it had lost nothing | fixed |
| [stuck-shard-is-not-listed](stuck-shard-is-not-listed.md) | a shard that waited for an operator's word was in no list | fixed |
| [second-flag-is-dropped](second-flag-is-dropped.md) | three commands succeeded though they had dropped a part of what was typed | fixed |
| [busy-node-misses-a-notice](busy-node-misses-a-notice.md) | a node that always had an acquire in the log was never told again | fixed |
| [busy-team-loses-its-leases](busy-team-loses-its-leases.md) | a caller's reads on other connections end its own leases, beyond 16 | fixed |
| [own-reads-cost-the-lease](own-reads-cost-the-lease.md) | large reads on a narrow link filled both of a node's sessions | fixed |
| [large-read-pins-a-bad-follower](large-read-pins-a-bad-follower.md) | large reads keep a node's writes at a server with a bad link | fixed |
| [large-writes-refused](large-writes-refused.md) | a burst of large writes is refused by an idle cluster's client | fixed |
| [large-reads](large-reads.md) | many large reads waited for seconds, and were not refused | fixed |
| [etcd-flood-closes-connections](etcd-flood-closes-connections.md) | hundreds of large requests at once cost their connections | fixed |
| [positions-crowd-out-heartbeats](positions-crowd-out-heartbeats.md) | thousands of readings keep a starved Go node from its heartbeats | fixed |
| [restarted-servers-are-waited-for](restarted-servers-are-waited-for.md) | a node waited on connections that their machines had forgotten | fixed |
| [drained-former-primary-wins-at-8](drained-former-primary-wins-at-8.md) | before an upgrade, a drained former primary beats a drained standby | fixed |
| [late-reshape-at-8](late-reshape-at-8.md) | at version 8 a delayed reshape begins after a cancel that found nothing | fixed |
| [recover-at-8-forgets-max-lag](recover-at-8-forgets-max-lag.md) | a backup at version 8 has no known positions | fixed |
| [old-python-close-pages](old-python-close-pages.md) | the orderly close of an old Python node counts as a death | closed: those clients are not supported |
| [heir-of-a-paused-shard-doubts-nobody](heir-of-a-paused-shard-doubts-nobody.md) | a fork won after a loss had been accepted for a paused shard | fixed |
| [failed-grant-ends-a-doubt](failed-grant-ends-a-doubt.md) | a grant whose promotion failed ended its node's doubt for good | fixed |
| [forget-ends-a-doubt](forget-ends-a-doubt.md) | a former primary that had been forgotten came back undoubted | fixed |
| [lapsed-promotion-vouches-for-a-fork](lapsed-promotion-vouches-for-a-fork.md) | a promotion that lapsed or was revoked let a former primary beat its successor | fixed |
| [stopped-holder-is-forgotten](stopped-holder-is-forgotten.md) | a former primary kept a shard unled beside replicas that were just where the holder had stopped | fixed |
| [large-shard-outlasts-the-retire-check](large-shard-outlasts-the-retire-check.md) | a very large shard is never retired within the timeout | fixed |
| [abandoned-primary-wins](abandoned-primary-wins.md) | a primary whose writes were given up came back and won | fixed |
| [late-orders-remain](late-orders-remain.md) | a delayed order can still undo a later one of another kind | fixed |
| [late-retire-crosses-a-restore](late-retire-crosses-a-restore.md) | a copy of a retirement deleted keys that had been restored | fixed |
| [old-successor-drops-the-floor](old-successor-drops-the-floor.md) | a laggard won after an orderly stop, since an older node died in its promotion | fixed |
| [abandoned-passes-the-floor](abandoned-passes-the-floor.md) | a former primary passed its successor's floor by its old position | fixed |
| [sound-standby-is-abandoned](sound-standby-is-abandoned.md) | a rebuilt replica with every write was passed over | fixed |
| [overtaken-primary-is-believed](overtaken-primary-is-believed.md) | a drained former primary won once its successor had overtaken it | fixed |
| [abandoned-is-cleared-in-passing](abandoned-is-cleared-in-passing.md) | an abandoned replica was believed again when the holder passed it | fixed |
| [drain-at-8-keeps-nobody-out](drain-at-8-keeps-nobody-out.md) | before the upgrade, a drained former primary won | fixed |
| [drained-old-primary-moves-and-wins](drained-old-primary-moves-and-wins.md) | a drained former primary was believed because it replayed its own log | fixed |
| [level-standby-stays-abandoned](level-standby-stays-abandoned.md) | a standby that was level with its holder could not succeed it | fixed |
| [planned-work-ends-unled](planned-work-ends-unled.md) | a drain deposed a primary, and then waited for an operator | fixed |
| [rolling-restart-ends-unled](rolling-restart-ends-unled.md) | a quick rolling restart waited for an operator | fixed |
| [stalled-standby-is-a-witness](stalled-standby-is-a-witness.md) | a stalled standby vouched for a holder that understated its position | fixed |
| [death-in-a-promotion-drops-the-floor](death-in-a-promotion-drops-the-floor.md) | a laggard won after an orderly stop and a death in the next promotion | fixed |
| [stale-floor-outlives-a-reign](stale-floor-outlives-a-reign.md) | a shard waited for the position of the holder before last | fixed |
| [elections-depose-an-old-hold](elections-depose-an-old-hold.md) | each new leader asked a healthy primary once more, until it stepped down | fixed |
| [orderly-stop-is-never-doubted](orderly-stop-is-never-doubted.md) | a former primary that had stopped with no position beat the replicas that had later writes | fixed |
| [old-report-clears-a-former-primary](old-report-clears-a-former-primary.md) | an old report passed for proof that a holder had never written | fixed |
| [drained-standby-is-never-chosen-at-8](drained-standby-is-never-chosen-at-8.md) | before `cluster upgrade`, a shard with only drained standbys stayed unled | fixed |
| [slow-heartbeat-stops-a-failover](slow-heartbeat-stops-a-failover.md) | a dead holder with a long heartbeat was taken to have ignored its probes | fixed |
| [dispute-names-the-wrong-node](dispute-names-the-wrong-node.md) | the reason for a wait called the wrong node the furthest | fixed |
| [unmeasured-though-it-never-led](unmeasured-though-it-never-led.md) | a kept lease or a long demotion stopped a failover under a max_lag | fixed |
| [hold-and-watchdog-gone](hold-and-watchdog-gone.md) | with both killed or frozen, a database led beside its successor for ever | fixed |
| [pids-of-a-container](pids-of-a-container.md) | `--pids` took a container's first process, which its signal cannot kill | fixed |
| [undated-registration](undated-registration.md) | a delayed registration with no `if_none_since` supersedes the live process | fixed |
| [edges-of-a-bar](edges-of-a-bar.md) | a node could lose its evidence of a fork, or be barred for a loss that had been accepted | fixed |
| [hold-reaps-nothing](hold-reaps-nothing.md) | as a container's first process, `hold` left zombies | fixed |
| [pg-full-house](pg-full-house.md) | a full `max_connections` made a sound primary fail over again and again | fixed |
| [pg-group-writable](pg-group-writable.md) | a change of modes stopped all three PostgreSQL servers for good | fixed |
| [pg-leaks-dev-shm](pg-leaks-dev-shm.md) | each killed PostgreSQL left its files in `/dev/shm` | fixed |
| [runs-of-terms](runs-of-terms.md) | a sick server is elected again and again beside a slow voter | fixed |
| [copies-of-a-registration-differ](copies-of-a-registration-differ.md) | two copies of one registration got different answers | fixed |
| [two-stuck-followers](two-stuck-followers.md) | a new Go node went from one stuck follower to another | fixed |
| [survey-loses-its-connection](survey-loses-its-connection.md) | `cluster status` said that a running server did not answer | fixed |
| [emptied-by-demotion-ends-the-wait](emptied-by-demotion-ends-the-wait.md) | a holder that its demotion had emptied let a laggard win | fixed |
| [furthest-is-taken-for-abandoned](furthest-is-taken-for-abandoned.md) | a drain passed over the furthest replica | fixed |
| [planned-work-ends-behind](planned-work-ends-behind.md) | a drain lost writes if the old primary was slow to come back | fixed |
| [drain-deposes-after-an-election](drain-deposes-after-an-election.md) | a primary is demoted though no standby can take over | fixed |
| [first-to-restart-wins](first-to-restart-wins.md) | a node that is slow to restart counts as dead | fixed |
| [laggard-keeps-its-share](laggard-keeps-its-share.md) | a replica that never catches up leaves the other nodes uneven | fixed |
| [etcd-deletes-free-no-room](etcd-deletes-free-no-room.md) | on full disks, deleting a small keyspace does not let puts resume | fixed |
| [moved-watch-misses-a-delete](moved-watch-misses-a-delete.md) | a watch that is carried over from etcd can silently lack events | fixed |
| [receipts-fill-the-disks](receipts-fill-the-disks.md) | deletes that also read stopped every server on full disks | fixed |
| [one-team-fills-the-keyspace](one-team-fills-the-keyspace.md) | one certificate took all the room for etcd's keys | fixed |
| [resumed-watches-stall-all-routers](resumed-watches-stall-all-routers.md) | one connection stopped another team's routers for 45 s | fixed |
| [resumed-watches-fill-memory](resumed-watches-fill-memory.md) | one reader's resumed watches took gigabytes | fixed |
| [prefix-is-split-at-a-comma](prefix-is-split-at-a-comma.md) | a prefix with a comma became two wider ones | fixed |
| [certificate-cannot-be-banned](certificate-cannot-be-banned.md) | a certificate whose name had a space was served, and could not be banned | fixed |
| [banned-node-writes-through-a-deaf-follower](banned-node-writes-through-a-deaf-follower.md) | a follower that had not heard of a ban relayed the banned node's writes | fixed |
| [narrowed-again-keeps-a-lease](narrowed-again-keeps-a-lease.md) | a node that was fenced again kept another team's shard | fixed |
| [move-meets-a-vacancy](move-meets-a-vacancy.md) | a planned move accepted a loss because it came a moment late | fixed |
| [drained-furthest-is-passed-over](drained-furthest-is-passed-over.md) | a drained standby with every write lost to a laggard | fixed |
| [unfit-node-acquires](unfit-node-acquires.md) | a Go node won a new lease after it had stood as unfit | fixed |
| [hung-promotion-is-green](hung-promotion-is-green.md) | the status called a shard led while its promotion hung | fixed |
| [dead-node-is-never-forgotten](dead-node-is-never-forgotten.md) | on slow disks a dead node was "being heard from" | fixed |
| [audit-slowness-costs-a-lease](audit-slowness-costs-a-lease.md) | short leases lapse when the leader dies beside a voter that is catching up | fixed |
| [awaited-server-backs-off](awaited-server-backs-off.md) | the only server that could be elected waited longest to open a census | fixed |
| [bar-cuts-a-lease-short](bar-cuts-a-lease-short.md) | a barred node's lease was granted to another while it still led | fixed |
| [draining-standbys-deposes-an-old-hold](draining-standbys-deposes-an-old-hold.md) | asking whether it led deposed an earlier `hold` | fixed |
| [emptied-primary-ends-the-wait](emptied-primary-ends-the-wait.md) | a database that restarted empty was taken for the furthest | fixed |
| [fenced-router-keeps-old-holders](fenced-router-keeps-old-holders.md) | a router named a former holder, and said that it was current | fixed |
| [hedges-add-load-before-a-gap](hedges-add-load-before-a-gap.md) | nodes send more when their followers are first starved | fixed |
| [hung-and-down-wait-for-ever](hung-and-down-wait-for-ever.md) | a wait of 5 s never ended | fixed |
| [late-drain-outlives-a-forget](late-drain-outlives-a-forget.md) | a delayed drain struck the name's next machine | fixed |
| [late-follower-passes-for-current](late-follower-passes-for-current.md) | a router was 1.2 s behind, with an age of 0.01 s | fixed |
| [late-forget-removes-a-drain](late-forget-removes-a-drain.md) | a delayed forget removed a later drain | fixed |
| [late-move-overrides-a-pause](late-move-overrides-a-pause.md) | a delayed move promoted a laggard through a pause | fixed |
| [late-unban-lifts-a-newer-ban](late-unban-lifts-a-newer-ban.md) | a delayed unban lifted a later ban | fixed |
| [late-undo-revives-a-retired-shard](late-undo-revives-a-retired-shard.md) | a delayed undo brought back a shard that had been retired again | fixed |
| [leader-answers-behind-a-watch](leader-answers-behind-a-watch.md) | the leader answered from an older state than a watch had shown | fixed |
| [mended-replica-is-not-waited-for](mended-replica-is-not-waited-for.md) | a replica counted as down after it had been mended | fixed |
| [mixed-follower-reads-behind-a-watch](mixed-follower-reads-behind-a-watch.md) | a read was stale during a rolling upgrade | fixed |
| [old-hung-primary-blocks-failover](old-hung-primary-blocks-failover.md) | a database that was left hung stopped the next failover | fixed |
| [pause-is-confirmed-but-not-made](pause-is-confirmed-but-not-made.md) | a pause of an hour was confirmed, and lasted two seconds | fixed |
| [prefix-refuses-probes](prefix-refuses-probes.md) | a node with a prefix trusts a server that is cut off from the leader | fixed |
| [refused-retire-takes-effect](refused-retire-takes-effect.md) | a retirement was refused, and made | fixed |
| [retire-interrupted](retire-interrupted.md) | an undo brought a shard back with only some of its keys | fixed |
| [second-ban-lifts-the-first](second-ban-lifts-the-first.md) | a second ban let a stolen key work again | fixed |
| [second-move-accepts-the-loss](second-move-accepts-the-loss.md) | a move that was typed twice promoted a laggard | fixed |
| [dispute-is-forgotten](dispute-is-forgotten.md) | a node that had heard of two clusters joined the wrong one when its own server restarted | fixed |
| [first-name-down-no-patroni](first-name-down-no-patroni.md) | with one server of three down, Patroni could not start | fixed |
| [old-retired-server-repeats-events](old-retired-server-repeats-events.md) | after an import, a watch gave the same events over and over | fixed |
| [patient-patroni-stays-with-a-cut-server](patient-patroni-stays-with-a-cut-server.md) | one cut-off server demoted a primary whose `retry_timeout` was 20 s | fixed |
| [slow-step-4-ends-synchronous-mode](slow-step-4-ends-synchronous-mode.md) | a move from etcd could lose committed rows | fixed |
| [two-builds-empty-a-backup](two-builds-empty-a-backup.md) | overlapping backups by two builds left an empty file | fixed |
| [absent-server-never-retires](absent-server-never-retires.md) | retired servers did not answer one that had missed an epoch | fixed |
| [close-outruns-max-lag](close-outruns-max-lag.md) | a closing node gave no position | fixed |
| [crash-after-a-move-drops-max-lag](crash-after-a-move-drops-max-lag.md) | a new process lowered the known position | fixed |
| [drain-fails-beside-a-retired-shard](drain-fails-beside-a-retired-shard.md) | a drain waited for a shard that nobody may have | fixed |
| [drain-is-a-failover](drain-is-a-failover.md) | a release that had been asked for was recorded as unasked | fixed |
| [drain-succeeds-unled](drain-succeeds-unled.md) | a grant was taken for a reign | fixed |
| [forget-drops-max-lag](forget-drops-max-lag.md) | forgetting a node lifted its shards' bounds | fixed |
| [forget-stops-new-databases](forget-stops-new-databases.md) | once any node had been forgotten, no new PostgreSQL database got a primary | fixed |
| [full-mailbox-promotes-laggards](full-mailbox-promotes-laggards.md) | the leader held its own losses against a node | fixed |
| [late-accept-overrides-a-move](late-accept-overrides-a-move.md) | an old invitation beat a confirmed move | fixed |
| [lost-leader-wakes](lost-leader-wakes.md) | a paused leader of a lost history had every working server set its data aside | fixed |
| [move-outlives-a-crashed-database](move-outlives-a-crashed-database.md) | a move was carried out though nothing was handed over | fixed |
| [nameless-aside-still-awaited](nameless-aside-still-awaited.md) | data with no identity was one configuration short | fixed |
| [one-sick-server-makes-all-unready](one-sick-server-makes-all-unready.md) | one bad machine had every `/readyz` say no | fixed |
| [orderly-restarts-are-failures](orderly-restarts-are-failures.md) | closing counted as dying | fixed |
| [orderly-stop-drops-max-lag](orderly-stop-drops-max-lag.md) | a bound was lost while its nodes were closing | fixed |
| [pause-keeps-a-failed-target](pause-keeps-a-failed-target.md) | a pause kept a shard for a node that never led | fixed |
| [pg-damaged-node-never-rejoins](pg-damaged-node-never-rejoins.md) | a node whose server could not start was never cloned | fixed |
| [pg-damaged-wal-keeps-dead-pages](pg-damaged-wal-keeps-dead-pages.md) | a node with damaged WAL rejoined with pages from records that it had lost | fixed |
| [pg-logical-decoding-shows-a-lost-row](pg-logical-decoding-shows-a-lost-row.md) | a logical consumer was told of a commit that was then lost | fixed |
| [pg-new-addresses-stop-the-database](pg-new-addresses-stop-the-database.md) | after a change of address, the last primary disowned its reign | fixed |
| [pg-reset-primary-wins](pg-reset-primary-wins.md) | a primary whose WAL had been reset was promoted, and the sound standbys cloned it | fixed |
| [raft-term-falls-after-a-restore](raft-term-falls-after-a-restore.md) | etcd's term halved | fixed |
| [rebalance-deposes-a-primary](rebalance-deposes-a-primary.md) | `hold` stepped down for a bound that nobody had set | fixed |
| [rebalance-picks-a-laggard](rebalance-picks-a-laggard.md) | standbys that lagged alike counted as caught up | fixed |
| [rebalance-unleads-a-splitting-shard](rebalance-unleads-a-splitting-shard.md) | rebalancing took a retired shard from its holder | fixed |
| [recover-forgets-max-lag](recover-forgets-max-lag.md) | a restored cluster had no known positions | fixed |
| [recover-trusts-a-failed-acceptance](recover-trusts-a-failed-acceptance.md) | `recover` advised a deposed leader's file | fixed |
| [restarted-holder-ends-the-wait](restarted-holder-ends-the-wait.md) | an empty disk passed for the last holder | fixed |
| [restarted-together-not-waited-for](restarted-together-not-waited-for.md) | a standby restarted too quickly to count | fixed |
| [restore-forgets-a-promotion](restore-forgets-a-promotion.md) | a restore made two primaries | fixed |
| [resume-as-typed-fails-over](resume-as-typed-fails-over.md) | `resume` ended a pause before the holder was back | fixed |
| [retire-drops-max-lag](retire-drops-max-lag.md) | a retirement that was undone lifted the bound | fixed |
| [retire-drops-the-promotion-record](retire-drops-the-promotion-record.md) | a retirement and its undo made two primaries | fixed |
| [undo-loses-the-charter](undo-loses-the-charter.md) | a PostgreSQL database whose retirement was undone could not fail over | fixed |
| [accept-loss-promotes-laggards](accept-loss-promotes-laggards.md) | a shard went to whichever barred node came back first | fixed |
| [accept-risk-reaches-another-cluster](accept-risk-reaches-another-cluster.md) | one cluster's operator accepted a risk for another | fixed |
| [backup-to-a-pipe](backup-to-a-pipe.md) | a backup reported success, and went nowhere | fixed |
| [certs-overwrites-keys](certs-overwrites-keys.md) | a bare `tenure certs` replaced the keys in use | fixed |
| [context-cause-passes-for-an-answer](context-cause-passes-for-an-answer.md) | the Go client returned one call's refusal as another's | fixed |
| [etcd-lock-after-a-restore](etcd-lock-after-a-restore.md) | a restore gave a lock to a second holder, and an import lowered revisions | fixed |
| [etcd-session-is-issued-twice](etcd-session-is-issued-twice.md) | a put was confirmed with another server's receipt | fixed |
| [http-address-is-never-checked](http-address-is-never-checked.md) | a server joined whose HTTP port was not where it said | fixed |
| [import-again-ends-a-lease-early](import-again-ends-a-lease-early.md) | a second import left a lease only what the first had | fixed |
| [import-again-reorders-a-lock](import-again-reorders-a-lock.md) | a second import gave a lock two holders | fixed |
| [import-cannot-be-finished](import-cannot-be-finished.md) | large values stopped every second run | fixed |
| [import-into-etcd-succeeds](import-into-etcd-succeeds.md) | an import whose `--to` led to etcd reported success | fixed |
| [setting-accepts-a-loss](setting-accepts-a-loss.md) | a file or a variable gave an operator's word for every move | fixed |
| [killed-backup-stops-the-timer](killed-backup-stops-the-timer.md) | what root's killed backup left stopped every later one | fixed |
| [killed-recover-stops-the-server](killed-recover-stops-the-server.md) | what root's `recover` left behind kept the server from starting | fixed |
| [acceptance-passes-for-a-restore](acceptance-passes-for-a-restore.md) | `accept-loss` made `hold` wait as if an old restore were new | fixed |
| [prune-deletes-the-newest-after-a-loss](prune-deletes-the-newest-after-a-loss.md) | after a loss of history, `backup --keep` kept only one new backup | fixed |
| [recover-in-an-install](recover-in-an-install.md) | `recover` called a sound log damaged | fixed |
| [loss-at-8-repeats-etcd-revisions](loss-at-8-repeats-etcd-revisions.md) | a loss that was accepted at version 8 never raised etcd's revision | fixed |
| [healing-hides-a-lost-history](healing-hides-a-lost-history.md) | healing replaced the only server with the lost writes, and the status fell silent | fixed |
| [rival-censuses-race](rival-censuses-race.md) | two servers that cannot hear each other keep undoing each other's census | fixed |
| [bench-is-kept-for-nobody](bench-is-kept-for-nobody.md) | the only two voters waited 0.8 s for a third to come forward | fixed |
| [commit-hint-has-no-term](commit-hint-has-no-term.md) | a server's copy might win a term that its original has won | fixed |
| [census-crosses-a-seat](census-crosses-a-seat.md) | a server that wakes opens a census on wishes that were already withdrawn | fixed |
| [download-is-never-deleted](download-is-never-deleted.md) | part of a snapshot stayed on disk | fixed |
| [recover-fills-memory](recover-fills-memory.md) | `recover` took 4.5 GB for one key of 1 MB | fixed |
| [learner-is-ready](learner-is-ready.md) | `/readyz` said yes for a server that had no vote | fixed |
| [long-import-loses-keys](long-import-loses-keys.md) | an import succeeded, and a leader's key was gone while its lease lived | fixed |
| [lost-bans-lift-a-newer-ban](lost-bans-lift-a-newer-ban.md) | a list of bans from a lost history took the place of a newer one | fixed |
| [lost-configuration-spreads](lost-configuration-spreads.md) | the cluster adopted a configuration from a lost history | fixed |
| [lost-history-deposes-the-majority](lost-history-deposes-the-majority.md) | a server with a lost history had a working one set its data aside | fixed |
| [lost-history-is-spliced-in](lost-history-is-spliced-in.md) | a server with a lost history rejoined as healthy | fixed |
| [many-reads-never-finish](many-reads-never-finish.md) | 600 open reads of 1 MB on one connection all failed | fixed |
| [many-watches-stop-a-connection](many-watches-stop-a-connection.md) | after 1,024 streams a connection's calls hung | fixed |
| [members-lack-their-urls](members-lack-their-urls.md) | etcd's list of members had no client URLs just after a founding | fixed |
| [move-makes-two-primaries](move-makes-two-primaries.md) | the steps for moving Patroni from etcd passed every check, and two primaries committed | fixed |
| [move-promotes-by-an-old-copy](move-promotes-by-an-old-copy.md) | the advice for a primary that dies in a move lost committed rows | fixed |
| [nodes-keep-a-lost-configuration](nodes-keep-a-lost-configuration.md) | nodes called the servers of the next reshape strangers | fixed |
| [one-batch-stalls-the-port](one-batch-stalls-the-port.md) | another team's put waited 16 s at an idle server | fixed |
| [one-link-keeps-a-seat](one-link-keeps-a-seat.md) | a rebooted voter that reached only the leader never got its seat | fixed |
| [one-team-delays-every-expiry](one-team-delays-every-expiry.md) | a dead client's lease of 10 s lasted 52 | fixed |
| [only-copy-is-overwritten](only-copy-is-overwritten.md) | a snapshot replaced the only disk with the lost writes | fixed |
| [ports-open-before-the-load](ports-open-before-the-load.md) | nodes waited at a server that was still loading its state | fixed |
| [prune-keeps-the-future](prune-keeps-the-future.md) | pruning deleted the newest backups | fixed |
| [python-cancelled-position-ends-the-node](python-cancelled-position-ends-the-node.md) | one cancelled query ended a node | fixed |
| [python-cannot-restart](python-cannot-restart.md) | no Python node could start twice under one name | fixed |
| [python-clock-steps-forward](python-clock-steps-forward.md) | a step of the wall clock cut a margin short | fixed |
| [python-close-in-a-handler](python-close-in-a-handler.md) | `close()` could hang in a signal handler | fixed |
| [python-drain-is-a-failover](python-drain-is-a-failover.md) | a Python node's planned handovers were listed as failovers | fixed |
| [python-needs-the-leader](python-needs-the-leader.md) | a node without a session needed a way to the leader itself | fixed |
| [python-needs-the-name-server](python-needs-the-name-server.md) | with the name server dead, an election cost a node its leases | fixed |
| [python-passed-over-in-an-election](python-passed-over-in-an-election.md) | a frozen leader made a healthy standby look dead | fixed |
| [python-positions-block-notices](python-positions-block-notices.md) | slow positions gave every shard to a laggard, or to nobody | fixed |
| [python-renewed-by-a-stranger](python-renewed-by-a-stranger.md) | any web service could renew a lease | fixed |
| [python-takes-a-bad-certificate](python-takes-a-bad-certificate.md) | a botched renewal cost a node its leases at the next election | fixed |
| [python-waits-at-silent-servers](python-waits-at-silent-servers.md) | a silent server cost a healthy node its leases | fixed |
| [python-behind-one-address](python-behind-one-address.md) | a Python node behind a forwarded port was passed over | fixed |
| [python-refuses-bare-ipv6](python-refuses-bare-ipv6.md) | an IPv6 address needed brackets | fixed |
| [conn-keeps-an-old-address](conn-keeps-an-old-address.md) | a Conn never reached a server whose old IP address still answered | fixed |
| [coroner-behind-one-address](coroner-behind-one-address.md) | a will had no address that its node could reach | fixed |
| [ready-without-a-link](ready-without-a-link.md) | every `/readyz` said yes while the leader was needed | fixed |
| [remove-takes-in-a-stranger](remove-takes-in-a-stranger.md) | removing two voters gave a vote to a spare that nobody had named | fixed |
| [repair-skips-the-checks](repair-skips-the-checks.md) | the leader took a server unasked that `cluster replace` refused | fixed |
| [replace-replaces-nothing](replace-replaces-nothing.md) | `cluster replace` succeeded, and the old server was still a voter | fixed |
| [restarted-node-joins-another-cluster](restarted-node-joins-another-cluster.md) | a node with no id joined whoever answered first | fixed |
| [restore-marks-a-newer-format](restore-marks-a-newer-format.md) | a restore in the midst of an upgrade closed the way back | fixed |
| [resumed-server-forgets-renewals](resumed-server-forgets-renewals.md) | a new leader believed a server that had been put back, and ended a lease early | fixed |
| [retired-door-waits-for-frozen-followers](retired-door-waits-for-frozen-followers.md) | one frozen follower cost a retired server's callers their leases | fixed |
| [seat-counts-as-a-configuration](seat-counts-as-a-configuration.md) | sound voters waited for one that had set its data aside | fixed |
| [init-ignores-a-restored-founder](init-ignores-a-restored-founder.md) | `cluster init` succeeded though only one founder was restored | fixed |
| [loss-cannot-be-accepted](loss-cannot-be-accepted.md) | a loss that only servers had shown could not be accepted, so tokens went back | fixed |
| [second-acceptance-repeats-tokens](second-acceptance-repeats-tokens.md) | two acceptances leapt to the same revision | fixed |
| [silent-watch-stops-failover](silent-watch-stops-failover.md) | Patroni's standby was never promoted | fixed |
| [small-page-is-refused](small-page-is-refused.md) | a page of under 1 KB was called too large | fixed |
| [slow-rejoin](slow-rejoin.md) | now and then the lab's nodes took seconds to rejoin | fixed |
| [start-fills-two-gigabytes](start-fills-two-gigabytes.md) | about one start in a hundred took 4 GB of memory | fixed |
| [stray-word-is-a-shard](stray-word-is-a-shard.md) | a word that was meant for a flag became a shard | fixed |
| [stuck-repair-stops-healing](stuck-repair-stops-healing.md) | a repair that could not end kept a dead voter from being replaced | fixed |
| [swap-demotes-patroni](swap-demotes-patroni.md) | replacing all the servers demoted a healthy primary | fixed |
| [watch-crosses-clusters](watch-crosses-clusters.md) | a watch was given another cluster's events | fixed |
| [yaml-drops-a-negation](yaml-drops-a-negation.md) | a hook in a configuration file lost its `!` | fixed |
| [one-second-chance](one-second-chance.md) | a replica that was behind was chosen after two lost calls | fixed |
| [unnamed-waits](unnamed-waits.md) | rebooted servers waited for a server that they did not name | fixed |
| [leader-crosses-its-seat](leader-crosses-its-seat.md) | a new leader opened a census, and sound voters lost their seats | fixed |
| [old-gossip-takes-a-seat](old-gossip-takes-a-seat.md) | a leader gave a voter's seat back to a run that had ended | fixed |
| [pg-sound-primary-is-condemned](pg-sound-primary-is-condemned.md) | an index build passed for damage, and a standby that lagged was promoted | fixed |
| [pg-copy-of-a-standby](pg-copy-of-a-standby.md) | a standby's copy acknowledged as the original | fixed |
| [one-name-no-start](one-name-no-start.md) | a name with several addresses counted as one server | fixed |
| [close-hangs-with-the-disk](close-hangs-with-the-disk.md) | `Close` waited for ever for the disk with the state file | fixed |
| [database-passes-for-a-launcher](database-passes-for-a-launcher.md) | a database that starts its own `hold` could be left off the fuse | fixed |
| [pg-standby-shows-a-lost-row](pg-standby-shows-a-lost-row.md) | a PostgreSQL standby could show a row that was later lost | fixed |
| [router-sleeps-through-its-age](router-sleeps-through-its-age.md) | a router's table did not age while its machine was suspended | fixed |
| [shared-state-file-goes-back](shared-state-file-goes-back.md) | a state file that was shared could go back to an older list of servers | fixed |
| [launcher-passes-for-the-database](launcher-passes-for-the-database.md) | a shell that had started `hold` counted as a running database | fixed |
| [hold-refuses-documented-launchers](hold-refuses-documented-launchers.md) | with `pgrep -f`, nothing was promoted under many a launcher | fixed |
| [pg-gated-standby-blocks-the-url](pg-gated-standby-blocks-the-url.md) | a former PostgreSQL primary kept libpq from its successor | fixed |
| [pg-exempt-admin-stops-failover](pg-exempt-admin-stops-failover.md) | nothing was promoted once the role `postgres` was let past the gate | fixed |
| [router-stays-old-after-a-shared-suspend](router-stays-old-after-a-shared-suspend.md) | a router's table stayed old after it had slept together with a server of format 8 | fixed |
| [tilde-in-discovery](tilde-in-discovery.md) | `discovery: file:~/list` looked in a folder named `~` | fixed |
| [hold-kills-its-parent](hold-kills-its-parent.md) | the fuse killed the shell that had started `hold` | fixed |
| [hung-hook-stops-publishing](hung-hook-stops-publishing.md) | one hung `--on-change` stopped `cluster publish` for good | fixed |
| [watchdog-reads-a-bad-certificate](watchdog-reads-a-bad-certificate.md) | a watchdog could not release while the certificate was half replaced | fixed |
| [queued-position-passes-for-hung](queued-position-passes-for-hung.md) | a sound standby declined, and a laggard won | fixed |
| [python-hung-standby-blocks-for-ever](python-hung-standby-blocks-for-ever.md) | one hung Python standby left shards unled without end | fixed |
| [close-omits-last-positions](close-omits-last-positions.md) | an orderly restart gave shards to a laggard | fixed |
| [close-without-a-majority](close-without-a-majority.md) | `Close` of many leases was refused a second late | fixed |
| [queued-news-passes-for-current](queued-news-passes-for-current.md) | a router that reads slowly took an old map for a current one | fixed |
| [router-stays-with-a-slow-list](router-stays-with-a-slow-list.md) | a router stayed with a list however slowly it came | fixed |
| [routers-never-catch-up](routers-never-catch-up.md) | routers on a shared link asked for the same news for ever | fixed |
| [router-never-fills-on-a-link-that-stalls](router-never-fills-on-a-link-that-stalls.md) | each stall of a link began a list again | fixed |
| [watch-stays-at-a-sick-server](watch-stays-at-a-sick-server.md) | a watch stayed with a slow server that no longer led | fixed |
| [later-name-server-wins](later-name-server-wins.md) | a quick second name server overruled a slow first one | fixed |
| [hand-over-awaits-a-seat](hand-over-awaits-a-seat.md) | a reshape stalled if the successor needed a voter that had rebooted | fixed |
| [slow-look-up](slow-look-up.md) | name servers that were slow or down cut nodes off, and kept a cluster from electing a leader | fixed |
| [cannot-dial-ipv6](cannot-dial-ipv6.md) | voters that listened on IPv4 could not dial a newcomer on IPv6 | fixed |
| [hosts-file-goes-stale](hosts-file-goes-stale.md) | `publish --hosts-file` kept the servers' old IP addresses | fixed |
| [alerts-stay-silent](alerts-stay-silent.md) | some alerts did not fire in their own disasters | fixed |
| [refusal-becomes-internal](refusal-becomes-internal.md) | a request that was refused while it was decoded got `INTERNAL` | fixed |
| [btrfs-remount-unseen](btrfs-remount-unseen.md) | on Btrfs a witness vouched for a volume that had been mounted again | fixed |
| [refused-heartbeat-renews](refused-heartbeat-renews.md) | a heartbeat that a follower refuses may have renewed its leases | fixed |
| [drained-acquirer](drained-acquirer.md) | a holder that did not stand could not take back a shard that its drain left unled | fixed |
| [needless-hand-over](needless-hand-over.md) | when all disks turned slow alike, the leader handed over, and leases could lapse | fixed |
| [refused-transfer-happens](refused-transfer-happens.md) | a transfer that was refused took effect afterwards | fixed |
| [image-keeps-its-id](image-keeps-its-id.md) | an image of a running server, started on another machine, kept its id | fixed |
| [pg-old-copy](pg-old-copy.md) | a standby that was put back from a copy lost acknowledged rows | fixed |
| [rolling-restart-keeps-a-lease](rolling-restart-keeps-a-lease.md) | a quick run of leaders keeps a dead node's lease | fixed |
| [pg-frozen-postmaster](pg-frozen-postmaster.md) | the open sessions of a frozen primary read stale rows | fixed |
| [pg-former-primary](pg-former-primary.md) | a former primary answered beside its successor | fixed |
| [pg-unstamped-copy](pg-unstamped-copy.md) | a copy that had the last stamp passed for the data | fixed |
| [pg-damaged-wal](pg-damaged-wal.md) | a standby took a damaged record for the end of its WAL | fixed |
| [large-writes-never-reach-the-leader](large-writes-never-reach-the-leader.md) | a leader whose own link lost large packets stayed, if only small writes reached it | fixed |
| [loosened-tests](loosened-tests.md) | several fault tests were loosened after they had failed | fixed |
| [leader-reads-slowly](leader-reads-slowly.md) | a leader whose store was steadily too slow served no read, and stayed | fixed |
| [allowance-keeps-a-sick-leader](allowance-keeps-a-sick-leader.md) | the allowance for slow disks kept a leader whose own was much the slowest | fixed |
| [short-gap-hides-freezes](short-gap-hides-freezes.md) | servers that are frozen in turn may not elect on a crowded machine | partly fixed |
| [one-lease-costs-the-others](one-lease-costs-the-others.md) | revoking or releasing one lease held up its node's other renewals | fixed |
| [node-stays-with-a-bad-server](node-stays-with-a-bad-server.md) | a minority's fault cost a healthy holder its lease | fixed |
| [displaced-guard](displaced-guard.md) | a Guard whose directory had been replaced lowered another's token | fixed |
| [watch-outlives-a-restore](watch-outlives-a-restore.md) | a Router went on showing the holders of a cluster that had been restored | fixed |
| [impatient-conn-stays](impatient-conn-stays.md) | a Conn with short deadlines never left a dead connection | fixed |
| [late-refusal-of-a-read](late-refusal-of-a-read.md) | a Go client's call was refused only after more than 2 s | fixed |
| [no-hint](no-hint.md) | with no majority a node's calls failed late and with no hint, or never ended | fixed |
| [held-open-on-slow-disks](held-open-on-slow-disks.md) | on slow disks a call was neither answered nor refused within 2 s | fixed |
| [relay-through-a-bad-server](relay-through-a-bad-server.md) | nodes went on sending their reads and writes by way of a starved or lossy server | fixed |
| [overload-elects](overload-elects.md) | a leader that was merely busy was deposed | fixed |
| [promoter-gone](promoter-gone.md) | a promotion outlived its promoter and its lease | fixed |
| [slow-list-deposes](slow-list-deposes.md) | one list that passes over many deleted keys holds up other reads, and deposes the leader | fixed |
| [two-majorities](two-majorities.md) | two of five elected a leader by a configuration that had ended | fixed |
| [old-disk-votes](old-disk-votes.md) | by default one rolled-back disk lost writes while the other holder was away | fixed |
| [witness-vouches-for-the-id](witness-vouches-for-the-id.md) | a disk voted at once, though a snapshot of it had run on another machine | fixed |
| [lost-voter-notes-nothing](lost-voter-notes-nothing.md) | undoing a migration of two servers lost confirmed writes | fixed |
| [census-elects-nobody](census-elects-nobody.md) | in four ways a census left a sound majority waiting | fixed |
| [quick-migration-is-undone](quick-migration-is-undone.md) | three servers that had moved in turn, and all moved back, served from their old disks | fixed |
| [ready-while-behind](ready-while-behind.md) | `/readyz` said yes a minute behind | fixed |
| [original-returns](original-returns.md) | a server that was only frozen voted at once, though a snapshot of its disk had stood in for it | fixed |
| [down-during-a-reshape](down-during-a-reshape.md) | a voter that was stopped during a reshape came back as if it had rebooted | fixed |
| [handover-replaces-a-later-run](handover-replaces-a-later-run.md) | a reshape put an earlier run back over the note of a snapshot | fixed |
| [spare-with-a-used-id](spare-with-a-used-id.md) | a reshape admitted a spare that had the id of a removed voter | fixed |
| [census-of-four](census-of-four.md) | three of four voters did not wait for the fourth, and lost a write to two old disks of five | fixed |
| [pg-unread-log](pg-unread-log.md) | the PostgreSQL example stopped failing over when nobody read its log | fixed |
| [shrink-onto-sick-voters](shrink-onto-sick-voters.md) | a change passed the point of no return though its new majority could store nothing | fixed |
| [strict-trusts-an-old-configuration](strict-trusts-an-old-configuration.md) | a disk from before a reshape took the word of too few | fixed |
| [two-old-disks](two-old-disks.md) | two old disks of five vouched for each other | fixed |
| [strict-never-serves](strict-never-serves.md) | once an old disk was caught, the two sound servers never elected | fixed |
| [overwritten-entries-return](overwritten-entries-return.md) | one flipped bit brought replaced entries back, unnoticed | fixed |
| [overlapping-backups](overlapping-backups.md) | `backup` exited 0, having replaced the last good file with a truncated one | fixed |
| [vouch-for-a-broken-copy](vouch-for-a-broken-copy.md) | `vouch` said to delete the original of a copy that could not start | fixed |
| [recover-skips-the-log](recover-skips-the-log.md) | `recover` dropped intact writes for damage to a part of the log that it did not need | fixed |
| [early-vote](early-vote.md) | a newcomer with a slow disk got its vote while it was seconds behind | fixed |
| [late-registration](late-registration.md) | a registration that came late superseded the live process | fixed |
| [release-succeeds-falsely](release-succeeds-falsely.md) | a second Release returned nil though nothing had reached the cluster | fixed |
| [stand-half-done](stand-half-done.md) | a Stand that was refused had entered 4,096 candidacies | fixed |
| [replica-behind-wins](replica-behind-wins.md) | a move that never happened, or a late bid, gave a shard to the replica that was behind | fixed |
| [repair-takes-anothers-server](repair-takes-anothers-server.md) | a repair swapped in a spare that kept another cluster's data | fixed |
| [repair-removes-a-healthy-voter](repair-removes-a-healthy-voter.md) | a spare that was given a voter's old address took its place | fixed |
| [healing-loses-its-dead-voter](healing-loses-its-dead-voter.md) | a stand-in with the dead voter's address crashed the leader | fixed |
| [watch-spins-at-a-spare](watch-spins-at-a-spare.md) | a watch of etcd's API at a spare took a core for good | fixed |
| [hung-disk-is-green](hung-disk-is-green.md) | a voter whose disk had hung was "0s behind" for as long as the fleet only renewed | fixed |
| [status-misleads](status-misleads.md) | a voter that took no part was "0s behind", and any read could raise the alarm for lost writes | fixed |
| [pg-renamed-data](pg-renamed-data.md) | a server whose data had been renamed was invisible | fixed |
| [pg-confirms-an-unsafe-row](pg-confirms-an-unsafe-row.md) | a new primary showed rows that only it had | fixed |
| [promotion-outlives-its-lease](promotion-outlives-its-lease.md) | a promotion that could not be killed took effect beside the next primary | fixed |
| [pg-sealing-needs-sql](pg-sealing-needs-sql.md) | a standby that could not be asked left no primary, or never followed | fixed |
| [pg-primary-cannot-commit](pg-primary-cannot-commit.md) | a primary that could not commit kept its lease | fixed |
| [pg-drained-standby](pg-drained-standby.md) | a drained standby that was ahead blocked the failover | fixed |
| [pg-archive-mode](pg-archive-mode.md) | with an archive, a standby that missed two failovers was stranded | fixed |
| [pg-half-rewound](pg-half-rewound.md) | losing the primary during a rewind left no primary | fixed |
| [pg-lower-setting](pg-lower-setting.md) | after max_connections was lowered, no node could start | fixed |
| [pg-rediscovery](pg-rediscovery.md) | a node that was off while every server was replaced never returned | fixed |
| [pg-url-hangs](pg-url-hangs.md) | with the README's URL an application hung for minutes | fixed |
| [pause-in-promotion](pause-in-promotion.md) | a second's pause of Tenure left PostgreSQL without a primary for a minute | fixed |
| [hold-paused-briefly](hold-paused-briefly.md) | a pause of 120 ms made `hold` demote a healthy primary | fixed |
| [stranger-chain](stranger-chain.md) | with no certificate at all, 55 handshakes a second made every lease lapse | fixed |
| [idle-connections](idle-connections.md) | a stranger's 3,100 idle connections silenced the HTTP port | fixed |
| [costly-command](costly-command.md) | small committed calls took every server seconds to apply, and again at each restart | fixed |
| [costly-heartbeat](costly-heartbeat.md) | heartbeats with a complete range stopped each leader in turn | fixed |
| [decoded-before-checked](decoded-before-checked.md) | a reader made every lease expire, with calls that it may not make | fixed |
| [unbounded-memory](unbounded-memory.md) | headers, refusals and sessions that do not read took a server's memory | fixed |
| [no-share-for-each-caller](no-share-for-each-caller.md) | one certificate's valid calls cost the others their leases and writes | fixed |
| [old-restore-takes-a-new-backup](old-restore-takes-a-new-backup.md) | the `restore` of `6f57596e` accepted a later backup, and dropped its bans | fixed |
| [plain-text-everywhere](plain-text-everywhere.md) | an empty `--listen` served plain text on every interface | fixed |
| [dead-nodes-use-the-limits](dead-nodes-use-the-limits.md) | dead candidates, one node's candidacies or dead names shut others out for good | narrowed |
| [unlogged-operator](unlogged-operator.md) | a drain, a move or a revocation that came in a session was not logged | fixed |
| [terminal-escapes](terminal-escapes.md) | a node's address and zone reached the operator's terminal raw | fixed |
| [stolen-certificate](stolen-certificate.md) | the runbook's way to keep a node from all shards did not | fixed |
| [sick-servers-take-turns](sick-servers-take-turns.md) | two sick servers of five handed the lead to each other | fixed |
| [swap-meets-old-rot](swap-meets-old-rot.md) | replacing a dead server ended a serving cluster, if another had an old flipped bit | fixed |
| [snapshot-never-arrives](snapshot-never-arrives.md) | on slow disks, after one read error, or from a sick follower | fixed |
| [too-many-open-files](too-many-open-files.md) | an aged state needed more open files than the page allows | fixed |
| [damaged-server-never-starts](damaged-server-never-starts.md) | a panic, or a refusal, at every start | fixed |
| [own-old-disk-retires](own-old-disk-retires.md) | a server that got its earlier disk back retired, and was never repaired | fixed |
| [unread-log](unread-log.md) | a server died when its log's reader did, and one whose reader hung read no new certificate | fixed |
| [renewed-certificate](renewed-certificate.md) | connections outlived the certificate that they were made with | fixed |
| [conn-loses-the-cluster](conn-loses-the-cluster.md) | a Conn stayed with a removed server, or stopped following once its leader had died | fixed |
| [close-inside-onlease](close-inside-onlease.md) | Close waited for the OnLease that had called it, and the shard was unled for ever | fixed |
| [drain-leaves-a-shard-unled](drain-leaves-a-shard-unled.md) | a drained holder yielded to a node that would not take the shard | fixed |
| [python-client](python-client.md) | the page's client lost the cluster in a full swap, and leases to one frozen server | fixed |
| [state-file-not-retried](state-file-not-retried.md) | a list of servers that could not be saved was never saved again | fixed |
| [renewal-drops-the-hosts](renewal-drops-the-hosts.md) | the runbook's renewal of a certificate locked every JSON caller out | fixed |
| [unusable-certificate-is-reloaded](unusable-certificate-is-reloaded.md) | a bad renewal failed every new connection | fixed |
| [pg-outsider](pg-outsider.md) | any node of the fleet could replace the database | fixed |
| [silence-counts-as-late](silence-counts-as-late.md) | a node that had recovered from two short outages was revoked | fixed |
| [conn-waits-for-a-silent-leader](conn-waits-for-a-silent-leader.md) | a Conn waited 2.5 s for a leader whose machine was lost | fixed |
| [flaky-tests](flaky-tests.md) | five tests failed by chance under the race detector | fixed |
| [false-statements](false-statements.md) | the documents said things that were not true of the code | fixed |
| [dev-lines-fail](dev-lines-fail.md) | two lines that `tenure dev` prints failed when they were pasted together | fixed |
| [authority-expires-unseen](authority-expires-unseen.md) | the metric of a certificate's expiry ignored its authority's | fixed |
| [backup-misses-the-leader](backup-misses-the-leader.md) | `backup` failed with `NOT_LEADER` in a healthy cluster | fixed |
| [final-stop-skipped](final-stop-skipped.md) | a quick restart of hold cut out the stop that was to be final | fixed |
| [frozen-before-the-promotion](frozen-before-the-promotion.md) | a hold that froze just before its promote hook kept the shard unled for good | fixed |
| [late-move](late-move.md) | a copy of a move or a drain that came late undid a later one | fixed |
| [longer-limit-revives](longer-limit-revives.md) | each doubling of the limit on silence brought a dead server back to life | fixed |
| [old-log-new-rules](old-log-new-rules.md) | a log from before an upgrade was replayed to other tokens, and lost acknowledged writes | fixed |
| [overdraft-stops-failovers](overdraft-stops-failovers.md) | disks that were 64 MiB into their reserve stopped every failover under hold | fixed |
| [pg-copy-of-a-rewind](pg-copy-of-a-rewind.md) | a copy from the middle of a rewind never followed | fixed |
| [pg-founding-copy](pg-founding-copy.md) | a copy from before the first primary could found the database again | fixed |
| [pg-single-user-standby](pg-single-user-standby.md) | a standby that had been written to by hand could be promoted | fixed |
| [pids-that-protect-nothing](pids-that-protect-nothing.md) | --pids accepted ids that the kernel would never kill | fixed |
| [rebound-name](rebound-name.md) | a web page could call a server in plain text on loopback | fixed |
| [recover-picks-a-dead-branch](recover-picks-a-dead-branch.md) | "the highest term" could choose a file that lacks writes which another survivor knew to be committed | fixed |
| [stale-invitation](stale-invitation.md) | a polling node was handed invitations that had since passed to others | fixed |
| [untaken-grant](untaken-grant.md) | a shard was unled for a ttl after a squeeze, under a token that its node knew | fixed |
| [used-ratio-is-empty](used-ratio-is-empty.md) | `tenure_lease_used_ratio` never counted anything | fixed |
| [census-overlooks-a-killed-leader](census-overlooks-a-killed-leader.md) | one old disk of three could lose a committed entry, if the leader was killed during the census | fixed |
| [costly-condition](costly-condition.md) | small conditional writes to a large value stopped every server's store | fixed |
| [if-config-across-a-restore](if-config-across-a-restore.md) | a number from before a restore matched another configuration after it | fixed |
| [many-watches](many-watches.md) | one caller's watches, which were sent nothing, deposed the leader | fixed |
| [pg-orphaned-streamer](pg-orphaned-streamer.md) | what was left of a killed clone wrote into the next one | fixed |
| [relief-drops-the-doubt](relief-drops-the-doubt.md) | a restarted hold relieved the watchdog and left, and a promotion was never undone | fixed |
| [all-disks-turn-slow](all-disks-turn-slow.md) | an election took 17 syncs if every disk turned slow as it began | fixed |
| [late-transfer-outdates-a-newer](late-transfer-outdates-a-newer.md) | a copy of a transfer to the sitting leader had a newer transfer refused | fixed |
| [transfer-outlives-a-newer](transfer-outlives-a-newer.md) | a transfer to a paused voter undid a newer one to the sitting leader | fixed |
| [acceptance-misreports](acceptance-misreports.md) | `accept-loss` passed for complete when it was not | fixed |
| [late-reshape-or-transfer](late-reshape-or-transfer.md) | a delayed reshape or transfer undid a later call that had found nothing to do | fixed |
| [reshape-takes-effect-twice](reshape-takes-effect-twice.md) | one command whose answer was lost began two changes | fixed |
| [switch-off-a-voter](switch-off-a-voter.md) | a reshape could call a server that stayed "safe to switch off" | fixed |
| [edit-undoes-a-change](edit-undoes-a-change.md) | `replace`, typed in the last phase of an `add`, removed the servers just added | fixed |
| [rot-meets-a-rewrite](rot-meets-a-rewrite.md) | one flipped bit in a stored value made a server panic at every start | fixed |
| [stale-page-of-the-log](stale-page-of-the-log.md) | after one slow read of its log, a leader sent entries that had been replaced, and a follower applied them | fixed |
| [trim-meets-a-replaced-tail](trim-meets-a-replaced-tail.md) | a deposed leader took its sound log for corrupt, and gave up its id | fixed |
| [drain-succeeds-too-early](drain-succeeds-too-early.md) | `tenure node drain` said "holds no shard" a second before the shard came back | fixed |
| [failing-demote-bids](failing-demote-bids.md) | a node whose demote hook always failed took the lease | fixed |
| [pg-demotion-confirms](pg-demotion-confirms.md) | the end of a reign showed commits that no standby had | fixed |
| [pg-failed-clone](pg-failed-clone.md) | a clone that could not be stamped made the node forget what it had acknowledged | fixed |
| [pg-memory-taken](pg-memory-taken.md) | a node whose server's memory had been taken vouched for WAL that it had lost | fixed |
| [held-open-beside-a-frozen-voter](held-open-beside-a-frozen-voter.md) | a server that ran kept calls open for another's pauses | fixed |
| [own-pause-taken-for-slowness](own-pause-taken-for-slowness.md) | a node that had been paused waited for a dead server for up to 10 s | fixed |
| [ttl-too-short](ttl-too-short.md) | a ttl of 500 ms was accepted, and could not be kept | fixed |
| [storms-shut-out-writes](storms-shut-out-writes.md) | in a storm of grants, reads and writes waited for over 2 s | fixed |
| [old-disk-among-strangers](old-disk-among-strangers.md) | a server whose old disk knew none of the present ids was never repaired | fixed |
| [do-changes-its-request](do-changes-its-request.md) | `Node.Do` wrote into its caller's request, and kept it | fixed |
| [python-half-a-refusal](python-half-a-refusal.md) | a refusal that was cut off ended the Python node | fixed |
| [renewal-jumps-the-canvass](renewal-jumps-the-canvass.md) | a holder's acquire won a new lease past the candidates and a move | fixed |
| [bad-sector-meets-a-compaction](bad-sector-meets-a-compaction.md) | one sector that could not be read stopped a server at every start | fixed |
| [doubt-without-a-watchdog](doubt-without-a-watchdog.md) | nothing undid a late promotion if `hold` was killed after its lease had lapsed | fixed |
| [late-body-is-invalid](late-body-is-invalid.md) | a JSON call whose body came late was refused for good | fixed |
| [pg-apply-delay](pg-apply-delay.md) | with `recovery_min_apply_delay`, no standby could seal | fixed |
| [pg-wal-link](pg-wal-link.md) | with `pg_wal` on another disk, a rewind that was cut short stranded the node | fixed |
| [pg-outgrown-standby](pg-outgrown-standby.md) | a standby paused for good when its primary had a higher `max_connections` | fixed |
| [final-stop-waits](final-stop-waits.md) | under `--stop-is-final`, a process that the promote hook had left delayed a failover by a minute | fixed |
| [first-node-back-wins](first-node-back-wins.md) | after the fleet was cut off, shards went to whichever replica came back first | fixed |
| [far-behind-is-promoted](far-behind-is-promoted.md) | a hiccup of the primary promoted a replica that was far behind | fixed |
| [failing-nodes-take-turns](failing-nodes-take-turns.md) | two broken replicas passed a shard back and forth | fixed |
| [crashing-nodes-take-turns](crashing-nodes-take-turns.md) | nodes that died of each promotion passed a shard back and forth | fixed |
| [mended-replica-comes-last](mended-replica-comes-last.md) | a replica that had recovered lost to one far behind | fixed |
| [one-decline-loses-writes](one-decline-loses-writes.md) | one failed position hook promoted a replica that was far behind | fixed |
| [hung-promotion-is-retried](hung-promotion-is-retried.md) | a promotion that hung was tried five times, or for ever | fixed |
| [max-lag-goes-stale](max-lag-goes-stale.md) | `--max-lag` bounded nothing while the primary's position hook failed | fixed |
| [pids-names-a-bystander](pids-names-a-bystander.md) | `--pids` took whatever had started `hold` for the database | fixed |
| [granted-again-at-once](granted-again-at-once.md) | a failed promotion was granted again with no pause | fixed |
| [rest-after-a-move](rest-after-a-move.md) | for a second after a move `hold` declined, so a replica that was behind could win | fixed |
| [watchdog-ends-its-siblings](watchdog-ends-its-siblings.md) | when a `hold` of several shards was killed, the lease of one that was being promoted ran out, which could make two primaries | fixed |
| [leftovers-outlive-the-fuse](leftovers-outlive-the-fuse.md) | with `hold` and its watchdog gone, what a promote hook had left made a second primary in spite of `--pids` | fixed |
| [pause-uses-up-promote-time](pause-uses-up-promote-time.md) | after a pause of the promoter or its hook, the lease was released while the promotion could take effect | fixed |
| [pg-standby-counts-twice](pg-standby-counts-twice.md) | a standby that reconnected confirmed a commit by itself | fixed |
| [pg-stand-in-deadlock](pg-stand-in-deadlock.md) | with a standby down, `VACUUM FULL` of the catalogs ended in a failover | fixed |
| [pg-one-link](pg-one-link.md) | one broken link stopped every commit, and nothing failed over | fixed |
| [pg-hung-archive](pg-hung-archive.md) | with a hung archive, an old primary never rejoined | fixed |
| [stop-hook-ends-demotions](stop-hook-ends-demotions.md) | once its stop hook failed, a `hold` without the lease never demoted again | fixed |
| [guard-needs-its-first-directory](guard-needs-its-first-directory.md) | a `Guard` refused new tokens once the process's old working directory was removed | fixed |
| [promoted-on-the-way-out](promoted-on-the-way-out.md) | `hold` began a promotion after it had been asked to go | fixed |
| [promotion-outlives-the-fuse](promotion-outlives-the-fuse.md) | with `hold` and its watchdog frozen, a promote hook went on and made a second primary | fixed |
| [accept-takes-effect-twice](accept-takes-effect-twice.md) | a repeated accept won a shard that its first copy had not | fixed |
| [move-succeeds-too-early](move-succeeds-too-early.md) | `tenure lease move` took the lease of a dead process for success | fixed |
| [old-nodes-cannot-bid](old-nodes-cannot-bid.md) | after the servers' upgrade, Go nodes with no `Position` were never given a shard | fixed |
| [replace-only-removes](replace-only-removes.md) | replacing a server with one that was a voter already removed a voter | fixed |
| [refused-bid-counts](refused-bid-counts.md) | a bid that was refused could win its node the shard | fixed |
| [settled-without-an-id](settled-without-an-id.md) | `settled_below` was ignored in a write with no request id | fixed |
| [drain-gets-old-counts](drain-gets-old-counts.md) | on slow disks `tenure node drain` could be given an earlier drain's counts | fixed |
| [close-leaves-a-stray](close-leaves-a-stray.md) | `Close` succeeded just after an `Acquire` was given up, and the node held the shard for a ttl | fixed |
| [one-session-and-two-frozen](one-session-and-two-frozen.md) | a frozen minority cost a node that had just joined its lease | fixed |
| [foreign-snapshot](foreign-snapshot.md) | nothing kept a server from installing another cluster's state | fixed |
| [bad-sector-in-the-log](bad-sector-in-the-log.md) | one sector of the log that could not be read stopped a server at every start | fixed |
| [recover-stops-at-a-bad-sector](recover-stops-at-a-bad-sector.md) | `recover` dropped intact writes that came after a sector which it did not need | fixed |
| [move-outlives-an-upgrade](move-outlives-an-upgrade.md) | a move whose holder had died under format 5 still gave the shard to a replica that was behind | fixed |
| [edit-blames-a-removed-server](edit-blames-a-removed-server.md) | an edit that raced a change was refused for naming a server that it had not named | fixed |
| [aside-hides-a-reshape](aside-hides-a-reshape.md) | a removed server passed for one that had lost its data, and one old disk then made a second holder | fixed |
| [rotted-seed](rotted-seed.md) | one flipped bit in one restored directory kept a cluster from being founded | fixed |
| [respite-outlives-an-undo](respite-outlives-an-undo.md) | a new drain did not offer a shard that had come back from the last | fixed |
| [interim-keeps-by-an-old-sum](interim-keeps-by-an-old-sum.md) | a new leader could say `kept` though the sum of tokens differed | fixed |
| [refused-acquire-spends-its-id](refused-acquire-spends-its-id.md) | an acquire that was refused for its ttl had an effect | fixed |
| [vouch-for-an-earlier-copy](vouch-for-an-earlier-copy.md) | the documented move, typed a second time, vouched for the first copy and deleted the original | fixed |
| [vouched-servers-wait](vouched-servers-wait.md) | the status promised that a bare majority of vouched servers carries on | fixed |
| [old-server-captures-a-node](old-server-captures-a-node.md) | after a restore, a client with no id stays with an old server that answers first | partly fixed |
| [pg-failover-in-an-upgrade](pg-failover-in-an-upgrade.md) | a PostgreSQL standby of an earlier version does not follow one that was upgraded and then promoted | ended with the example |
| [pg-backup-excuses](pg-backup-excuses.md) | while a backup ran, a PostgreSQL primary that could not commit never gave way | fixed |
| [pg-stuck-replay](pg-stuck-replay.md) | a PostgreSQL standby whose replay was stuck won the lease, and kept it for a minute | fixed |
| [pg-reboot-beside-an-empty-node](pg-reboot-beside-an-empty-node.md) | after a reboot, no PostgreSQL node is promoted while another is empty | ended with the example |
| [pg-replaced-while-running](pg-replaced-while-running.md) | the upgrade's steps let `tenure-postgres` be replaced while it ran, and the next failover left no primary | fixed |
| [vouch-for-a-link](vouch-for-a-link.md) | `vouch` said to delete the original, of which only a symbolic link had been copied | fixed |
| [kubectl-deletes-backups](kubectl-deletes-backups.md) | `kubectl delete -k` deleted the claim that had the backups | fixed |
| [expired-server-stays-leader](expired-server-stays-leader.md) | a server whose certificate had expired went on leading, and no new caller was served | fixed |
| [foreign-certificate-is-taken](foreign-certificate-is-taken.md) | a server took up another authority's certificate, and nobody could reach it | fixed |
| [changed-flag-is-ignored](changed-flag-is-ignored.md) | a member restarted with another port, and callers were still sent to the old one | fixed |
| [full-disks-are-healthy](full-disks-are-healthy.md) | every put was refused, and neither the status nor any alert said so | fixed |
| [team-is-told-healthy](team-is-told-healthy.md) | `tenure health` took the counts that a team may not see for zero | fixed |
| [handover-pages-no-leader](handover-pages-no-leader.md) | an orderly change of leader set off `TenureNoLeader` | fixed |
| [two-servers-one-name](two-servers-one-name.md) | messages confused a newcomer with the server whose name it had | fixed |
| [livez-is-closed-in-a-mend](livez-is-closed-in-a-mend.md) | `/livez` did not answer while a server fetched a state in place of a damaged one | fixed |
| [tilde-in-the-configuration](tilde-in-the-configuration.md) | `data-dir: ~/tenure` made a folder named `~` | fixed |
| [bad-variable-beats-a-flag](bad-variable-beats-a-flag.md) | a bad `TENURE_*` variable was refused though a flag overrode it | fixed |
| [data-limit-stops-a-start](data-limit-stops-a-start.md) | a server did not start under a limit on its data segment | fixed |
| [crashed-shard-is-healthy](crashed-shard-is-healthy.md) | a shard whose nodes had all crashed was not counted as unled | fixed |
| [disk-fails-without-a-word](disk-fails-without-a-word.md) | some failed syncs ended the server in a panic that did not say why | fixed |
| [one-server-ends-a-watch](one-server-ends-a-watch.md) | a restarted follower, or another program at a seed's address, ended a watch for good | fixed |
| [router-keeps-lost-history](router-keeps-lost-history.md) | a router kept routes from lost history after the loss was accepted | fixed |
| [list-starves](list-starves.md) | a list never had its turn beside a crowd of routers that filled | fixed |
| [router-waits-for-a-needless-list](router-waits-for-a-needless-list.md) | a router waited for a new list, though a server had its changes | fixed |
| [retired-server-serves-the-banned](retired-server-serves-the-banned.md) | a banned certificate wrote through a retired server that had just started | fixed |
| [waking-server-delays-expiry](waking-server-delays-expiry.md) | a follower that woke from a pause kept every lease of etcd's API from ending | fixed |
| [backups-delete-each-other](backups-delete-each-other.md) | two runs of `backup --keep 1` at once left no backup | fixed |
| [bubbles-crash-the-race-detector](bubbles-crash-the-race-detector.md) | the client's tests died now and then under `-race` | fixed |
| [repair-hides-an-aside](repair-hides-an-aside.md) | a power cut during a repair left the cluster waiting for the voter that was being replaced | fixed |
| [stale-reading-promotes-a-laggard](stale-reading-promotes-a-laggard.md) | a rebuilt standby can pass for one whose writes were given up | fixed |
| [drained-standby-stays-doubted](drained-standby-stays-doubted.md) | a sound standby that was drained and away at a failover loses to a laggard | fixed |
| [restarted-database-is-a-stray](restarted-database-is-a-stray.md) | a database that a follow hook had restarted passed for an abandoned demotion | fixed |
| [second-hold-harms-the-first](second-hold-harms-the-first.md) | a second hold demoted the first one's primaries, or took its name at a restart | fixed |
| [hooks-kill-a-healthy-database](hooks-kill-a-healthy-database.md) | under hooks, a healthy standby was killed, or a busy primary deposed | fixed |
| [hand-promotion-stays](hand-promotion-stays.md) | under hooks, a standby that had never led and was promoted by hand stayed a second primary | fixed |
| [idle-connections-stop-a-primary](idle-connections-stop-a-primary.md) | a stranger's idle connections used up a hold's files | fixed |
| [haproxy-file-loses-the-primary](haproxy-file-loses-the-primary.md) | the shipped HAProxy file closed a sound primary's connections, and missed a new address | fixed |
| [writers-reach-a-standby](writers-reach-a-standby.md) | the health port and the shipped HAProxy file sent writers to standbys | fixed |
| [pids-miss-the-database](pids-miss-the-database.md) | if --pids named only a wrapper, only that was killed | fixed |
| [helper-keeps-a-dead-primarys-lease](helper-keeps-a-dead-primarys-lease.md) | a process that a crashed primary had started kept its shard unled | fixed |
| [watching-delays-a-promotion](watching-delays-a-promotion.md) | the watching of standbys made a failover wait for the demote hook up to three times | fixed, but for a demotion that is under way |
| [upgrade-ends-python-nodes](upgrade-ends-python-nodes.md) | an upgrade ended every Python node whose declared quorum had a mistake | fixed |
| [haproxys-backups-count-as-one](haproxys-backups-count-as-one.md) | the shipped HAProxy file did not hold writers back once it ran on its backups | fixed |
| [reaped-process-runs-again](reaped-process-runs-again.md) | a process that had ended counted as running while it was being reaped | fixed |
| [failed-pids-hook-proves-a-death](failed-pids-hook-proves-a-death.md) | after a restart in a promotion, the end of the old processes passed for the database's | fixed |
| [killed-promotion-counts-as-answered](killed-promotion-counts-as-answered.md) | a promote hook whose command was killed counted as having failed by itself | fixed |
| [unreadable-process-counts-as-dead](unreadable-process-counts-as-dead.md) | a hold with no free file took its primary for dead, and neither demoted nor killed it | fixed |
| [restarted-hold-forgets-its-promotion](restarted-hold-forgets-its-promotion.md) | a hold that was killed with its watchdog did not undo its promotion afterwards | fixed |
| [crashed-standby-understates](crashed-standby-understates.md) | a Redis or MariaDB standby that has crashed offers less than it has | fixed |
| [redis-counts-a-stranger](redis-counts-a-stranger.md) | `WAIT` counts a replica that is no member of the quorum | fixed |
| [redis-image-of-the-last-mark](redis-image-of-the-last-mark.md) | a Redis primary on an image of its last half second offers more than it has | open |
| [handed-on-promotion](handed-on-promotion.md) | work that a promote hook has handed on can take effect beside the next primary | open; narrowed, and no cure from outside the database |
| [pg-busy-session-outlives-the-kill](pg-busy-session-outlives-the-kill.md) | a busy session outlived the kill of its server, and committed after the successor | fixed, unless the watchdog fails too |
| [paused-machine-leads-again](paused-machine-leads-again.md) | a primary whose machine was paused wakes beside its successor | open; no cure from outside the database |
| [stopped-database-loses-its-tail](stopped-database-loses-its-tail.md) | a planned handover loses the last writes of a database that gives no position once it is demoted | fixed |
| [election-forgets-failed-tokens](election-forgets-failed-tokens.md) | after an election, a failed promotion's token passes for a reign | open |
| [late-is-called-revoked](late-is-called-revoked.md) | a restarted server blamed an operator for a lease that was revoked for lateness | fixed |
| [census-asks-an-ended-run](census-asks-an-ended-run.md) | a census asked a run that had ended, and a whole majority then waited for a dead server | fixed |
| [upgraded-drain-deposes-a-primary](upgraded-drain-deposes-a-primary.md) | after an upgrade, a drain demoted a primary whose only standby was down | fixed |
| [upgrade-drops-the-floor](upgrade-drops-the-floor.md) | a floor from before an upgrade was lost at the next election | fixed |
| [restore-drops-the-floor](restore-drops-the-floor.md) | a laggard won after an orderly stop and a recovery | fixed |
| [healed-reshape-waits](healed-reshape-waits.md) | after power cuts in a reshape, a census waited for ever for an entry that only a newcomer had | fixed |
| [election-prolongs-dead-sessions](election-prolongs-dead-sessions.md) | a node kept dead connections to every voter for ten seconds | fixed |
| [failed-promotions-leave-a-doubt](failed-promotions-leave-a-doubt.md) | the only replica with every commit was kept out, though nobody had led since | fixed with epochs |
| [failed-promotion-vouches-for-a-fork](failed-promotion-vouches-for-a-fork.md) | any node's failed promotion let a former primary beat its successor | fixed |
| [few-pauses-excuse-a-hung-disk](few-pauses-excuse-a-hung-disk.md) | a leader that had been paused a few times stayed for seconds with a hung disk | fixed |
| [pg-slow-gate-fills-up](pg-slow-gate-fills-up.md) | under many connections a former primary still keeps libpq from its successor | ended with the example |
| [will-keeps-a-dead-forwarded-port](will-keeps-a-dead-forwarded-port.md) | a coroner knew only one of its node's forwarded ports | fixed |
| [hold-refuses-roots-tmux](hold-refuses-roots-tmux.md) | another user's tmux or flock was taken for the database | fixed |
| [log-reader-is-the-database](log-reader-is-the-database.md) | a shell loop in the pipeline of `hold`'s output was left off the fuse | fixed |
| [decline-replaces-the-last-position](decline-replaces-the-last-position.md) | a Go node could release a shard without telling its last position | fixed |
| [silence-prolongs-the-wait-for-a-log](silence-prolongs-the-wait-for-a-log.md) | a dead server's longer log was awaited for 3.2 s | fixed |
| [rare-histories-lose-writes](rare-histories-lose-writes.md) | three more ways in which a grant passes a live replica's writes | fixed |
| [failed-epoch-stops-a-bounded-shard](failed-epoch-stops-a-bounded-shard.md) | under a `max_lag`, a promotion that raises the epoch and fails keeps the others out | fixed |
| [forgotten-holder-is-not-doubted](forgotten-holder-is-not-doubted.md) | a holder that was forgotten before an election returns undoubted | fixed |
| [heir-is-not-asked](heir-is-not-asked.md) | a loss that is accepted for one replica is accepted for all | fixed |
| [forks-end-level](forks-end-level.md) | two forks that end at the same position pass for one history | fixed |
| [paused-holder-returns-empty](paused-holder-returns-empty.md) | a pause gave a shard back to an empty disk | fixed |
| [late-retire-undoes-keep-metadata](late-retire-undoes-keep-metadata.md) | a delayed retirement deleted later writes, after `--keep-metadata` or with `--force` | fixed |
| [late-retire-of-the-same-date](late-retire-of-the-same-date.md) | a delayed retirement undoes a `--keep-metadata` that follows it at once | fixed |
| [wait-outlasts-its-remedies](wait-outlasts-its-remedies.md) | the advice for a wait on a doubt did not always work | fixed |
| [max-lag-is-exceeded](max-lag-is-exceeded.md) | the known position can be old | fixed |
| [positions-run-out-of-time](positions-run-out-of-time.md) | a laggard can win if a sound replica's position is not read in time | fixed |
| [hung-position-delays-a-stop](hung-position-delays-a-stop.md) | with a hung position hook, `hold` demotes 6 s after it is told to stop | fixed |
| [narrowed-watch-is-not-told](narrowed-watch-is-not-told.md) | a plain watch went on, and lacked changes, after its certificate was narrowed | fixed |
| [evidence-goes-unread](evidence-goes-unread.md) | some signs of an old disk or a resumed image could be read, and were not | fixed |
| [name-changes-case](name-changes-case.md) | a drained host came back in capitals, undrained | fixed |
| [restore-promotes-by-an-old-copy](restore-promotes-by-an-old-copy.md) | after a restore of Tenure, Patroni promoted a former primary | fixed |
| [acceptance-has-gaps](acceptance-has-gaps.md) | `accept-loss` lets nodes in beside the leases of the lost history | fixed |
| [rebuild-meets-a-restart](rebuild-meets-a-restart.md) | a PostgreSQL shard waits if its primary crashes during a standby's rebuild | fixed |
| [mariadb-demotion-leaves-sessions](mariadb-demotion-leaves-sessions.md) | a demoted MariaDB went on confirming writes | fixed |
| [mariadb-demotion-cancels-commits](mariadb-demotion-cancels-commits.md) | the demotion of a cut-off MariaDB confirmed commits that no standby had | fixed |
| [mariadb-own-gtids-win](mariadb-own-gtids-win.md) | a MariaDB standby won a failover by statements that it had logged itself | fixed |
| [mariadb-gtids-pass-for-data](mariadb-gtids-pass-for-data.md) | a blank, restored or crashed MariaDB was called healthy with other rows than the primary's | fixed |
| [mariadb-log-stops-unseen](mariadb-log-stops-unseen.md) | a MariaDB primary whose binary log was closed or reset stayed healthy | fixed |
| [mariadb-repointing-drops-the-relay-log](mariadb-repointing-drops-the-relay-log.md) | a MariaDB standby dropped writes that it had confirmed, and still voted | fixed |
| [mariadb-settings-go-unchecked](mariadb-settings-go-unchecked.md) | MariaDB was given a quorum beside settings that broke it | fixed |
| [mariadb-temporary-tables](mariadb-temporary-tables.md) | a MariaDB standby's restart lost the temporary tables that later statements needed | fixed |
| [mariadb-dump-rolls-back-the-epoch](mariadb-dump-rolls-back-the-epoch.md) | a dump changed a MariaDB's token or its shard's name | fixed |
| [mariadb-replaced-machine-confirms](mariadb-replaced-machine-confirms.md) | a MariaDB standby's old machine went on confirming under its name | fixed |
| [mariadb-shared-pid-file](mariadb-shared-pid-file.md) | `hold` watched and killed a neighbouring MariaDB | fixed |
| [mariadb-filtered-standby-wins](mariadb-filtered-standby-wins.md) | a MariaDB standby that ran with a filter leads once that is removed | fixed |
| [mariadb-thread-pool-never-leads](mariadb-thread-pool-never-leads.md) | a MariaDB with a pool of threads could not lead | fixed |
| [mariadb-dropped-account-returns](mariadb-dropped-account-returns.md) | a dropped MariaDB account came back on a standby with no password | fixed |
| [mariadb-rollback-kills-the-primary](mariadb-rollback-kills-the-primary.md) | a move beside a large open transaction killed a sound MariaDB | fixed |
| [mariadb-report-forks-a-standby](mariadb-report-forks-a-standby.md) | a procedure that only read made a MariaDB standby need a rebuild | fixed |
| [mariadb-grant-shuts-standbys-out](mariadb-grant-shuts-standbys-out.md) | a `GRANT` that waited for a standby kept every standby from following | fixed |
| [mariadb-stopped-applier-turns-healthy](mariadb-stopped-applier-turns-healthy.md) | a MariaDB standby that could not apply a statement kept turning healthy | fixed |
| [mariadb-primary-cannot-commit](mariadb-primary-cannot-commit.md) | a MariaDB primary with a full disk or no free connection kept its shard, and a reader stopped a failover | fixed |
| [mariadb-commits-stall](mariadb-commits-stall.md) | a MariaDB primary confirms nothing after a standby's restart | fixed |
| [mariadb-login-ended-by-promotion](mariadb-login-ended-by-promotion.md) | a MariaDB standby that logs in during its holder's promotion fails to follow | fixed |
| [pg-standby-misses-its-settings](pg-standby-misses-its-settings.md) | a PostgreSQL that is pointed at its holder just as it starts does not connect | fixed |
| [pg-replay-outlasts-the-promotion](pg-replay-outlasts-the-promotion.md) | a standby with a minute of WAL to replay was killed, and the shard then waited for good | fixed |
| [pg-promotion-meets-the-archive](pg-promotion-meets-the-archive.md) | an archive that hung, or had a later timeline, left a shard unled for good | fixed |
| [pg-link-takes-the-last-slot](pg-link-takes-the-last-slot.md) | a standby could not be copied while another had the last replication slot | fixed |
| [pg-steps-lower-no-limit](pg-steps-lower-no-limit.md) | the manual's steps to lower `max_connections` left the shard unled | fixed in the manual |
| [rolling-restart-leaves-a-shard-unled](rolling-restart-leaves-a-shard-unled.md) | a brisk rolling restart makes a healthy shard wait | fixed with epochs |
| [pg-suspect-cannot-be-cleared](pg-suspect-cannot-be-cleared.md) | a sound primary is condemned if its server cannot say that a new file is unused | ended with the example |
| [tutorial-move-fails](tutorial-move-fails.md) | the tutorial's move failed | fixed |
