package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/membership"
	"tenure/internal/core/state"
)

// Status is one server's own view. It is not linearizable, and decides nothing for callers.
type Status struct {
	// With its history.
	Description *pb.Description
	View        *pb.View
	// Nil unless this server is the leader in office.
	Cluster *pb.StatusResponse
	Stalled bool
	Counts  Counts
	// Some server still needs the entries after this index.
	Needed uint64
}

// Counts are totals since the replica started.
type Counts struct {
	Leaders uint64 // Terms in which it has known a leader.
	Ahead   uint64 // Calls refused for having seen a revision that the cluster lacks.

	term uint64
}

func (r *Replica) countLeader() {
	if r.counts.term != r.term {
		r.counts.term, r.counts.Leaders = r.term, r.counts.Leaders+1
	}
}

// InOffice returns the term in which this server is serving as leader, or zero.
func (r *Replica) InOffice() uint64 {
	if !r.lead.inOffice() {
		return 0
	}
	return r.lead.term
}

func (r *Replica) Status() Status {
	self := proto.CloneOf(r.opts.Self)
	self.Id = r.id
	d := &pb.Description{Server: self, Stage: r.stage, Configuration: r.known, Leader: r.nameOf(r.believedLeader()), Download: r.download}
	s := Status{
		Description: d, Stalled: r.diskWait() > stallTime, Counts: r.counts, Needed: r.needed(),
		View: &pb.View{
			Configuration: r.known, Server: r.id, Leader: cmp.Or(r.believedLeader(), r.lastLeader), Term: r.counts.term,
			Serving: (r.member() || r.stage == pb.Description_PROVING) && !r.stopping, Spread: r.spread(),
		},
	}
	for _, server := range r.known.GetServers() {
		if r.peer(server.Id).heard && !r.live(server.Id) {
			s.View.Silent = append(s.View.Silent, server.Id)
		}
	}
	if r.raft != nil {
		d.Term, d.CommitIndex, d.AppliedIndex = r.log.hard.GetTerm(), r.log.hard.GetCommit(), r.state.Applied.Index
		d.Revision, d.History = r.state.Leases.Revision(), r.state.Members.Configurations
	}
	if r.member() {
		self.Role = r.state.Members.Config().Server(r.id).GetRole()
	}
	if r.lead.inOffice() {
		s.Cluster = r.clusterStatus()
	}
	return s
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
	case told == nil, view.Server != told.Server, view.Leader != told.Leader, view.Serving != told.Serving, view.Spread != told.Spread:
		return UrgentNews
	case !proto.Equal(view, told):
		return RoutineNews
	}
	return NoNews
}

// needed is kept by every server, since any may be the leader when a download ends.
func (r *Replica) needed() uint64 {
	needed := r.stored
	for _, s := range r.known.GetServers() {
		if p := r.peer(s.Id); p.gossip != nil && r.now.Sub(p.heardAt) < peerMemory {
			needed = min(needed, max(p.gossip.Own.GetIndex(), p.gossip.Download.GetIndex()))
		}
	}
	return needed
}

// lag says how long ago the commit index passed a position, up to about a minute. If that was before
// we began to look, it may have been any time longer.
func (r *Replica) lag(position uint64) (lag time.Duration, known bool) {
	commits := r.lead.commits
	switch passed := sort.Search(len(commits), func(i int) bool { return commits[i].index > position }); {
	case passed == len(commits):
		return 0, true
	case passed == 0 && position+newLeaderSlack < commits[0].index:
		return r.now.Sub(commits[0].at), false
	default:
		return r.now.Sub(commits[passed].at), true
	}
}

// Gossip is up to gossipEvery old, in which a busy leader commits about this many entries.
const newLeaderSlack = 256

func (r *Replica) clusterStatus() *pb.StatusResponse {
	l, config := r.lead, r.state.Members.Config()
	keepingUp := func(id uint64) bool { return r.health(id).KeepingUp() }
	status := &pb.StatusResponse{
		ClusterId: config.ClusterId, Config: config.Number, Leader: r.nameOf(r.id), Servers: config.Servers,
		Change: r.state.Members.Change(), Term: l.term, Revision: l.office.Revision(),
		Tolerates: uint32(max(0, membership.Margin(keepingUp, membership.Deciders(config)...))),
		Nodes:     uint32(len(l.office.Nodes())), Leases: uint32(l.office.Leases()), Unled: uint32(l.chooser.Unled()),
	}
	for _, s := range config.Servers {
		status.Progress = append(status.Progress, r.progress(s))
	}
	return status
}

func (r *Replica) progress(s *pb.Server) *pb.Progress {
	g, health := r.peer(s.Id).gossip, r.health(s.Id)
	stored := g.GetStored()
	if s.Id == r.id {
		stored = r.stored
	}
	commit := r.log.hard.GetCommit()
	lag, _ := r.lag(stored)
	p := &pb.Progress{
		Id: s.Id, Name: s.Name, Live: r.live(s.Id), Download: g.GetDownload(),
		Lag: durationpb.New(lag), LagEntries: commit - min(stored, commit),
		Ready: health.MayVote(r.now) || s.Role == pb.Voter && health.KeepingUp(),
	}
	switch {
	case p.Ready:
	case health.Spare != nil:
		p.Reason = "it has lost its data, and a spare answers at its address"
	case !p.Live:
		p.Reason = "it does not answer at " + s.RaftAddress
	case p.Download.GetTrouble() != "":
		p.Reason = "its download is in trouble: " + p.Download.Trouble
	case p.Download != nil && p.Download.Index != 0 && p.Download.Index < r.log.base.Index:
		p.Reason = "the log has outrun its download and passed the size limit; it needs a faster link, fewer writes, or a higher limit"
	case p.Download != nil || g.GetStage() == pb.Description_JOINING:
		p.Reason = "it is downloading a snapshot"
	case r.delayOf(s.Id) > stallTime:
		p.Reason = "its disk is slow or has stalled, or it is stopping"
	case !health.KeepingUp():
		p.Reason = fmt.Sprintf("it is %d entries behind", p.LagEntries)
	default:
		p.Reason = "it has only just caught up"
	}
	return p
}

func (r *Replica) listNodes(req *pb.ListNodesRequest) *pb.Answer {
	office := r.lead.office
	nodes := slices.DeleteFunc(slices.Clone(office.Nodes()), func(n *lease.Node) bool {
		return n.Name <= req.After || !strings.HasPrefix(n.Name, req.Prefix)
	})
	slices.SortFunc(nodes, func(a, b *lease.Node) int { return strings.Compare(a.Name, b.Name) })
	page := &pb.ListNodesResponse{}
	if size := state.PageSize(req.Limit); len(nodes) > size {
		nodes, page.Next = nodes[:size], nodes[size-1].Name
	}
	for _, n := range nodes {
		page.Nodes = append(page.Nodes, &pb.ListNodesResponse_Node{
			Name: n.Name, Incarnation: n.Incarnation, Address: n.Address, Zone: n.Zone, Live: office.Live(r.leaseTime(), n),
			Drained: n.Drained, Leases: uint32(len(n.Held)), Candidacies: uint32(len(n.Stands)),
		})
	}
	return &pb.Answer{Response: &pb.Answer_ListNodes{ListNodes: page}}
}
