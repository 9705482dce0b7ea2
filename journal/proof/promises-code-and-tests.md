# Guarantees

This was a page of the manual, and is kept whole as it stood at `404742ec`, for its details. [The manual](../../docs/guarantees.md) has the present state.

Each promise, the code that keeps it, and what checks it. Code is under `internal/`, and scripts are in
`internal/core/replica/testdata/scripts`. Beyond the tests named here, [the simulator](../../docs/evidence/testing.md) checks them in a model of the
servers' surroundings, [power cuts](../../docs/evidence/testing.md#power-cuts) in real servers on disks that forget, and [the lab](../../docs/evidence/lab.md) and [the audit](../../docs/evidence/testing.md#the-audit) against what real clients saw. Each says what it leaves out.
Where the code falls short of a promise, that is a bug, and is among [the known issues](../../README.md#known-issues).

## The promises

### What is acknowledged is kept

An acknowledged grant, write or membership change is on disk on a majority of every configuration in force, and survives the
crash of any minority.

- **Code.** `Node.write` in `replica/consensus` holds every acknowledgement until its sync. `Term.Flush` in `replica/leader` proposes nothing behind
  a configuration entry until that is applied. A change is done only after its last barrier (`membership.State.Apply`). A disk that is shown to have
  forgotten is never counted again (`replica/lifecycle/evidence.go`). A server that may have forgotten anything is in a new run (`hosting/witness.go`), which counts only
  once the log or a census has [given it the server's seat](../../docs/design/restarts.md) (`membership/seats.go`, `census.go`). No log is two configurations ahead of its commit index (`replica/consensus/steps.go`).
- **Tests.** Scripts `seats`, `migration_is_undone`, `tail_ends_a_configuration`, `old_disk_waits_for_the_other_holder`, `witness_of_a_disk_that_was_left`, `original_of_a_snapshot_returns`, `census_after_a_power_cut`, `power_cut`, `swap_ends_with_a_barrier`, `old_disk_meets_a_laggard`, `empty_disk_meets_a_laggard`,
  `forgotten_write_meets_a_laggard`, `holder_of_a_write_has_a_hiccup`, `forgotten_vote_in_flight`, `forgotten_acknowledgement_in_flight`;
  `TestACrashAtAnyWriteLeavesOneStepOrTheNext`; `TestLeasesAndWritesOutliveKilledServers`.

Data that a server has [set aside](../../docs/operate/disasters.md#data-that-was-set-aside) is deleted by no command, and by the server only once a
cluster is known to hold all of it that can be read. No cluster is founded over it.

- **Code.** `aside.heldBy` in `storage/datadir/aside.go`; `state.Includes`; `membership.RefuseFounder`.
- **Tests.** `TestAnAsideIsDeletedOnlyOnceAClusterIsKnownToHoldIt`; `TestDataThatItsOwnClusterLacksStaysAside`;
  `TestAClusterThatWasStartedOnCopiesRefusesInitAndComesBackAsStatusSays`.

### One holder at a time

No two nodes ever hold the same shard's lease at once. Tokens strictly increase, and a request with a stale token is rejected.

- **Code.** The argument is at the top of `lease/table.go`. The holder's side is all in `holder/leases/leases.go`. It
  releases a token only when every `Lease` made of it has no time remaining (`client/grant.go`). A token is the revision of its grant, and every write and release passes `Table.Fence`.
- **Tests.** `internal/core/registry/testdata`; scripts `new_leader_waits` and `frozen_leader_expires_nobody`; `TestHeldNeedsNothingElseToRun`;
  `TestCloseLeavesEveryHolderItsMargin`.

A new leader renews before it has committed anything, and so before it knows which of its predecessors' entries will commit. That is safe because a leader
commits a *warning* of a node before it proposes to suspect it or to expire its leases. What is committed is in every later leader's log, and until it takes office a leader renews
only for nodes of which its log has no warning. A majority must confirm it first, as always. A holder keeps no further rule.

- **Code.** The argument is at the top of `lease/interim.go`; `replica/leader/interim.go`; `replica/consensus/polls.go`.
- **Tests.** An exhaustive search of a small model, in `verify/models`; the story `interim` of `registry`; scripts `lost_expiry_comes_back`, `warning_stops_the_interim`,
  `deposed_interim_renews_nothing`, `joint_interim_needs_both_majorities` and `renewals_need_no_commit`; the simulator's fault "lost entries".

A heartbeat that keeps all of a node's leases counts only for those that have not lapsed when it is answered. That includes one
whose grant is still on its way, counted from when it was asked for. The sum of tokens in its answer
has no part in safety. It finds a grant whose answer was lost, or whose release was refused, and the Go client then releases it, usually within three heartbeats.
From when a lease's revocation is proposed until it has expired, each answer *withholds* that lease, and the holder counts it for the others alone. A caller that has not
said that it heeds this is told that nothing was kept, and renews the others by name. So is one with more than 256 leases revoked at once.

- **Code.** `Table.deadline`; `Book.share` and `Book.deadlineOfGrant` in `holder/leases/leases.go`; `holder/heartbeats/lists.go`.
- **Tests.** The stories `keeping` of `registry` and of `holder`, and `withheld` of `registry`; `TestWhateverTheRestDoesTheNodeActsOnlyOnALiveToken`;
  `TestThePythonClientNeverSharesAShard`, which runs [the Python client](../../docs/use/python.md).

That holds across a [restore](../../docs/operate/disasters.md#why-new-numbers-are-higher) too, if the old servers are stopped: no token, incarnation or
revision of metadata is issued again, and a wall clock that is earlier than the backup is refused.

- **Code.** `embargo/restore.go`.
- **Tests.** Stories `embargo` and `restored_by_a_slow_clock`; `TestNoNumberOfTheOldClusterMeansAnythingToARestoredOne`.

### An outage need stop no holder

With [the failsafe](../../docs/operate/failsafe.md), a holder leads on without Tenure for as long as every one of its sponsors promises. There are still never two, and no token is called expired while it leads.
The lease stays in the log until one sponsor has retracted, and its last promise has run out. A retraction is asked for while the ttl runs down, so a dead holder's shard fails over no later.
It can take up to a ttl longer if every sponsor has just restarted, and up to 10 s longer while a fleet is returning from an outage. If no sponsor is left, it waits for an operator.

- **Code.** `lease/promises.go`, `sponsors/rounds.go`, `embargo/oldnodes.go` and `holder/failsafe`. [The journal](../leases/failsafe.md) has the protocol.
- **Tests.** `verify/sim/outages`, and the model in `verify/models/failsafe`.

### Only proof ends a lease early

A shard falls vacant before its lease's ttl is over only by its holder's release, or by a proof that the holder is dead. A Go node must ask for that, by saying that its work dies with it. The proof is the kernel's word that the
process has exited, and so have the children that it has started since `Join`; then the `Margin` is waited out, unless the node has said that there is no need. A process that is frozen or cut off, or that
closes its connections, keeps its leases. A proof is never stored, so no copied file can make one. It names one incarnation in one cluster and needs that
node's certificate. However late or often it arrives, it ends no other's lease.

- **Code.** The rule is at the top of `coroner/coroner.go`. `client/will.go` reports it, and `core/lease/incarnations.go` applies it.
- **Tests.** `TestNothingButADeathIsProof`, `TestAChildThatLivesOnKeepsTheLeases`, `TestAClonesDeathSaysNothingOfItsOriginal`,
  `TestLeasesRunOutIfThatWasPromised`, `TestALateProofEndsOnlyItsOwnIncarnation`, `TestAProofMeansNothingToAnotherCluster`; story `deregister`. The simulator and the audit check what the
  cluster does with a true proof, and have no coroner.

### A holder that cannot lead, or will not yield, is waited out

Once `tenure lease revoke` has been answered, the lease's token is stale to every call. The shard falls vacant when the ttl has passed since the last
renewal, and never sooner. Every server counts a ttl down from the revocation, so a change of leader does not start it again. A server that has restarted or been away is reminded of the count by the leader; if that is lost first, its own count stands.

The leader revokes by itself the leases of a node that has been *late* for 3 s of the cluster's service: its heartbeats arrive, but the answers do not come back in time.
It does so for four nodes a second at most. The status counts such shards as unled, and the node is given no others until it has gone a second without a lapse.

- **Code.** `lease/revoke.go`, `lease/remind.go`; `holder/leases/late.go`.
- **Tests.** The stories `revoke`, `withheld` and `late` of `registry`; `late_test.go` and `keeping_test.go` in `verify/sim/world`; `TestARevokedLeaseIsWaitedOutAndItsNodeKeepsTheOthers`.
  The simulator's operator revokes leases in every kind of run.

### The furthest replica is chosen

Unless an operator accepts the loss, all of this holds whoever leads Tenure, and a shard waits rather than break it. [Choosing a holder](../../docs/operate/choosing.md) has the rule.

- Under a quorum, the next holder has every confirmed write.
- A shard that was given up by plan goes to no replica that is behind the last position that its holder gave, unless a `max_lag` allows that.
- With a `max_lag`, no replica that is further than that behind the known position is chosen.
- A vacant shard goes to no replica that is behind a live one, unless [that one cannot lead](../../docs/operate/choosing.md#who-is-waited-for). One whose writes were given up is never chosen past one that has later writes.

The rule is one pure function, and a model runs it against replicas that have real logs.

- **Code.** `succession/rule.go`; `placement/choice.go`, `waiting.go` and `failures.go`; `records/records.go`.
- **Tests.** `verify/models/choosing`; `TestTheRightReplicaIsChosenAfter` in `verify/sim`; `choice_test.go`, `known_test.go`, `forks_test.go`, `quorums_test.go` and `histories_test.go` in `placement`.

### One primary under `tenure hold`

A database is demoted or stopped before its lease can end, and the lease is not released while a promotion may still take effect.
If `hold` is killed, its watchdog renews and releases by the same rule. If the lease is lost all the same, the next `hold` waits for that promotion before it begins its own.
With `--pids`, nothing is promoted that the kernel would not kill if `hold` and its watchdog were both killed or frozen.
A node that has led, or has `--watch-standbys`, goes on demoting its database, and any other demotes it at the start and whenever it is asked for a position. Only a database that may be leading is stopped.
A database that has restarted since it gave its position is not promoted. None of this depends on anybody reading the log.
A node whose demote or stop hook is failing takes no lease, and a reign ends if a demotion that was abandoned earlier runs again.

- **Code.** The rules are at the top of `cli/sidecar/hold.go`; `reign.stepDown`, `keeper.declare`, `watchShares.watch` and `Promote` keep them.
- **Tests.** `TestHoldEndsOneReignBeforeTheNextBegins`, `TestHoldLetsNoPromotionOutliveItsLease`, `TestAPromotionThatCannotBeKilledMakesNoSecondPrimary`, `TestHoldUndoesAPromotionThatItCouldNotSee`,
  `TestTheKernelKillsADatabaseThatNothingIsLeftToStop`, `TestHoldDoesNotPromoteADatabaseThatTheKernelWouldNotKill`, `TestHoldStartsOnlyWithAWayToStopTheDatabase`,
  `TestHoldStopsADatabaseWhateverBecomesOfItsLog`; `TestReignsUnderHold`, a seeded search over three nodes and three shards. The simulator, the lab and the audit do not run `hold`.

### One sequence of configurations

All servers apply configurations in one numbered sequence. One change is in flight at a time, and a second is refused.

- **Code.** `membership.State.Apply` and `Plan`; `provenBy` in `replica/consensus/steps.go`.
- **Tests.** Scripts `one_change_at_a_time`, `restart_counts_by_its_configuration`, `removed_server_cannot_raise_the_term`.

### No stale answers

Reads and writes are linearizable. A server answers a read only on the word of a leader that a majority has confirmed since the read arrived. Otherwise it refuses or redirects.

- **Code.** `replica/leader/desk.go`: a call is answered from the log, or after a ReadIndex batch that began after it arrived, or at once if its relay and the leader
  are a majority (`Seconded` in `replica/consensus/polls.go`). A follower [looks up a read](../../docs/design/architecture.md#a-read)
  only once it has reached the index of such a batch (`replica/requests/reads.go`).
- **Tests.** Scripts `cut_off_leader_answers_nothing`, `relay_and_leader_are_a_minority`, `followers_look_up_reads`, `follower_of_a_lost_history`; `TestAThawedLeaderAnswersNothingFromItsOldState`,
  `TestReadsKeepThePromiseBesideFollowersThatLag`.

Each page of a list is a read of its own. `cluster/describe`, the metrics and a session's view are one server's opinion, and are not
linearizable. A watch is every change in order, and may be late. Any server serves one, and [ends it](../../docs/design/routers.md#a-servers-part) when no confirmed leader says that it is current.

### An answer within 2 s

While the needed majorities are up and connected, requests complete within 2 s. Otherwise they are refused with a retry hint.

- **Code.** The budget is in `core/timing`, whose test adds it up for limits that have doubled once; `replica/election`; commit hints (`consensus.Node.UseCommitHint`).
- **Tests.** Scripts `election_after_a_crash`, `commit_hints`, `relay_through_an_election`;
  `TestWithNoMajorityEveryCallIsRefusedInTime`.

That includes the caller's retries: during an election a unary call is refused, and must be sent again. Keep `--election-timeout` well below 2 s.
This is the promise that is broken most often. [The known issues](../../README.md#healthy-nodes-lose-leases-or-a-request-takes-over-2-s) and [the limits of sizing](../../docs/operate/sizing.md#what-happens-with-less) have each way that we know of.

### Slowness costs time, and not progress

A leader that cannot commit, whatever the cause, is replaced in half a second, or a little more under load, if another server could be elected. One that is merely busy is not.
It has half a second more during a mass event, such as a drain, and while every server that is left is needed.
Servers whose disks are slow, or that run in slices under a CPU quota, elect a leader and keep it. Once a leader is
elected, renewals wait for no disk. A write whose commit takes over 1.8 s is
answered `OUTCOME_UNKNOWN` and goes on, and a retry with the same request id, at the same server, gets its outcome.

[The known issues](../../README.md#known-issues) have the bugs that break this, none of which gives a wrong answer. Two things are by design.

- A leader whose whole process is frozen for 100 ms, or whose loop is for its half second, is replaced though it may be healthy.
- Nodes [go round a follower](../../docs/design/architecture.md#where-a-nodes-calls-go) that is dead, starved or losing packets, which holds its calls for about 0.1 s. They try it again every 5 s.
  A node that has one session, as for its first seconds or while the servers are short of connections, waits 0.6 s before it dials another.

- **Code.** `replica/election/election.go`, `replica/peers/presence.go`, `replica/latency`.
- **Tests.** Scripts `slow_voter_is_waited_for`, `slow_disks_keep_their_leader`, `throttled_followers_elect`, `long_silences_are_learnt`,
  `voter_holds_to_its_candidate`, `leader_that_cannot_commit_is_replaced`, `busy_leader_stays`, `reshape_behind_a_firewall`; the tests of `replica/election`; `tenure-lab hostile`.

### Overload costs time, and not leases

Servers that have the CPU for a few heartbeats from each node in a ttl lose no healthy node's lease, and are calm again within seconds of getting it back. A read or a write
that the cluster cannot take is refused by its own client within a second, with a hint. This holds for nodes that keep to their credit, as the Go client does.
A caller that does not gets only [its share](../../docs/operate/production.md#each-callers-share), and the others keep theirs.

The simulator holds them to that from six heartbeats in a ttl. Two cores at a tenth afford 24, for 4,000 nodes with a ttl of 10 s.
A read or a write that may be shed ends within 2 s in any case, in doubt if a server has it. So does the wait for any other, unless the node has a longer `CallTimeout`.

- **Code.** `holder/calls/renewals.go` and `credit.go`; `backpressure/credit.go` and `window.go`; `hosting/inbox.go`; `replica/requests/load.go` and `hearing.go`.
- **Tests.** `TestSlowerAnswersMeanFewerRenewalsAndNoLapse`; `TestOnlyAQueueThatStandsCostsCredit`; the stories `credit` and `waiting_renewal_is_no_silence`; `tenure-lab squeeze`; `workloads/squeeze.yaml`.

### A retry takes effect once

That holds for a write, a registration, a stand or an acquire with a request id, which the Go client always sends. `OUTCOME_UNKNOWN` is
the only refusal after which the refused copy may have taken effect. An operator's call has a date in place of an id: `if_none_since`, and also `if_config` for a reshape, or `if_term` for a transfer.
`client.Conn`, and so the commands, fill those in. A copy that comes late undoes no newer call, even one that changed nothing. A call that deletes metadata, or forgets a node, is refused without one.

- **Code.** `state/storer.go` for writes, `lease/grant.go`, `registry/register.go` and `candidacy/candidacy.go` for the rest.
- **Tests.** `TestARepeatedWriteGetsTheFirstOutcome`; `internal/core/registry/testdata/requests`; script `refused_call_is_not_proposed`.

A registration that gives `if_none_since`, as the Go client's does, never supersedes one that was made after its sender read that revision, however late it comes.
One without it can create a name, and supersedes nobody. [No registration supersedes a live process](../../docs/use/writing-a-node.md#taking-a-name) (`lease/contest.go`; `TestACloneDeposesNoPrimary`). A late copy of an acquire never wins a second lease, but if its node holds the shard again by then, it renews that lease
and is answered with the new token.

## What they assume

Where an assumption is about something that no server can detect, [the journal](../consensus/assumptions.md) has the proof, and a test that shows the harm.

**Clock rates.** Every node's and server's monotonic clock runs within 1% of true time. Wall clocks matter only to certificates, and when a
cluster is [restored](../../docs/operate/disasters.md) or a loss is accepted. A time daemon that slews faster than 1% breaks this, and chrony's default `maxslewrate` allows 8%:
set it to 1000. A node's clock must also run while the node is suspended. The Go client's does, but no clock inside a virtual machine is
sure to count the time for which its hypervisor froze it.

**The holder's part.** It acts only while `Held` is true, and has stopped within its `Margin` of that, which it must state. One whose `OnLease` is still running then
is told, and can choose to die. A process can be frozen between that check and its write, so storage that must
be safe against that checks the token too; `client.Guard` does it, saves each token before it honours it, and lets only one process have its file.

**A node's work dies with it,** or within its `Margin`, if it [says so](../../docs/use/writing-a-node.md#crashing). Only then has it a coroner, which cannot see a process
that was started before `Join`, that has closed the descriptors it inherited, or that is no descendant. A *running* node is never duplicated: two copies
of one process's memory, as from a live snapshot of a virtual machine, are two holders from that moment, and the death of either ends the leases of both.
One that is resumed from such a snapshot ends at once if it can read `/dev/vmclock0`. Otherwise it acts, and answers stale reads, until its own clock ends its lease. Storage that checks tokens refuses it if the shard has moved on.
A copy of a node's disks, or a machine that was cloned before the node started, makes no second holder. It is refused while the original is heard from, but stop it:
it takes the name as soon as the original misses two heartbeats, since nothing tells that from a restart.

**The hooks' part.** Under `tenure hold`, the stop hook works within `--stop-time`, and `hold` or its watchdog is running; or else `--pids` names the database's processes, and the kernel kills them.
Without `--pids`, `hold` starts only with `--fenced`, which is your word that the database checks tokens itself. Work that a promote
hook hands to another process or machine cannot be seen or killed, nor can work under `sudo` be killed. The hook waits for it, and it takes effect within `--promote-time` or never.
Otherwise two databases can lead until the next demotion, which is due within half a second unless the machine has more than five former leaders. [Its page](../../docs/use/hold.md) says when that can happen.
A database that stops leading for a reason that `hold` cannot see keeps its lease until `--check` or `--monitor` says so.

**With the failsafe,** each of these gives two holders if it is broken, as its model shows.

- **Your word is true,** when you say that a holder is stopped or that the old nodes are. The first is refused while the leader hears any sponsor of the lease, and the second counts only for the embargo that you saw.
  If the failsafe is newer than a backup, or than what is left of a lost history, you must say so. Until a loss is accepted, a holder that is cut off with its sponsors leads on, and not only for a ttl.
- **No sponsor is put back to an image of its memory.** One that can read `/dev/vmclock0` ends at once.
- **No berth is copied while its node runs.** A copy with another inode, machine id or node's name is another berth, so only a whole clone under the same name escapes. That is refused while the original is heard from.

**True positions.** Nodes keep [the rules for positions](../../docs/use/writing-a-node.md#positions), and a replica holds no token of another shard or cluster. A quorum loses writes if k members lose their disks, if one is rolled back with no restart, if a holder confirms a write after its lease has ended,
or if Tenure is restored from before the quorum was weakened. Bare numbers lose writes if a standby copies from a former primary, if a fork's old disk is put back after `node rebuilt`, or if Tenure is restored from before a failover, or while a standby that the backup does not name is away.
The model has a run that shows each.

**Honest syncs.** What `fsync` reported is on the disk. A failed sync or a full disk stops the server. Puts are [refused](../../docs/operate/production.md#disks) before they fill a majority's.

**A minority of disks.** At most a minority has a lost, damaged or old disk at a time, in each configuration that any disk which may start still names. So delete snapshots of volumes after a reshape.
An old disk may be of any age. The original of a server that has moved by a snapshot counts as old until the snapshot is ready, so move one server at a time.
A server whose directory is empty, damaged or a copy, or that others have seen hold more, gives up its id.
(If only its state is damaged, and not the log that holds its promises, it [fetches another](../../docs/operate/disasters.md#a-state-that-has-rotted) and needs no new id.) A rollback
below the file system may leave no such evidence. So after a reboot a server [votes only once](../../docs/operate/runbook.md#tenurenoleader) a leader has logged its return, or all the voters have been heard.
The witness that spares a mere restart that wait is not to be put back from a copy. On any file system but ext4, XFS, F2FS or Btrfs, clear its folder after the server has run without it.

Beyond a minority the servers [mostly notice, and wait](../../docs/design/restarts.md#what-no-server-can-detect). They cannot if the snapshots are on volumes with no new id, if the damage is to the very last write
before a power cut, or if an old disk is beside one that is too damaged to say what it had committed.

**No unseen image of a server's memory.** A server that is resumed from one counts as rebooted, if it can read the hypervisor's count of resumes in `/dev/vmclock0`. Otherwise it loses the writes whose other holders are away.
A new leader takes no server's word for when a lease was last renewed, so the renewals that an image has forgotten end no lease early.

If either assumption is broken, [history is lost](../../docs/operate/disasters.md#history-that-was-lost). Tokens can then repeat, and a shard can have two holders, until a node or a server that knew of that history is heard.
From then on no shard of that node's certificate is granted until an operator has accepted the loss and its leases have run out.

`--restart=majority`, and `tenure cluster accept-risk` for one start, give up the wait after a reboot. Nothing is then lost if a server that holds the forgotten entries is there, but
they are lost if every other holder is away: down or frozen, behind lost or late messages, too late to be heard, or able neither to be elected nor to pass its log on.

**A retry has its request id.** Without one it is the same bytes as a new call, so a write takes effect twice. Both copies need the live token. The Go client always sends an id.

**No malice among servers.** Certificates keep strangers out and keep a node to its own leases, within [its prefixes](../../docs/operate/teams.md). A server that holds a server's certificate is believed.

## What is not promised

- A shard is unled from its holder's death until the ttl has passed, unless something on the holder's machine lives to prove that death.
- With no majority nothing is renewed, and holders without the failsafe stop at their ttl. When it returns they resume with the same tokens, if they can reach it.
- When a holder dies or fails, the furthest replica that is live may lack its last writes, unless the shard has a quorum. A `max_lag` bounds that loss, as of the holder's last report.
- A shard can wait though a sound replica is live, since Tenure cannot always know that it is sound.
- A lease that a live node has merely stopped renewing need not run out. Changes of leader [prolong it](../bugs/lease-never-ends.md) for as long as they come less than a ttl apart, and heartbeats that keep all
  leases do so for ever. Release a lease that you no longer want. Those of a node that has fallen silent are not prolonged by an election, once it has missed two heartbeats. An election before that [prolongs them](../bugs/election-before-suspicion.md) by up to two heartbeats and the election itself.
- A holder that lapses only now and then, with a second or more between, keeps its leases. So does a client of your own that never says that it is `late`.
- The Go client's `Join` [waits for a majority](../bugs/join-waits.md) until its context ends, so that a database which boots in an outage does not exit.
- Nodes, commands and spares still believe [a banned server's certificate](../../docs/operate/teams.md#banning-a-server). A backup is private only if it was given [a key](../../docs/operate/disasters.md#the-key-of-backups).
- A newcomer whose Raft port drops packets in silence [is accepted](../bugs/newcomer-with-a-blocked-port.md), since that cannot be told from a cut that will heal. It stays a learner until the port is opened or the change is cancelled.
- One node's writes go at most 1,024 to a round trip, and fewer under overload. Those beyond that are refused after a second. A caller that sends one read or write at a time
  waits up to half a second for each while its server is behind.
