# Bugs

Each bug found in the system: how it showed, its cause and its fix.

## Found by a second reader

The replica and the packages under it were read once more, with the Raft library's source beside them, by
someone who had not written them. Each suspicion became a story in `internal/core/replica/testdata/scripts`, or a
test, that failed before its fix. The reading found no way to two holders or two leaders.

**A leader that could never take office.** `leader_needs_a_voter_behind_the_log`: two of three servers up, a
leader elected, and every call refused for ever. The other voter needed a snapshot. A leader said so only once in
office, and took office only once that voter had stored an entry. It now says so from its election. The reader
took this for a corner that needs a trimmed log. It is not: a leader that joined by snapshot has no older log at
all, and two stories about other things (`commit_hints`, `strangers_are_heard`) hung on it at their first run.

**A power cut at the end of a swap.** `power_cut_ends_a_swap`: all three new servers up, and all waiting for ever
to be confirmed. A restarted server asked for confirmation by the configuration in its state or its identity, and
applied nothing meanwhile. Both are written later than the log, so after the last barrier they could still name
the old servers, which were off. It now applies what its own log shows to be committed while it waits.

**A refusal that said "no effect", and then the effect.** `refused_call_is_not_proposed`: a put was refused with
NO_QUORUM, and a later get returned its value. Proposals wait behind a configuration entry or a handover. The
call timed out while it waited, and its command stayed in the queue. An operator's reshape did the same
(`refused_step_is_not_proposed`). Both are now withdrawn when they are refused. Calling them OUTCOME_UNKNOWN from
the start would also have been right, but would have put every call that meets a handover in doubt.

**A cancel that took effect was refused.** `cancel_meets_a_handover`: NOT_LEADER, with the change cancelled. An
applied cancel went back to be decided again, marked as having had no effect, and a handover caught it there. It
is now answered when it is applied.

**A stalled leader that nobody could succeed.** `leader_stalls_in_a_step`: a reshape stayed joint. The followers
had applied a configuration that the leader had not stored, and a successor had to have applied *exactly* the
leader's. This one was not seen by reading: it kept the story above from failing as predicted.

**A relayed write that took effect twice.** `relayed_call_arrives_twice`, `relayed_call_outlives_its_leader`. The
leader remembered one last ticket for each server, and forgot it whenever an envelope came from another boot, even
an older one. And a leader that had restarted answered a repeated envelope with NOT_LEADER, which the relay took
as leave to send the write again. Both need a network that repeats envelopes, which the protocol allows. Tickets
are now kept by boot, and only the replica that led a term answers for it.

**An honest disk condemned.** `hint_from_a_later_term`. A follower raised its commit index on a hint about an
entry that a later leader had committed. It then answered its own, older leader with that index, as the library
does, and the leader took an acknowledgement beyond its log for proof that it had forgotten. Only a leader that has
committed nothing can lack such an entry, so until it is in office it drops the message instead.

**One node could starve another.** `stranger_cannot_hold_up_a_renewal`: NO_QUORUM for a healthy holder. A renewal
waits for a proposed release of its token, and any release was proposed, whoever sent it. A steady stream of them
kept one always in flight. A release that the fence refuses is now refused after a round, and never logged.

**A slow watcher panicked the server.** `TestAClosedViewRefusesReads`: "pebble: closed". The view behind an opening
list is closed after a minute, and the next page was then read from it. A closed view now returns an error.

**Three ways to fill the memory.**
- With the followers' disks stalled, a leader went on proposing: calls that timed out made room for more, and
  their entries stayed (`backlog_is_bounded`). It now refuses beyond 64 MB. A follower with a full tail also
  dropped appends even when only an append could free it; that was mended from reading, and has no test.
- A read weighs 1 KiB until it is done, so 32,000 reads of a 1 MiB value could be open, and a worker read all of
  them before it reported any. It now reports as it goes (`TestLargeReadsAreNotAllHeldAtOnce`).
- Unknown protobuf fields were kept, unweighed, and rode into the log: 4 MB in a call that counted as 1 KiB. They
  are now dropped as a call is decoded (`TestUnknownFieldsAreDroppedAtTheDoor`).

**Two commands that would panic at every replay.** An unmark of an unknown node, and a call that changes nothing.
No leader proposes either; they are seeds of `FuzzEntry`. Both now do nothing.

## Found by the simulator

None was a wrong answer: all but one crash cost progress. The tests named are in `verify/sim/world`, and each
fails with its fix taken out. The search also found, by itself, three that the second reader had: the leader that could
never take office (8 of its first 1,000 seeds), the stalled leader that nobody could succeed, and the refused write
that took effect.

**A stalled leader held the cluster.** Writes stopped for good with a healthy majority up, in 6 of 6,000 seeds. Some
were the successor's bug above. But a leader with a stalled disk hands over only if *it* hears a majority without
itself, and behind a partial cut it does not, while its heartbeats keep the one follower that it reaches from voting.
Having it abdicate would end renewals when there really is no other majority. The followers know better: one that
sees a well majority without its ailing leader now stops listening to it (`TestAStalledLeaderThatCannotHandOverIsDeserted`).
The first version counted by the follower's applied configuration, which such a leader never brings up to date
(`TestAVoterThatMissedAChangeDesertsAStalledLeader`).

**A retired server panicked after a restart.** It starts no Raft, and the host told it that its log had been trimmed
(`TestARetiredServerRestartsAndTrimsItsLog`).

**A newcomer was never invited again.** A reshape stayed catching up. The newcomer had gossiped that it knew the
configuration, and then came back on a disk from before that: a silent spare, to which nobody sent the configuration,
since it was known to have it. The seed needed a rollback, but a power cut before the identity is saved does the same.
A silent server is now sent it again (`TestANewcomerThatForgotItsInvitationIsInvitedAgain`).

**Handing over to the same server for ever.** The leader chose a successor that only it could hear. That one deposed
it and lost, the old leader won again, and chose the same one. It now prefers those that it has tried least
(`TestATransferThatFailsIsMadeToAnotherVoter`).

**A snapshot made a voter doubt its own disk.** It restarted as PROVING and waited half a second for a leader's word,
while the leader waited for it. That took service past 2 s once in 20,000 seeds; with strict restarts it would have
waited for a third server. A member now takes part at once
(`TestAVoterThatANewLeaderWaitsForTakesPartStraightAfterItsSnapshot`).

**Elections that took over 2 s**, about one seed in 20,000, for several reasons in turn:
- After a failed election the only voter that could win waited up to 1.6 s. The wait is now capped.
- With 15 ms links and 20 ms syncs, turns 10 ms apart overlap, and the same two rivals split five votes running. Wider
  turns after each failure took elections over a second from 288 in 20,000 to none, but the search found two ways
  for the widths to tie again, and they were slow when they did not. Now the rivals see each other's ballots, and agree
  by log and id who goes next (`TestSplitVotesDoNotRepeat`).
- A candidate campaigned again while its ballot was still waiting for its disk (`ballot_waits_for_the_disk`).
- A hiccup stretches the timeout to as much as 800 ms, and every wait within an election stretched with it. Those
  now stop at twice the usual. This has no story; seed 20 failed at once.
- Followers waited a whole stretched timeout for a leader that had stepped down. They no longer wait for one that
  asks for votes (`TestALeaderThatHasSteppedDownIsNotWaitedFor`), or that has committed its own removal (no story).

## A late copy of a renewing acquire won a new lease

**How it showed.** The independent audit saw one request id answered with two tokens, 554 times in five runs. A holder had
asked again under a new id, which renews, and then released. A late copy of that request was then granted.

**Cause.** A lease remembered only the id that won it. Renewals are not logged, so a renewing id left no trace.

**Fix.** An acquire that renews under a new id goes through the log first (`Table.Unrecorded`). It never made two holders,
only a lease that its holder did not know of. The audit's `acquire-acts-once` is the regression test.

## A full disk at start could be a panic

**How it showed.** `TestARefusalByTheSystemQuarantinesNothing` panicked inside Pebble, in about half of its runs under the race detector on a busy machine.

**Cause.** Pebble's `Open` flushes, which can start a compaction. If a later step of `Open` fails, it frees its caches under that compaction.

**Fix.** Our own compaction scheduler, which grants nothing until `Open` has returned (`disk/compactions.go`). The first guess was that only replaying a
write-ahead log causes that flush, and opening twice would avoid it. It did not: the store has no such log, and failed as before.

## Found by the scenarios

**A campaign that panicked.** In `leader-killed.yaml` a restarted server died with "error scanning unapplied entries".
We pause applying by holding back Raft's acknowledgement, but dropped entries from memory as soon as we had applied them. A
campaign reads all that Raft thinks unapplied. It takes a backlog of over 16 MB and a campaign in the middle of it. Entries now stay
until Raft has been told (`campaign_while_applying`). The first version of that story passed without the fix, since its
backlog built up only after applying had stopped; the planted bug showed that.

**828 MB for a state of 20.** A leader's memory rose tenfold in the second in which a cut healed. Raft answers each heartbeat reply from a
follower that it is probing with a full append, and the held-up replies come at once. That was a guess from the timing, not a
profile; `probes_are_not_repeated` then showed 89 appends for a second's replies. A repeat within 10 ms is now dropped, which leaves 2.

**A drain that left 60 shards unled for ever.** With 400 nodes drained at once, a holder yielded to a candidate whose own drain
was logged a moment later. Delaying the yields would only narrow that race, and draining many nodes in one entry would not help two
operators. So a vacant shard whose fit candidates are all drained now goes to one of them, and is stranded there. If an undrained
candidate exists but is dead, the shard still waits for it or for an undo.

**Renewals that waited 3.5 s in an overload.** Only the busiest nodes' did. A node could have 4 MB of writes on its stream, and a swamped
server reads 64 KB from each in turn, so a renewal could be 64 turns back. The bound is now 1 MB, and a retry hint also fails the
writes that asked to be shed and still wait in the client. With both changes, and whatever else landed between the two runs, the
longest renewal in `overload.yaml` fell to 367 ms.

## An old voter that was still needed never fetched its snapshot

**How it showed.** One seed in 100,000 (69709) never served again after a power cut.

**Cause.** The leave had committed, but every server lost that knowledge with the power, so the old majority was needed once more. One of its two survivors
was behind the log. Gossip had told it of a configuration without itself, so it looked for the leader in gossip, where only a leader in office says that it
leads. That leader could not take office without it.

**Fix.** A member believes Raft about the leader whenever Raft knows one. The story `leaving_voter_is_needed_again` keeps the case.

Writing that story showed that the fix was half of one. If the other old survivor won the election, the cluster still never served again: both gossiped only
with the newest configuration, which had neither of them, so the leader never said that its log was trimmed. 100,000 seeds had passed with that bug. A leader now
also gossips with the configuration that it counts by (`leaving_leader_needs_a_leaving_voter`).

## Relayed calls starved, and a mass expiry deposed the leader

**How it showed.** In `workloads/fleet/stale-record.yaml` a few nodes waited 3 s for a renewal while all the shards were granted, and one run had two elections
at the moment that all the leases expired.

**Cause,** from the records and the code. The loop took one relayed envelope a turn, and a busy loop turns far less often than they come. And applying was
limited in bytes, so 15,000 expiries of a few bytes each went in one turn. Our first guess, too many open invitations, changed nothing that we could see.

**Fix.** The loop takes a whole intake of relayed calls, and each shard that changes counts towards a turn's limit. The next run had no such election, but a renewal
still waited 3.3 s. [mass-grants.md](../leases/mass-grants.md) has the rest of that story, and [overload.md](../serving/overload.md) a flood that cost 100,000 leases.

## A reshape was begun towards servers that had just died

**How it showed.** An end-to-end test that had always passed failed once. It kills two of five voters, waits until the status says that no more may fail, and asks
for a change to those two and the leader.

**Cause,** from the logs and the code. The status counts servers that are keeping up, and the plan counted those heard from in the last half second. For a few milliseconds they
disagree. The change could have been cancelled, and nothing unsafe follows, but it should have been refused.

**Fix.** The leader already calls each wanted voter before it plans. It now believes that call, and not its memory.

## A leader that was cut off acknowledged bids

The audit found it, 32 times in one run. A bid gives no rights, so it was answered without a quorum round, and the answer carried the deposed leader's revision. No lease
could come of it, but the promise is that such a server answers nothing. A bid is still acted on at once, and its answer now waits for a round.

## A leader that could not read its log stayed in office

**How it showed.** Two seeds in 100,000 (36577 and 50923) did not serve within 2 s of having a majority. The 100,000 before them had passed with the same bug;
a new kind of fault had dealt every seed a different run.

**Cause.** The leader's disk stalled just after its last sync. A follower that it needed was behind, and the entries had to be read from that disk. So nothing
committed, and the leader, waiting for that, proposed nothing more. Only an overdue *write* counted as a stall, so it never called itself ailing, and its heartbeats put off every election.

**Fix.** Reads of the log, and of the state, count too, when none has ended for half a second. The story is `leader_stalls_in_a_read`.

## Both sessions on the wrong side of a cut

**How it showed.** In the audit, three of seven voters were cut off, the leader among them. Another led within 0.1 s, yet three holders got no renewal through for
1.4 to 2.0 s, and two of them, with a ttl of 2 s, lapsed for a moment. They resumed with their tokens.

**Cause,** from the code. A node whose two sessions are both to the minority should give up on them after about 0.8 s. But any delivery counted as a sign of life, and we
had just taught servers to send a view when others fall silent: half a second into such a cut. So the improvement for [a dead standby](../serving/hedging.md) had made this case worse. And the third
server that the node then tried could be the third of the minority.

**Fix.** Only an answer, a notice or a newer term ends a silence. A server that says that most voters are silent is doubted at once, and the node dials one of those that it names.
The story is `minority`, in which the call reaches the majority after 0.5 s.

## Probes piled up on a slow link

**How it showed.** On 300 machines, writes stopped for 21 s just after an election, while renewals went on.

**Cause,** from the code; the run had no trace that could confirm it. See [narrow links](../serving/narrow-links.md#probes). The story is `slow_probes_do_not_pile_up`.

## A node with no home panicked

Found by reading, in the code that let nodes spread, and before any release. If the last known leader had left the configuration just as a third session opened, the node
read the id of a server that was not there. The story is the last in `holder/testdata/spread`.

## A slow copy of an accept won shards that nobody heard of

**How it showed.** In the [simulated squeezes](squeezes.md), a few nodes' shards stayed unled for a ttl after all else was calm, though the log had granted them.

**Cause.** One copy of an accept reached a new leader before that had invited the node, and won nothing. The other copy was still in a relay's queue, and won the shards once they were
invited again. Its answer came while the node's next accept was open, so the node left the grants for that one to find, as it would for an acquire. But an accept is told only of what its own copies won.

**Fix.** The node releases such a grant. The story is `late_accept`. If the late answer is lost too, a node that renews by heartbeats finds the grant by the sum of its tokens, and one that
renews by name leaves it to run out.

## Half a character cost a node all its leases

**How it showed.** A review of what the generated codecs no longer check. A `List` whose prefix had been cut in the middle of a character got no answer for 10 s. Meanwhile a `Put` waited as long, and a
lease of 1 s lapsed.

**Cause.** A protobuf string must be UTF-8, so the server could not decode the frame, and hung up. The node sent the call again on whichever session it had left. `Validate` checked names and keys,
but only the lengths of a prefix, a cursor, an address and a zone.

**Fix.** It checks those too, so the call never leaves the node. `TestNoCallWithAStringThatIsNotUTF8IsValid` finds every string of every call by reflection, and so will cover the next.

## Distance was taken for load

An idle cluster whose servers were 220 ms apart refused one node's 20 writes a second for good. See [credit](../serving/credit.md#wrong-guesses).

## A newcomer served its probation while nothing was committed

**How it showed.** A new kind of simulated run (`verify/sim/stranded.go`) was aimed at renewals before a leader's first commit, and found nothing wrong with those. But in 8 of its first 1,500 seeds a
leader proposed a vote for a newcomer that lacked entries which had been committed for seconds.

**Cause.** A server keeps up if it is not behind the leader's commit index. A leader may now stay for seconds before it takes office, and its commit index stands still meanwhile, so every newcomer
kept up, even one that the leader's appends never reached. The leader entered the joint configuration in the very step in which it took office, and that cannot be cancelled.

**Fix.** Probation starts when the leader takes office. The story is `no_probation_in_the_interim`. The same runs find a leader that overlooks a revocation, a registration or a deregistration in its log,
for which there had been no planted bug.

## A session that had been slow was not tried in time

**How it showed.** The simulator lets a holder lose its lease, so long as nobody else gets it too soon. A new search requires that healthy holders, with a ttl of 2 s, keep theirs through four faults in a
row, each of a minority: `go test ./verify/sim/world -run NoMinority -steady 400`. Five clusters of 400 failed. In one, the leader had merely been paused.

**Cause.** An earlier fault had left the node's second session suspected, with round trips of seconds. Such a session is probed only once in two of its round trips, and takes no part in a trial. The wait before the
first session is suspected grows with the slowest session too. So a node sent nothing for over 2 s on a session that had long recovered.

**Fix.** A late answer has every suspected session probed at once. The test is `TestALateAnswerHasASlowFollowerTriedAgainAtOnce`.

**What is left.** Three of the 400 still failed, and later five. [node-stays-with-a-bad-server](../bugs/node-stays-with-a-bad-server.md) has what became of them.

- In seeds 221 and 335 the ill servers lose half of their messages. They answer some calls and refuse others late, and the node stays with them.
- In seed 376 three servers of seven hang while their ports still accept connections. Each dial that is accepted gets about a second to itself, and the node drew one of those.
- If the session that was slow has died as well, it goes on counting as one that answers, and the node is slow to dial a third. We tried to forget a session's slowness once another had answered since.
  That left this case as it was, so we took it out.
