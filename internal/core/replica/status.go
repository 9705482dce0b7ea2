package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/failovers"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/timing"
)

// Status is one server's own view. It is not linearizable, and decides nothing for callers.
type Status struct {
	// With its history.
	Description *pb.Description
	View        *pb.View
	// Its run counts, as far as it knows.
	Seated bool
	// Nil unless this server is the leader in office.
	Cluster *pb.StatusResponse
	Stalled bool
	// It votes, and the leader counts on it. While every voter is ready, any one may be stopped.
	Ready bool
	// How long a call may stay open at present.
	CallTimeout time.Duration
	Counts      Counts
	Load        Load
	// Some server still needs the entries after this index.
	Needed uint64
	// Some other server is getting on with a snapshot.
	Downloading bool
	// As far as this server has applied the log.
	Bans      bans.List
	Failovers failovers.Totals
	// How many servers' states have lately differed from this one's.
	Differed int
}

// Counts are totals since the replica started.
type Counts struct {
	Leaders uint64 // Terms in which it has known a leader.
	Ahead   uint64 // Calls refused for having seen a revision that the cluster lacks.
}

type leaderCount struct {
	terms uint64
	last  consensus.Role // The last that had a leader.
}

func (c *leaderCount) note(role consensus.Role) {
	if role.Term != c.last.Term {
		c.terms++
	}
	c.last = role
}

// InOffice returns the term in which this server is serving as leader, or zero.
func (r *Replica) InOffice() uint64 {
	if !r.lead.InOffice() {
		return 0
	}
	return r.lead.Number()
}

// Won returns the term that Raft has this server lead, in office or not, or zero.
func (r *Replica) Won() uint64 {
	if !r.raft.Leads() {
		return 0
	}
	return r.raft.Role().Term
}

func (r *Replica) Status() Status {
	s := Status{
		Description: r.describe(), View: r.view(), Stalled: r.disks.Wait() > timing.Stall || r.disks.Hung(r.env.ID),
		CallTimeout: r.requests.PausedTimeout(), Counts: Counts{Leaders: r.leaders.terms, Ahead: r.post.Ahead()},
		Load: r.requests.Load(), Seated: r.raft != nil && r.raft.Counts(r.env.ID),
	}
	s.Ready = s.View.Serving && r.life.Votes() && (r.life.CountedOn() || r.lead.InOffice() && r.lead.CountsOn(r.env.ID))
	if r.state != nil {
		s.Needed, s.Downloading = r.peers.Needed(r.state.StoredIndex())
		s.Bans = r.state.Bans.Since(r.state.Leases.LossAcceptedAt())
		s.Differed = len(r.comparer.Differed())
		s.Failovers = r.state.Leases.History().Totals()
	}
	if r.lead.InOffice() {
		s.Cluster = r.lead.Status()
	}
	return s
}

func (r *Replica) describe() *pb.Description {
	d := &pb.Description{
		Server: proto.CloneOf(r.self), Stage: r.life.Stage(), Configuration: r.peers.Known(),
		Leader: r.peers.Name(r.life.Leader()), Download: r.life.Download(), Awaits: r.life.Awaited(), Build: r.env.Build,
		PartedFrom: r.life.PartedFrom(),
	}
	d.Server.Id = r.env.ID
	if r.life.Member() {
		d.Server.Role = r.peers.Applied().Server(r.env.ID).GetRole()
	}
	if r.raft != nil {
		d.Term = r.raft.Hard().GetTerm()
		d.CommitIndex = r.raft.Hard().GetCommit()
		d.AppliedIndex = r.state.Applied.Index
		d.Revision = r.state.Leases.Revision()
		d.History = r.state.Members.Configurations
	}
	return d
}

func (r *Replica) view() *pb.View {
	view := &pb.View{
		Configuration: r.peers.Known(), Server: r.env.ID, Leader: r.life.Leader(), Term: r.leaders.last.Term,
		Serving: r.life.Applying() && !r.disks.Stopping(),
	}
	if view.Leader == raft.None {
		view.Leader = r.leaders.last.Leader
	}
	for _, s := range r.peers.Known().GetServers() {
		if p := r.peers.Get(s.Id); p.Heard && (!r.peers.Live(s.Id) || r.lead.ElectedWithout(p)) {
			view.Silent = append(view.Silent, s.Id)
		}
	}
	return view
}

// News says how soon sessions should be told of a view.
type News uint8

const (
	NoNews      News = iota
	RoutineNews      // It can come with the next answer, or when the server gets round to it.
	UrgentNews       // It changes where a node should send its calls.
)

// NewsIn compares a view with the one that sessions were last told, if any. Every difference is news, even in
// the term alone. A node takes a leader for deposed if another server has told it of a later term, so a leader
// that is elected again and does not say so would be suspected at every slow answer, for as long as it led.
func NewsIn(view, told *pb.View) News {
	switch {
	case told == nil, view.Server != told.Server, view.Leader != told.Leader, view.Serving != told.Serving:
		return UrgentNews
	case !proto.Equal(view, told):
		return RoutineNews
	}
	return NoNews
}
