package leader

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/replica/requests"
)

// A route is the way by which a node gets its notices: the session that it last used, or else a mailbox, which
// is emptied into the answer to its next unary heartbeat.
type route struct {
	session requests.Origin
	mailbox *mailbox // Nil if it has a session.
	rosters bool     // The node has said that it takes them.
}

// noteRoute takes a call that DrawsNotices.
func (d *dispatcher) noteRoute(c *requests.Call) {
	n, refusal := d.leaderState.Current(c.Actor())
	if refusal != nil {
		return
	}
	switch old := d.routes[n.ID]; {
	case !c.Unary && old != route{session: c.Origin(), rosters: c.TakesRosters}:
		d.routes[n.ID] = route{session: c.Origin(), rosters: c.TakesRosters}
	case c.Unary && c.GetHeartbeat() != nil && old.mailbox == nil:
		d.routes[n.ID] = route{mailbox: &mailbox{}}
	default:
		return
	}
	d.chooser.TakesRosters(d.now(), n.ID, d.routes[n.ID].rosters)
	d.chooser.Rerouted(n.ID)
}

// inheritRoutes takes those of the renewals that were answered before we took office.
func (d *dispatcher) inheritRoutes(routes map[string]route) {
	for name, way := range routes {
		if n := d.leaderState.NodeNamed(name); n != nil {
			d.routes[n.ID] = way
			d.chooser.TakesRosters(d.now(), n.ID, way.rosters)
		}
	}
}

func (d *dispatcher) reachable(n lease.NodeID) bool {
	_, known := d.routes[n]
	return known
}

// sessions carries the notices that no mailbox takes.
type sessions struct{ *dispatcher }

func (s sessions) Reaches(n lease.NodeID) bool {
	r, known := s.routes[n]
	return known && r.mailbox == nil
}

func (s sessions) Notify(n lease.NodeID, notice *pb.Notice) {
	if s.Reaches(n) {
		s.Requests.Notify(s.routes[n].session, notice)
	}
}

func (d *dispatcher) sendNotices() {
	d.chooser.TakeNotices(d.now(), func(n lease.NodeID, notice *pb.Notice) {
		switch r, known := d.routes[n]; {
		case r.mailbox != nil:
			r.mailbox.add(notice)
		case known:
			d.Requests.Notify(r.session, notice)
		}
	})
}

// withMail adds to the answer to a unary heartbeat what is in its node's mailbox.
func (d *dispatcher) withMail(c *requests.Call, a *pb.Answer) *pb.Answer {
	if !c.Unary || c.GetHeartbeat() == nil {
		return a
	}
	if a == nil || a.GetRefusal() != nil {
		return a
	}
	n := d.leaderState.NodeNamed(c.GetHeartbeat().Node)
	mail := d.routes[n.ID].mailbox
	if mail == nil {
		return a
	}
	// A node that is back from a silence would otherwise spend its first moments asking for what has gone to others.
	notice := mail.take(func(shard string) bool { return d.chooser.Invites(d.leaderState.ShardNamed(shard), n.ID) })
	if notice == nil {
		return a
	}
	canvass := notice.Canvass
	notice.Canvass = nil
	d.chooser.AddCanvass(notice, canvass)
	response := cmp.Or(a.GetHeartbeat(), &pb.HeartbeatResponse{})
	response.Notice = notice
	return &pb.Answer{Response: &pb.Answer_Heartbeat{Heartbeat: response}}
}
