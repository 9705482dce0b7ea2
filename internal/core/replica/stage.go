package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A server's life, in which only a MEMBER votes, acknowledges or answers:
//
//	SPARE ──named──▶ JOINING ──state installed──▶ PROVING ──confirmed──▶ MEMBER ──removed──▶ RETIRED
//	  ▲                                              ▲                      │
//	  │                                              └───────restart────────┤
//	  └────────── under a new id: condemned, or a cancelled learner ────────┘

// acceptInvitation binds a spare to the first cluster that names it. Its id is random, so that cluster
// has asked it for its id.
func (r *Replica) acceptInvitation(config *pb.Configuration) {
	if config.Server(r.id) != nil && !r.ended {
		r.stage = pb.Description_JOINING
		r.learn(config)
		r.note(slog.LevelInfo, "joining a cluster", "cluster", config.ClusterId)
	}
}

// Reserve binds a spare to a cluster that is about to be founded. The host answers once the Identity
// that follows is saved.
func (r *Replica) Reserve(first *pb.Configuration) *pb.Refusal {
	switch refusal := membership.ValidFounding(first); {
	case refusal != nil:
		return refusal
	case first.Server(r.id) == nil:
		return pb.Refuse(pb.Reason_INVALID, "the configuration does not list this server's id; its directory may have been emptied")
	case r.stage == pb.Description_SPARE:
		r.acceptInvitation(first)
	case r.known.ClusterId != first.ClusterId || r.known.Number == 1 && !proto.Equal(r.known, first):
		return pb.Refuse(pb.Reason_INVALID, "server %s already belongs to cluster %s", r.opts.Self.Name, r.known.ClusterId)
	}
	r.saveIdentity()
	return nil
}

// Found returns the configuration with which the host should install a first state, as it would a
// snapshot. It returns nil if this server has a state, or will get one from those that have gone ahead.
func (r *Replica) Found(cluster string) (*pb.Configuration, *pb.Refusal) {
	switch {
	case r.known.GetClusterId() != cluster || cluster == "":
		return nil, pb.Refuse(pb.Reason_INVALID, "server %s is not reserved for cluster %s", r.opts.Self.Name, cluster)
	case r.stage != pb.Description_JOINING || r.known.Number != 1:
		return nil, nil
	}
	return r.known, nil
}

// hearAboutSelf takes what another server's gossip says about this one.
func (r *Replica) hearAboutSelf(p *peer, e *wire.Envelope) {
	g := e.Gossip
	switch reason := r.forgotten(g); {
	case r.stage == pb.Description_RETIRED:
	// Stale news must not undo a later invitation.
	case g.Removed && e.Config >= r.known.Number && r.known.Server(r.id) == nil:
		r.leave()
	case reason != "":
		r.condemn(p, reason)
	case !r.applying():
	default:
		r.hearVerdict(p)
	}
}

// hearVerdict takes gossip that has found nothing against our disk.
func (r *Replica) hearVerdict(p *peer) {
	g := p.gossip
	// A server with no state has seen nothing, and one that has not heard from us speaks of an old disk.
	current := g.HeardBoot == r.boot && g.Own != nil
	if current {
		r.recoverFrom(p, !p.confirms)
		p.confirms = true
	}
	switch {
	case r.stage == pb.Description_PROVING && r.goal != nil:
		r.takePart()
	case r.member() && g.Trimmed != 0 && p.id == r.leader:
		r.catchUp(p, g.Trimmed)
	}
}

// forgotten is the other servers' witness.
func (r *Replica) forgotten(g *wire.Gossip) string {
	holds := &wire.Testimony{}
	if r.raft != nil {
		hard := r.raft.BasicStatus().HardState
		holds = &wire.Testimony{Term: hard.GetTerm(), Voted: hard.GetVote() != raft.None, Index: r.log.last}
	}
	// Only a later leader could have cut what this one has seen acknowledged.
	if m := g.Matched; g.LeaderTerm >= holds.Term && r.lacks(m) {
		return fmt.Sprintf("it had acknowledged entry %d of term %d, which its log now lacks", m.Index, m.Term)
	}
	return membership.Forgotten(holds, g.Yours)
}

// lacks takes an entry whose term is zero if the sender no longer knows it.
func (r *Replica) lacks(id *wire.EntryID) bool {
	if r.log == nil {
		return id.GetIndex() > 0
	}
	return id.GetIndex() > r.log.last || id.GetTerm() != 0 && id.Index > r.log.base.Index && !r.log.holds(id)
}

// configurations returns the one that we have applied, and the newest that we know.
func (r *Replica) configurations() []*pb.Configuration {
	return []*pb.Configuration{r.state.Members.Config(), r.known}
}

// contradiction finds the same in a Raft message, because a machine resumed from a memory image never
// restarts, and the message may come before any gossip.
func (r *Replica) contradiction(m *raftpb.Message) string {
	switch t := m.GetType(); {
	case t == raftpb.MsgHeartbeat && m.GetCommit() > r.log.last && m.GetTerm() >= r.raft.BasicStatus().GetTerm():
		return fmt.Sprintf("it had acknowledged entry %d, and its log now ends at %d", m.GetCommit(), r.log.last)
	// Before it is in office a leader may lack entries that a later one has committed, and a follower that
	// has heard of them in a hint answers with its commit index.
	case r.acknowledgesUnsent(m) && r.lead.inOffice():
		return fmt.Sprintf("it had sent entry %d, and its log now ends at %d", m.GetIndex(), r.log.last)
	}
	return ""
}

func (r *Replica) acknowledgesUnsent(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() > r.log.last && r.lead != nil && m.GetTerm() == r.lead.term
}

func (r *Replica) condemn(witness *peer, reason string) {
	r.end(&End{Condemned: true, Reason: fmt.Sprintf("server %s testifies that %s", r.nameOf(witness.id), reason)})
}

func (r *Replica) end(end *End) {
	if !r.ended {
		r.ended, r.out.End = true, end
		r.refuseAll()
		r.lead = nil
	}
}

func (r *Replica) tickProving() {
	confirmed := func(id uint64) bool { return id != r.id && r.peer(id).confirms }
	for _, config := range r.configurations() {
		if membership.Vindicated(config, r.id, confirmed, r.now.Sub(r.bootedAt), r.opts.Strict) {
			r.takePart()
			return
		}
	}
}

func (r *Replica) takePart() {
	r.stage, r.gossipNow = pb.Description_MEMBER, true
	r.patience = r.opts.ElectionTimeout / 2
	r.note(slog.LevelInfo, "taking part", "applied", r.state.Applied.Index, "last", r.log.last)
}

func (r *Replica) leave() {
	if r.state == nil || !r.state.Members.EverVoted(r.id) {
		r.end(&End{Reason: "the change that it joined for has ended without it"})
		return
	}
	r.stage, r.leader = pb.Description_RETIRED, raft.None
	r.refuseAll()
	r.lead = nil
	r.saveIdentity()
	r.note(slog.LevelInfo, "retired: this server has been removed, and may be switched off", "config", r.known.Number)
}

// catchUp acts on the leader's word that it no longer has the entries that it thinks we need.
func (r *Replica) catchUp(leader *peer, trimmed uint64) {
	if r.log.hard.GetCommit() < trimmed {
		r.orderSnapshot(trimmed)
		return
	}
	// We have installed a snapshot since. Raft answers an append from before its commit index with that
	// index, which is what the leader needs to hear.
	_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(leader.id), To: new(r.id), Term: new(r.term)})
}

// orderSnapshot asks for a state that has reached an index.
func (r *Replica) orderSnapshot(index uint64) {
	order, leader := &SnapshotOrder{MinIndex: index}, r.believedLeader()
	for _, s := range r.known.Servers {
		if g := r.peer(s.Id).gossip; s.Id != r.id && r.live(s.Id) && g.GetStage() == pb.Description_MEMBER && g.Stored >= order.MinIndex {
			order.Sources = append(order.Sources, s)
		}
	}
	r.rankSources(order.Sources, leader)
	// Until the leader has been heard, any source could be it. Until the followers have, the choice would
	// fall on the quickest to speak, and so would that of every other newcomer.
	unheard := func(s *pb.Server) bool {
		return s.Role == pb.Voter && s.Id != r.id && !slices.Contains(order.Sources, s)
	}
	if len(order.Sources) > 0 && leader != raft.None && (!slices.ContainsFunc(r.known.Servers, unheard) || r.waitedForFollowers()) {
		r.out.Snapshot = order
	}
}

// rankSources puts the best first. It spares the leader if it can, and then the links between zones.
// Equally good sources are dealt out to the newcomers in turn. All go by the configuration's order, so
// they choose differently without a word between them.
func (r *Replica) rankSources(sources []*pb.Server, leader uint64) {
	cost := func(s *pb.Server) (cost int) {
		for _, bad := range []bool{r.delayOf(s.Id) > stallTime, s.Id == leader, s.Zone != r.opts.Self.Zone} {
			if cost <<= 1; bad {
				cost++
			}
		}
		return cost
	}
	slices.SortStableFunc(sources, func(a, b *pb.Server) int { return cmp.Compare(cost(a), cost(b)) })
	best := slices.DeleteFunc(slices.Clone(sources), func(s *pb.Server) bool { return cost(s) > cost(sources[0]) })
	newcomers := slices.DeleteFunc(slices.Clone(r.known.Servers), func(s *pb.Server) bool { return s.Role == pb.Voter })
	turn := max(0, slices.Index(newcomers, r.known.Server(r.id)))
	for i := range best {
		sources[i] = best[(turn+i)%len(best)]
	}
}

func (r *Replica) waitedForFollowers() bool {
	if r.fewSourcesSince == 0 {
		r.fewSourcesSince = r.now
	}
	return r.now.Sub(r.fewSourcesSince) > 4*gossipEvery
}

// Downloading notes how far the host's download has got; nil if there is none.
func (r *Replica) Downloading(d *pb.Download) { r.download = d }

// Wants reports whether a snapshot may be installed. One that is not ahead of the commit index is of no
// use, and could take the state back behind what this server has applied.
func (r *Replica) Wants(now mono.Instant, index uint64) bool {
	r.now = now
	if r.raft == nil {
		return r.stage == pb.Description_JOINING && !r.ended
	}
	return r.member() && r.lead == nil && index > r.raft.BasicStatus().GetCommit()
}
