package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	gossipEvery        = 50 * time.Millisecond
	retiredGossipEvery = 250 * time.Millisecond // Enough to keep pointing callers to the right servers.
	// A server is live until it has been silent for this long, or for two timeouts.
	liveFor = 500 * time.Millisecond
	// The transport reports a stranger several times in this long.
	strangerMemory = 2 * time.Second
	// The log is kept for a server until it has been silent for this long, and then it is forgotten
	// unless it is a member.
	peerMemory = time.Minute
	// Testimony on disk is at most about this old.
	saveIdentityEvery = 500 * time.Millisecond

	maxEnvelopeBytes = 2 << 20 // Beyond this, another is begun.
)

type gossip struct {
	peers     map[uint64]*peer
	outgoing  []*peer // Those with an envelope begun.
	gossipNow bool
	gossipAt  mono.Instant
	savedAt   mono.Instant

	hint     *wire.EntryID // The newest configuration entry that another server knows to be committed.
	download *pb.Download
	// When only some of the voters were first found able to give a snapshot.
	fewSourcesSince mono.Instant
	spreadUntil     mono.Instant // See spread.go.
}

// A peer is what we know about another server.
type peer struct {
	id        uint64
	address   string // From its own gossip, for when no configuration of ours has it.
	heard     bool
	heardAt   mono.Instant
	led       bool // It was our leader then.
	boot      uint64
	knows     uint64 // Its newest configuration's number.
	gossip    *wire.Gossip
	hungUp    bool         // It has closed its connection since.
	askedAt   mono.Instant // When it last asked for our pre-vote.
	touchedAt mono.Instant // When it was last heard, as a member that hears us too; zero if not since its boot.
	metAt     mono.Instant // When that boot was first heard.
	// The most that its disk has been known to hold.
	testimony *wire.Testimony
	// It has looked at our disk since we started, and found nothing forgotten.
	confirms bool
	// How often we have handed over to it since it last led.
	handovers uint64
	// It is owed gossip, whether or not it is a member.
	owed bool

	appendedAt mono.Instant // When it was last sent an append.
	probed     probe        // The last with entries, if that was a probe.

	stranger   *pb.Server
	strangerAt mono.Instant

	envelopes [wire.Lanes]*wire.Envelope
	filled    [wire.Lanes]int
}

func (r *Replica) peer(id uint64) *peer {
	if r.peers[id] == nil {
		r.peers[id] = &peer{id: id}
	}
	return r.peers[id]
}

func (r *Replica) live(id uint64) bool {
	return id == r.id || r.peer(id).heard && r.now.Sub(r.peer(id).heardAt) < max(liveFor, 2*r.timeout())
}

// inTouch reports whether a server is a member that we could count on at this moment.
func (r *Replica) inTouch(id uint64) bool {
	p := r.peer(id)
	return id == r.id || p.touchedAt != 0 && !p.hungUp && r.now.Sub(p.touchedAt) <= r.timeout()
}

func (r *Replica) removed(p *peer) bool {
	return r.state != nil && r.known.Server(p.id) == nil && r.state.Members.Removed(p.id, p.knows)
}

// involved returns the servers to gossip with.
func (r *Replica) involved() []*pb.Server {
	switch {
	case r.state != nil && r.state.Members.Config().Number == r.known.Number:
		return r.state.Members.Involved()
	case r.lead != nil: // It counts by the configuration that it has applied, and may need any voter of that.
		return slices.Concat(r.known.Servers, r.state.Members.Involved())
	}
	return r.known.GetServers()
}

// hear takes what an envelope says about its sender, and its gossip.
func (r *Replica) hear(e *wire.Envelope) *peer {
	p := r.peer(e.From)
	if e.Boot != p.boot {
		p.boot, p.knows, p.gossip, p.owed = e.Boot, 0, nil, true
		r.gossipNow = true // It is waiting to be confirmed.
		p.metAt, r.electableAt, r.quorumAt, p.touchedAt = r.now, r.now, 0, 0
	} else if p.led {
		r.timeouts.learn(r.now, r.now.Sub(p.heardAt))
	}
	p.led, p.hungUp = p.id == r.leader, false
	p.heard, p.heardAt, p.knows = true, r.now, max(p.knows, e.Config)
	g := e.Gossip
	if last := cmp.Or(g, p.gossip); last.GetHears() && last.Stage == pb.Description_MEMBER {
		p.touchedAt = r.now
	}
	if g == nil {
		return p
	}
	p.gossip, p.address, p.testimony = g, g.RaftAddress, membership.Merge(p.testimony, g.Own)
	if g.Configuration.GetClusterId() == r.known.ClusterId {
		r.learn(g.Configuration)
	}
	if g.CommitHint.GetIndex() > r.hint.GetIndex() {
		r.hint = g.CommitHint
	}
	r.spreadUntil = max(r.spreadUntil, r.now.Add(min(time.Duration(g.SpreadNanos), spreadFor)))
	// A server that we would not write to otherwise may have been removed without hearing, or be retired
	// and want the news. Only members answer, or two strangers would keep each other talking for ever.
	p.owed = p.owed || r.known.Server(r.id) != nil || p.knows < r.known.Number
	r.hearAboutSelf(p, e)
	r.hearClaim(p)
	return p
}

// learn adopts a configuration as the newest known, if it is. Only applied ones are ever passed on.
func (r *Replica) learn(config *pb.Configuration) {
	if config.GetNumber() > r.known.GetNumber() {
		r.known = config
		r.saveIdentity()
	}
}

// witness notes what a Raft message proves about its sender's disk. These are sent only after a sync.
func (p *peer) witness(m *raftpb.Message) {
	switch t := m.GetType(); {
	case t == raftpb.MsgVote, t == raftpb.MsgVoteResp && !m.GetReject():
		p.testimony = membership.Merge(p.testimony, &wire.Testimony{Term: m.GetTerm(), Voted: true})
	case t == raftpb.MsgAppResp && m.GetTerm() > p.testimony.GetTerm():
		p.testimony = membership.Merge(p.testimony, &wire.Testimony{Term: m.GetTerm()})
	}
}

// Stranger notes that another server than the one wanted answers at its address.
func (r *Replica) Stranger(now mono.Instant, wanted uint64, found *pb.Description) {
	if found.GetStage() == pb.Description_SPARE && pb.ValidName("server", found.Server.GetName()) == nil && found.Backup == "" {
		r.peer(wanted).stranger, r.peer(wanted).strangerAt = found.Server, now
	}
}

func (r *Replica) tickGossip() {
	every := gossipEvery
	if r.stage == pb.Description_RETIRED {
		every = retiredGossipEvery
	}
	if r.now.Sub(r.gossipAt) >= every {
		r.gossipNow = true
		r.repeatBallots()
	}
	if r.now.Sub(r.savedAt) >= saveIdentityEvery {
		maps.DeleteFunc(r.peers, func(id uint64, p *peer) bool {
			return r.known.Server(id) == nil && r.now.Sub(p.heardAt) > peerMemory && p.envelopes == [wire.Lanes]*wire.Envelope{}
		})
		r.saveIdentity()
	}
}

func (r *Replica) saveIdentity() {
	identity := &wire.Identity{Id: r.id, Configuration: r.known, Retired: r.stage == pb.Description_RETIRED}
	for _, id := range slices.Sorted(maps.Keys(r.peers)) {
		if t := r.peers[id].testimony; t != nil {
			identity.Testimony = append(identity.Testimony, &wire.Testimony{Server: id, Term: t.Term, Voted: t.Voted, Index: t.Index})
		}
	}
	r.out.Identity, r.savedAt = identity, r.now
}

func (r *Replica) flushGossip() {
	if !r.gossipNow || r.known == nil || r.ended {
		return
	}
	r.gossipNow, r.gossipAt = false, r.now
	for _, s := range r.involved() {
		r.peer(s.Id).owed = true
	}
	for _, id := range slices.Sorted(maps.Keys(r.peers)) {
		if p := r.peers[id]; p.owed && id != r.id {
			p.owed, r.envelope(p, wire.Control, 0).Gossip = false, r.gossipFor(p)
		}
	}
	if r.stage == pb.Description_JOINING && r.hint != nil {
		r.orderSnapshot(r.hint.Index) // Which has the configuration that lists this server.
	}
}

func (r *Replica) gossipFor(p *peer) *wire.Gossip {
	g := &wire.Gossip{
		RaftAddress: cmp.Or(r.serverOf(r.id).GetRaftAddress(), r.opts.Self.RaftAddress), Removed: r.removed(p),
		Stage: r.stage, Download: r.download, Hears: p.heard && r.now.Sub(p.heardAt) < r.timeout()+gossipEvery, DelayNanos: int64(r.delay()),
		Yours: p.testimony, HeardBoot: p.boot, CommitHint: r.hint,
	}
	// One that has fallen silent may have lost power before it saved its invitation, and be a spare again.
	if p.knows < r.known.Number || !r.live(p.id) {
		g.Configuration = r.known
	}
	if r.raft == nil {
		return g
	}
	// Only what is synced and committed may ever count against a disk: the rest may lawfully be lost.
	g.Own = &wire.Testimony{Term: r.synced.GetTerm(), Voted: r.synced.GetVote() != raft.None, Index: r.state.Applied.Index}
	g.Stored, g.AppliedConfig = r.stored, r.state.Members.Config().Number
	if own := cmp.Or(r.state.Members.Entry, &wire.EntryID{Index: 1, Term: 1}); own.Index > r.hint.GetIndex() {
		g.CommitHint = own
	}
	g.SyncNanos, g.Stuck = int64(r.syncs.usual), r.stuck()
	g.Term, g.Vote, g.Leader, g.LogEnd = r.log.hard.GetTerm(), r.vote(), r.leader, r.log.end()
	if theirs := p.gossip.GetLogEnd(); theirs != nil {
		g.Refuses = theirs.Before(g.LogEnd) || !r.mayVoteFor(theirs)
	}
	claim, commit := r.claim()
	g.Claim, g.CommitNanos, g.Unelectable = claim, int64(commit), r.unelectable()
	if r.lead == nil {
		return g
	}
	g.SpreadNanos = int64(max(0, r.spreadUntil.Sub(r.now)))
	if r.lead.inOffice() {
		g.LeaderTerm, g.Vouches = r.lead.term, r.lead.confirmedAsOf > p.metAt
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == p.id && r.lead.inOffice() {
			g.Matched = r.log.idAt(progress.Match)
		}
		// Even before taking office, which may itself be waiting for this server.
		if id == p.id && progress.Next <= r.log.base.Index {
			g.Trimmed = r.log.base.Index
		}
	})
	return g
}

// believedLeader is who to send callers to. A server outside Raft has only gossip to go by.
func (r *Replica) believedLeader() uint64 {
	if r.member() && (r.leader != raft.None || r.known.Server(r.id) != nil) {
		return r.leader
	}
	leader, term := uint64(raft.None), uint64(0)
	for _, s := range r.known.GetServers() {
		if g := r.peer(s.Id).gossip; r.live(s.Id) && g.GetLeaderTerm() > term {
			leader, term = s.Id, g.LeaderTerm
		}
	}
	return leader
}

// envelope returns one for a peer that has room for about so many bytes more.
func (r *Replica) envelope(p *peer, lane wire.Lane, bytes int) *wire.Envelope {
	if p.filled[lane] += bytes; p.envelopes[lane] == nil || p.filled[lane] > maxEnvelopeBytes {
		e := &wire.Envelope{ClusterId: r.known.ClusterId, From: r.id, To: p.id, Config: r.known.Number, Boot: r.boot}
		p.envelopes[lane], p.filled[lane], r.outgoing = e, bytes, append(r.outgoing, p)
		if address := r.addressOf(p); address != "" {
			r.out.Sends = append(r.out.Sends, Send{address, lane, e})
		}
	}
	return p.envelopes[lane]
}

func (r *Replica) flushEnvelopes() {
	// Bulk leaves last, so that nothing waits while it is measured and queued.
	slices.SortStableFunc(r.out.Sends, func(a, b Send) int { return cmp.Compare(max(a.Lane, wire.Relay), max(b.Lane, wire.Relay)) })
	for _, p := range r.outgoing {
		p.envelopes = [wire.Lanes]*wire.Envelope{}
	}
	r.outgoing = r.outgoing[:0]
}

func (r *Replica) addressOf(p *peer) string {
	return cmp.Or(r.serverOf(p.id).GetRaftAddress(), p.address)
}
func (r *Replica) nameOf(id uint64) string { return r.serverOf(id).GetName() }

// serverOf finds a server in the newest configuration that has it, or returns nil.
func (r *Replica) serverOf(id uint64) *pb.Server {
	if s := r.known.Server(id); s != nil || r.state == nil {
		return s
	}
	for _, config := range slices.Backward(r.state.Members.Configurations) {
		if s := config.Server(id); s != nil {
			return s
		}
	}
	return nil
}
