// Package consensus drives the Raft library: it feeds it messages, keeps its log in memory, and holds back what
// it may not yet say. Every workaround for the library is here, and no other package calls it.
package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	maxMessageBytes = 512 << 10
	// Entries count as in flight until they are synced, so this is what a follower can take in two syncs: the fleet's
	// writes, if a sync takes a second. Leases would outlive one that fell behind, but no shard could change hands
	// once it was needed. It fits in the transport's queue; TCP bounds what is in the network's.
	maxInflightBytes = 24 << 20
	// Committed entries are handed out this much at a time, so that the applier can pause.
	applyPageBytes = 16 << 10
	// Appending stops while this much is in memory, and the leader sends again what was dropped. A follower
	// has room for all that its leader lets pile up, with as much again to spare.
	maxTailBytes = 2 * backpressure.MaxBacklogBytes
)

// Log is what Raft starts from.
type Log struct {
	Hard *raftpb.HardState
	// The last entry cut from the log, and after it the first entry of each term.
	Base  *wire.EntryID
	Terms []*wire.EntryID
	// Every entry after the last one applied.
	Entries []*raftpb.Entry
}

// A Role is who leads which term. Leader is raft.None if that is not known.
type Role struct{ Leader, Term uint64 }

// A Node is this server's part in Raft.
type Node struct {
	nodeLog
	peers    *peers.Table
	raft     *raft.RawNode
	logCache int
	role     Role // As last observed.

	appends   []pendingAppend
	requested *raftpb.HardState // The newest handed to the host.
	synced    *raftpb.HardState
	syncedEnd *wire.EntryID

	applyAcks []*raftpb.Message // Held back to pause applying.

	outlook membership.Outlook // The last that had to be worked out. It is asked for many times in each turn.

	ballots     []*raftpb.Message // Our requests for votes, once they may be sent.
	census      membership.Census // One that has closed; see seats.go.
	vouched     map[uint64]bool   // Whose answers to it an operator has vouched for.
	readIndexes uint64            // How many we have begun in this term.
	announced   uint64            // See Announce.
	polls       polls
	streams     map[uint64]stream
}

// A nodeLog is a Node's log, and what the Node knows of it. Its methods cannot step Raft or send a message.
type nodeLog struct {
	env       *effects.Env
	log       *memoryLog
	led       []uint64     // The last few terms in which this server was the leader.
	fetchedAt mono.Instant // When a read of the log last ended, or began with none under way.
	applied   uint64
}

type pendingAppend struct {
	since     mono.Instant
	hard      *raftpb.HardState
	end       *wire.EntryID
	responses []*raftpb.Message // Not to be delivered before it is on disk.
}

// Start keeps logCache bytes of applied entries in memory; zero means the default.
func Start(env *effects.Env, others *peers.Table, disk Log, applied *wire.EntryID, logCache int) *Node {
	l := newMemoryLog(disk, applied, others.Applied())
	node, err := raft.NewRawNode(&raft.Config{
		ID: env.ID, Storage: l, Applied: applied.Index, AsyncStorageWrites: true,
		// Ticks only send heartbeats. Package election has the timeouts, and the pre-vote.
		ElectionTick: math.MaxInt / 4, HeartbeatTick: int(timing.RaftHeartbeat / timing.Tick),
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: applyPageBytes,
		MaxInflightMsgs: 8192, MaxInflightBytes: maxInflightBytes,
		CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		ReadOnlyOption: raft.ReadOnlySafe,
		Logger:         &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft: %v", err))
	}
	return &Node{
		nodeLog: nodeLog{env: env, log: l, applied: applied.Index},
		peers:   others, raft: node, logCache: cmp.Or(logCache, defaultLogCache),
		requested: l.hard, synced: l.hard, syncedEnd: l.idAt(l.last), streams: map[uint64]stream{},
	}
}

// Status is Raft's present state. Hard is that state as of the last Ready, and Synced what is on disk.
func (n *Node) Status() raft.BasicStatus   { return n.raft.BasicStatus() }
func (n *nodeLog) Hard() *raftpb.HardState { return n.log.hard }
func (n *Node) Synced() *raftpb.HardState  { return n.synced }
func (n *Node) SyncedEnd() *wire.EntryID   { return n.syncedEnd }

// Role changes only in Observe, so that the other parts learn of a change together. A server with no log has none.
func (n *Node) Role() Role {
	if n == nil {
		return Role{}
	}
	return n.role
}

func (n *Node) Leads() bool { return n != nil && n.role.Leader == n.env.ID }

// Observe brings the role up to date, and returns the one before.
func (n *Node) Observe() (was Role) {
	was = n.role
	status := n.raft.BasicStatus()
	n.role = Role{Leader: status.Lead, Term: status.GetTerm()}
	if n.role.Term != was.Term {
		n.ballots = nil
		n.readIndexes = 0
		n.polls = polls{}
	}
	if n.role != was && n.Leads() {
		n.noteLed(n.role.Term)
	}
	return was
}

// Retire leaves Raft as it is for good.
func (n *Node) Retire() { n.role.Leader = raft.None }

func (n *Node) HasReady() bool { return n.raft.HasReady() }

// Ready sends and stores what Raft wants sent and stored. It returns the entries to apply at once, and the
// index of each of this term's ReadIndex requests that a majority has confirmed, in order.
func (n *Node) Ready() (committed []*raftpb.Entry, confirmed []uint64) {
	rd := n.raft.Ready()
	var write *raftpb.Message
	var afterSync []*raftpb.Message
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			write = m
		case raftpb.MsgStorageApply:
			committed = m.Entries
			n.applied = committed[len(committed)-1].GetIndex()
			n.applyAcks = append(n.applyAcks, m.Responses...)
		case raftpb.MsgVote:
			// The library would ask for votes at once, and could win on the others' alone. After a crash it
			// could then win the same term again, and write different entries under it.
			afterSync = append(afterSync, m)
		default:
			n.deliver(m)
		}
	}
	afterSync = append(afterSync, write.GetResponses()...)
	if rd.HardState != nil {
		n.log.hard = rd.HardState
	}
	n.write(write.GetEntries(), afterSync)
	for _, s := range rd.ReadStates {
		if binary.BigEndian.Uint64(s.RequestCtx) == n.role.Term {
			confirmed = append(confirmed, s.Index)
		}
	}
	return committed, confirmed
}

// write stores entries with the latest hard state, and holds the responses until they are synced. A
// commit index alone is not worth a sync: it goes with the next entries.
func (n *Node) write(entries []*raftpb.Entry, responses []*raftpb.Message) {
	switch last := len(n.appends) - 1; {
	case raft.MustSync(n.log.hard, n.requested, len(entries)):
		n.log.append(entries)
		n.requested = n.log.hard
		n.appends = append(n.appends, pendingAppend{n.env.Now, n.log.hard, n.End(), responses})
		n.env.Out.Appends = append(n.env.Out.Appends, effects.Append{Hard: n.log.hard, Entries: entries})
	case last >= 0:
		n.appends[last].responses = appendMerged(n.appends[last].responses, responses)
	default:
		n.deliver(responses...)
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

// Appended notes that the oldest few Appends are synced. A server that takes no part says nothing of it.
func (n *Node) Appended(count int, member bool) {
	if count > len(n.appends) {
		panic(fmt.Sprintf("%d appends are synced, of %d", count, len(n.appends)))
	}
	for _, a := range n.appends[:count] {
		n.synced = a.hard
		n.syncedEnd = a.end
		if member {
			n.deliver(a.responses...)
		}
	}
	n.appends = n.appends[count:]
}

// SyncWait is how long the oldest write to the log has been under way.
func (n *Node) SyncWait() time.Duration {
	if len(n.appends) == 0 {
		return 0
	}
	return n.env.Since(n.appends[0].since)
}

// FetchWait is for how long the log has been read without any read ending.
func (n *nodeLog) FetchWait() time.Duration {
	if len(n.log.fetching) == 0 {
		return 0
	}
	return n.env.Since(n.fetchedAt)
}

// Reconfigure puts in force what the entry that has just been applied has done to the membership.
func (n *Node) Reconfigure(before membership.State) {
	if config := n.peers.Applied(); config != before.Config() {
		n.change(membership.ConfChanges(before.Config(), config))
	} else {
		n.forgetProgress(before)
	}
}

func (n *Node) change(changes []*raftpb.ConfChangeV2) {
	for _, change := range changes {
		n.raft.ApplyConfChange(change)
	}
}

// AcknowledgeApplied lets Raft hand out more. It must follow Reconfigure, or Raft could campaign by the old
// configuration.
func (n *Node) AcknowledgeApplied() {
	n.deliver(n.applyAcks...)
	n.applyAcks = nil
	// No sooner: to campaign, Raft reads all that it thinks is unapplied, and panics if any is gone.
	n.log.evict(n.applied, n.logCache)
}

// UseCommitHint raises the commit index to a configuration entry that another server knows to be
// committed. Without it, voters that disagree about which configuration is in force can each be unable
// to win, with a majority up. It acts only after a Ready, when the log in memory is the one that Raft has.
// A leader takes none: its counts of leases are exact only for what its own majority has committed (lease/interim.go).
func (n *Node) UseCommitHint(hint *wire.EntryID) {
	if !n.Leads() && hint.GetIndex() > n.log.hard.GetCommit() && !n.raft.HasReady() && n.log.holds(hint) {
		n.hearNobody(n.log.hard.GetTerm(), hint.Index)
	}
}

// EnterTerm moves on to a later term, with no leader and no vote.
func (n *Node) EnterTerm(term uint64) {
	if term > n.Status().GetTerm() {
		n.hearNobody(term, 0)
	}
}

// hearNobody steps a heartbeat from no server, which is the library's only way to be told such things.
func (n *Node) hearNobody(term, commit uint64) {
	_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(n.env.ID), Term: &term, Commit: &commit})
}

// ReportCommit tells the leader of a snapshot that we have installed. Raft answers an append from before its
// commit index with that index, which is what the leader needs to hear.
func (n *Node) ReportCommit() {
	_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(n.role.Leader), To: new(n.env.ID), Term: new(n.role.Term)})
}

// Campaign stands in a term, for which a majority has given its pre-vote in gossip. It does so as if a leader had
// handed over, so that voters need not have forgotten theirs. It does nothing while a configuration is unapplied.
func (n *Node) Campaign(term uint64) {
	n.hearNobody(term-1, 0)
	_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(n.env.ID), Term: new(term - 1)})
}

// RepeatBallots asks again for votes, and keeps those that have come.
func (n *Node) RepeatBallots() { n.deliver(n.ballots...) }

// ForgetLeader is harmless when mistaken.
func (n *Node) ForgetLeader() { _ = n.raft.ForgetLeader() }
