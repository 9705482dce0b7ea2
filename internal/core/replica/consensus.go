package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	heartbeatTicks = 3 // 15 ms: six heartbeats to the default election timeout.

	// Raft sends an empty append for every commit, and for every round that ends while entries are in
	// flight. Heartbeats carry the commit index too, so those that closely follow another are dropped.
	needlessAppendGap = 10 * time.Millisecond
	// A repeated probe keeps its entries, which saves a round trip, only if they fit in a packet.
	maxRepeatedBytes = 1 << 10

	maxMessageBytes = 512 << 10
	// 100 MB/s to a follower 20 ms away. More would let one that is catching up fill the queues of the
	// leader's network, ahead of the renewals.
	maxInflightBytes = 2 << 20
	// One flush applies about this much, a few milliseconds' work, so that a server that is catching up
	// still answers its heartbeats.
	// An expiry is a few bytes and as much work as a grant, so each shard that changes counts as more.
	maxApplyBytes, applyPageBytes, shardBytes = 128 << 10, 16 << 10, 128
	// Applying stops while this much waits for the store, and appending while this much is in memory.
	// The leader sends again what was dropped.
	maxUnstoredBytes = 32 << 20
	maxTailBytes     = 128 << 20
)

// disks follows the writes that the host has not finished.
type disks struct {
	appends []pendingAppend
	updates []pendingUpdate

	watchedWait   time.Duration
	syncs         syncTimes
	synced        *raftpb.HardState
	requested     *raftpb.HardState // The newest handed to the host.
	stored        uint64            // The index that queries can see.
	unstoredBytes int
	appliedBytes  int               // In this flush.
	applyAcks     []*raftpb.Message // Held back to pause applying.

	// When a read of the log, or of the state, last ended, or began with none under way.
	fetchedAt, queriedAt mono.Instant
}

type pendingAppend struct {
	since     mono.Instant
	hard      *raftpb.HardState
	responses []*raftpb.Message // Not to be delivered before it is on disk.
}

// A probe is enough of an append to know a repeat of it.
type probe struct{ term, after uint64 }

type pendingUpdate struct {
	since  mono.Instant
	head   *wire.Head
	bytes  int
	writes []*call // The awaited ones.
}

func (r *Replica) startRaft(disk Disk) {
	r.log = newMemoryLog(disk)
	r.syncs = newSyncTimes(disk.SyncTime)
	r.synced, r.requested, r.stored = r.log.hard, r.log.hard, r.state.Applied.Index
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: r.log, Applied: r.state.Applied.Index, AsyncStorageWrites: true,
		// Ticks only send heartbeats; see election.go.
		ElectionTick: math.MaxInt / 4, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: applyPageBytes,
		MaxInflightMsgs: 1024, MaxInflightBytes: maxInflightBytes,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		ReadOnlyOption: raft.ReadOnlySafe,
		Logger:         &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft: %v", err))
	}
	r.raft = node
}

// step hands Raft a message from another server, unless the message shows that our disk has forgotten.
func (r *Replica) step(p *peer, encoded []byte) {
	m := &raftpb.Message{}
	if !r.member() || proto.Unmarshal(encoded, m) != nil || m.GetFrom() != p.id || m.GetTo() != r.id || !r.wellFormed(m) {
		return
	}
	if reason := r.contradiction(m); reason != "" {
		r.condemn(p, reason)
		return
	}
	if r.ignores(p, m) {
		return
	}
	p.witness(m)
	if m.GetType() == raftpb.MsgHeartbeat && !r.caughtUp {
		m.Commit = nil // It goes by what we have acknowledged, and we may now hold other entries there.
	}
	_ = r.raft.Step(m) // It fails only for a response from a server that is no longer a member.
	r.watchElection(m)
}

// ignores reports whether to treat a sound message as lost, which is always safe.
func (r *Replica) ignores(p *peer, m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		return r.deserted(p) || len(m.Entries) > 0 && r.backlogged()
	case raftpb.MsgHeartbeat:
		return r.deserted(p)
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() && r.deferring() {
			return true
		}
	}
	return r.mightBreakPromise(m) || r.acknowledgesUnsent(m) // For the second, see contradiction.
}

// backlogged reports whether the tail is full, and will shrink by itself. One that is only waiting to
// commit must go on taking entries, or it could neither commit nor be replaced.
func (r *Replica) backlogged() bool {
	return r.log.tailBytes > maxTailBytes && (len(r.appends) > 0 || r.state.Applied.Index < r.log.hard.GetCommit())
}

// wellFormed keeps out what no replica sends, some of which would panic the library.
func (r *Replica) wellFormed(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		for i, e := range m.Entries {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) {
				return false
			}
		}
	case raftpb.MsgHeartbeatResp:
		if len(m.Context) > 0 && (len(m.Context) != 8 || r.lead != nil && binary.LittleEndian.Uint64(m.Context) > r.lead.roundsBegun) {
			return false
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return false
	}
	return m.GetTerm() != 0
}

func (r *Replica) handleReady(rd raft.Ready) {
	r.followLeader()
	var write, apply *raftpb.Message
	var ballots []*raftpb.Message
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			write = m
		case raftpb.MsgStorageApply:
			apply = m
		case raftpb.MsgVote:
			// The library would ask for votes at once, and could win on the others' alone. After a crash it
			// could then win the same term again, and write different entries under it.
			ballots = append(ballots, m)
		default:
			r.deliver(m)
		}
	}
	if rd.HardState != nil {
		r.log.hard = rd.HardState
	}
	responses := ballots
	for _, m := range write.GetResponses() {
		if m.GetType() == raftpb.MsgPreVoteResp { // It promises nothing, so it need not wait for a disk.
			r.deliver(m)
		} else {
			responses = append(responses, m)
		}
	}
	r.write(write.GetEntries(), responses)
	if apply != nil {
		r.apply(apply.Entries)
		// Only now that ApplyConfChange has been called, or Raft could campaign by the old configuration.
		r.applyAcks = append(r.applyAcks, apply.Responses...)
		r.acknowledgeApplied()
	}
	if r.lead != nil {
		r.confirmRounds(rd.ReadStates)
	}
}

// write stores entries with the latest hard state, and holds the responses until they are synced. A
// commit index alone is not worth a sync: it goes with the next entries.
func (r *Replica) write(entries []*raftpb.Entry, responses []*raftpb.Message) {
	switch last := len(r.appends) - 1; {
	case raft.MustSync(r.log.hard, r.requested, len(entries)):
		r.log.append(entries)
		r.requested = r.log.hard
		r.appends = append(r.appends, pendingAppend{r.now, r.log.hard, responses})
		r.out.Appends = append(r.out.Appends, Append{r.log.hard, entries})
	case last >= 0:
		r.appends[last].responses = appendMerged(r.appends[last].responses, responses)
	default:
		r.deliver(responses...)
	}
}

// appendMerged adds responses to those that wait for a write. A leader repeats its probes for as long as
// a stalled disk leaves them unanswered, so an acknowledgement replaces an equal one.
func appendMerged(waiting, responses []*raftpb.Message) []*raftpb.Message {
	for _, m := range responses {
		if n := len(waiting); n >= 2 && (proto.Equal(waiting[n-1], m) || proto.Equal(waiting[n-2], m)) {
			continue
		}
		waiting = append(waiting, m)
	}
	return waiting
}

// Appended notes that the oldest n Appends are synced.
func (r *Replica) Appended(now mono.Instant, n int) {
	r.now = now
	r.syncs.add(now, r.syncWait())
	for _, a := range r.appends[:n] {
		r.synced = a.hard
		if r.member() {
			r.deliver(a.responses...)
		}
	}
	r.appends = r.appends[n:]
}

func (r *Replica) deliver(messages ...*raftpb.Message) {
	for _, m := range messages {
		switch m.GetTo() {
		case raft.None: // The reply to a commit hint.
		case r.id:
			_ = r.raft.Step(m) // It fails only if we are no longer a member.
		default:
			lane := wire.Control
			p := r.peer(m.GetTo())
			if (m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote && m.GetTerm() == r.term) && !slices.Contains(r.ballots, m) {
				r.ballots = append(r.ballots, m)
			}
			if m.GetType() == raftpb.MsgApp {
				if lane = wire.Entries; !r.thin(p, m) {
					continue
				}
			}
			e := r.envelope(p, lane, sizeOf(m.Entries...))
			e.Raft = append(e.Raft, wire.Encode(m))
		}
	}
}

// thin takes what is needless out of an append, and reports whether the rest is worth sending.
//
// Raft probes a follower again, with a full message, for every heartbeat answered. On a slow link those
// copies would be queued far faster than they left, and nothing would commit until the last had gone. If
// the first was lost, an empty one does as well to draw an answer.
func (r *Replica) thin(p *peer, m *raftpb.Message) bool {
	switch sent := (probe{m.GetTerm(), m.GetIndex()}); {
	case len(m.Entries) > 0 && !r.probing(p):
		p.probed = probe{}
	case len(m.Entries) > 0 && sent != p.probed:
		p.probed = sent
	case r.now.Sub(p.appendedAt) < needlessAppendGap:
		return false
	case sizeOf(m.Entries...) > maxRepeatedBytes:
		m.Entries = nil
	}
	p.appendedAt = r.now
	return true
}

func (r *Replica) probing(p *peer) (is bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		is = is || id == p.id && progress.State == tracker.StateProbe
	})
	return is
}

func (r *Replica) apply(entries []*raftpb.Entry) {
	update := pendingUpdate{since: r.now, bytes: sizeOf(entries...)}
	for _, e := range entries {
		before, waiting := r.state.Members, r.lead.proposedAt(e)
		answers, err := r.state.Apply(r.leaseTime(), e, waiting != nil)
		if err != nil {
			panic(fmt.Sprintf("apply entry %d: %v", e.GetIndex(), err))
		}
		if r.state.Members != before {
			r.reconfigure(before)
		}
		if r.lead != nil {
			update.writes = r.applied(e, waiting, answers, update.writes)
		}
	}
	u := r.state.TakeUpdate()
	update.head, update.bytes = u.Head, update.bytes+u.SlateBytes()
	r.updates, r.out.Updates = append(r.updates, update), append(r.out.Updates, u)
	r.unstoredBytes, r.appliedBytes = r.unstoredBytes+update.bytes, r.appliedBytes+sizeOf(entries...)+shardBytes*len(u.Touched)
	if r.lead.inOffice() {
		r.lead.chooser.Changed(r.leaseTime(), u.Changes)
	}
}

func (r *Replica) acknowledgeApplied() {
	if r.unstoredBytes < maxUnstoredBytes && r.appliedBytes < maxApplyBytes {
		r.deliver(r.applyAcks...)
		r.applyAcks = nil
		// No sooner: to campaign, Raft reads all that it thinks is unapplied, and panics if any is gone.
		r.log.evict(r.state.Applied.Index, cmp.Or(r.opts.LogCache, defaultLogCache))
	}
}

// reconfigure puts in force what an entry has done to the membership.
func (r *Replica) reconfigure(before membership.State) {
	r.gossipNow = true
	config := r.state.Members.Config()
	if config == before.Config() {
		return
	}
	for _, change := range membership.ConfChanges(before.Config(), config) {
		r.raft.ApplyConfChange(change)
	}
	r.learn(config)
	if before.Config().Server(r.leader) != nil && r.known.Server(r.leader) == nil {
		r.loseLeader(r.leader) // It was elected just in time to commit its own removal.
	}
	r.note(slog.LevelInfo, "applied a configuration", "config", config.Number, "joint", config.Joint, "servers", len(config.Servers))
}

// Stored notes that the oldest Update is in the store, and takes the answers to its writes.
func (r *Replica) Stored(now mono.Instant, answers []*pb.Answer) {
	r.now = now
	u := r.updates[0]
	r.updates[0], r.updates = pendingUpdate{}, r.updates[1:]
	r.stored, r.unstoredBytes = u.head.Applied.Index, r.unstoredBytes-u.bytes
	for i, c := range u.writes {
		r.answer(c, answers[i])
	}
}

// useCommitHint raises the commit index to a configuration entry that another server knows to be
// committed. Without it, voters that disagree about which configuration is in force can each be unable
// to win, with a majority up. It runs after a Ready, when the log in memory is the one that Raft has.
func (r *Replica) useCommitHint() {
	if r.member() && r.lead == nil && r.hint.GetIndex() > r.log.hard.GetCommit() && !r.raft.HasReady() && r.log.holds(r.hint) {
		_ = r.raft.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), To: new(r.id), Term: new(r.log.hard.GetTerm()), Commit: new(r.hint.Index),
		})
	}
}

// Unreachable notes that entries for a server were dropped, so that Raft probes instead of sending more.
func (r *Replica) Unreachable(id uint64) {
	if r.lead != nil {
		r.raft.ReportUnreachable(id)
	}
}
