package sponsors

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
)

// A round that lacks a retraction is looked at again this often.
const roundPulse = 250 * time.Millisecond

// An Office is the leader's part, for one term.
type Office struct {
	table  *Table
	leases *lease.Office

	rounds   map[lease.NodeID]*round
	byHolder map[uint64]*round // By each incarnation that has been named in a roster.
	// The rounds that are yet to be looked at, and those that are to be again. Each is in order of time, and has some that have ended.
	fresh, open []*round

	survey  survey
	notices map[lease.NodeID]*pb.Notice
	toTell  []lease.NodeID // The same nodes, in order.
}

// A round has the retractions for a node's unrenewable leases (lines 7 and 9). A lease that is cleared and then made unrenewable again
// has been renewed at a later revision than the old round's, which is why every lease that becomes unrenewable begins a new one.
type round struct {
	node     *lease.Node
	revision uint64
	lists    *lists // The node's, when the round began.
	holders  []roundOf
	lookAt   mono.Instant
	runOutBy mono.Instant // Never, until each of those leases has a retraction.
}

// A roundOf is a round's part for one incarnation. Its slices go by the places in the round's lists.
type roundOf struct {
	incarnation uint64
	promisedAt  []mono.Instant // The sponsor has promised nothing since that counts. Never, until it has retracted.
	askAt       []mono.Instant // When it may be sent the roster again.
}

// NewOffice returns what a lease.Office needs in order to begin. Call Begin with that.
func (t *Table) NewOffice() *Office {
	return &Office{table: t, rounds: map[lease.NodeID]*round{}, byHolder: map[uint64]*round{}, notices: map[lease.NodeID]*pb.Notice{}}
}

// Begin asks again for whatever earlier leaders may have been told.
func (o *Office) Begin(leases *lease.Office) {
	o.leases = leases
	for id, l := range o.table.lists {
		if n := o.table.Node(lease.NodeID(id)); l != nil && n.HasUnrenewable() {
			o.Unrenewable(n)
		}
	}
}

// Unrenewable begins a round, at the present revision.
func (o *Office) Unrenewable(n *lease.Node) {
	l := o.table.listsOf(n)
	if l == nil {
		return
	}
	old := o.rounds[n.ID]
	if old != nil && old.revision == o.table.Revision() && old.lists == l {
		return
	}
	o.end(old)
	o.rounds[n.ID] = &round{node: n, revision: o.table.Revision(), lists: l, runOutBy: mono.Never}
	o.fresh = append(o.fresh, o.rounds[n.ID])
}

func (o *Office) end(r *round) {
	if r != nil {
		delete(o.rounds, r.node.ID)
		for _, h := range r.holders {
			delete(o.byHolder, h.incarnation)
		}
	}
}

// Sponsored is as in lease.Promises, like the next two.
func (o *Office) Sponsored(n *lease.Node, s *lease.Shard) bool { return o.table.sponsored(n, s) }

// RunOutAt is line 10. It goes by the round's lists: only an operator's word changes that of an unrenewable lease, and leaves it none.
func (o *Office) RunOutAt(n *lease.Node, s *lease.Shard) mono.Instant {
	if r := o.rounds[n.ID]; r != nil {
		return r.runOutAt(s, r.lists.placesFor(s.Token))
	}
	return mono.Never
}

func (o *Office) AllRunOutBy(n *lease.Node) mono.Instant {
	switch {
	case o.table.listsOf(n) == nil:
		return 0
	case o.rounds[n.ID] == nil:
		return mono.Never
	}
	return o.rounds[n.ID].runOutBy
}

func (r *round) runOutAt(s *lease.Shard, places []uint32) mono.Instant {
	earliest := mono.Never
	if h := r.of(s.Incarnation()); h != nil {
		for _, place := range places {
			earliest = min(earliest, h.promisedAt[place])
		}
	}
	if earliest == mono.Never {
		return earliest
	}
	return earliest.Add(mono.AtLeast(s.Terms().TTL))
}

func (r *round) of(incarnation uint64) *roundOf {
	for i := range r.holders {
		if r.holders[i].incarnation == incarnation {
			return &r.holders[i]
		}
	}
	return nil
}

// Retract answers the call, which is line 9.
func (o *Office) Retract(now mono.Instant, m *pb.RetractRequest) *pb.Answer {
	n, refusal := o.table.Current(m.Node, m.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	id, listed := o.table.directory.ids[berth{n.Name, n.Berth}]
	for i := 0; listed && i < len(m.Holders); i++ {
		r := o.byHolder[m.Holders[i]]
		if r == nil || m.Rounds[i] < r.revision {
			continue
		}
		// The number may have been another sponsor's when the round began, but only if that one sponsors none of the node's leases now.
		if place := slices.Index(r.lists.sponsors, id); place >= 0 {
			age := time.Duration(min(m.AgeUs[i], uint64(mono.AtLeast(pb.MaxTTL).Microseconds()))) * time.Microsecond
			promisedAt := &r.of(m.Holders[i]).promisedAt[place]
			*promisedAt = min(*promisedAt, now.Add(-age))
			o.leases.LookAgain(r.node)
		}
	}
	return &pb.Answer{}
}

// The rest of this file decides only whom to ask and when, and does not bear on safety.

// sendRosters looks at the rounds that are due, or at as many as a sweep would.
func (o *Office) sendRosters(now mono.Instant, reachable func(lease.NodeID) bool) {
	for looked := 0; looked < lease.MaxSwept; looked++ {
		var r *round
		switch {
		case len(o.fresh) > 0:
			r = queue.Shift(&o.fresh)
		case len(o.open) > 0 && o.open[0].lookAt <= now:
			r = queue.Shift(&o.open)
		default:
			return
		}
		switch {
		case o.rounds[r.node.ID] != r:
		case !r.node.HasUnrenewable():
			o.end(r)
		default:
			if r.runOutBy == mono.Never {
				o.look(now, r, reachable)
				looked += len(r.node.Held)
			}
			r.lookAt = now.Add(roundPulse)
			o.open = append(o.open, r)
		}
	}
}

// look asks the sponsors of each lease that lacks a retraction.
func (o *Office) look(now mono.Instant, r *round, reachable func(lease.NodeID) bool) {
	r.runOutBy = 0
	o.table.Prefetch(r.node.Held)
	for _, id := range r.node.Held {
		s := o.table.Shard(id)
		places := r.lists.placesFor(s.Token)
		if len(places) == 0 || o.table.Renewable(s) {
			continue
		}
		at := r.runOutAt(s, places)
		r.runOutBy = max(r.runOutBy, at)
		if at == mono.Never && o.table.sponsored(r.node, s) {
			o.ask(now, r, o.partFor(r, s.Incarnation()), places, reachable)
		}
	}
}

func (o *Office) partFor(r *round, incarnation uint64) *roundOf {
	if r.of(incarnation) == nil {
		size := len(r.lists.sponsors)
		r.holders = append(r.holders, roundOf{incarnation, slices.Repeat([]mono.Instant{mono.Never}, size), make([]mono.Instant, size)})
		o.byHolder[incarnation] = r
	}
	return r.of(incarnation)
}

func (o *Office) ask(now mono.Instant, r *round, h *roundOf, places []uint32, reachable func(lease.NodeID) bool) {
	for _, place := range places {
		if now < h.askAt[place] {
			continue
		}
		n := o.table.onBerth(r.lists.sponsors[place])
		if n == nil || !n.Expected() || !reachable(n.ID) {
			continue
		}
		h.askAt[place] = now.Add(n.Interval() + roundPulse/2) // It may keep its answer for an interval.
		notice := o.noticeTo(n)
		if notice.Retract == nil {
			notice.Retract = &pb.Rounds{}
		}
		notice.Retract.Holders, notice.Retract.Rounds = append(notice.Retract.Holders, h.incarnation), append(notice.Retract.Rounds, r.revision)
	}
}

func (o *Office) noticeTo(n *lease.Node) *pb.Notice {
	if o.notices[n.ID] == nil {
		o.notices[n.ID], o.toTell = &pb.Notice{}, append(o.toTell, n.ID)
	}
	return o.notices[n.ID]
}

// Tick sends the rosters that are due, and goes on with the survey unless the log is busy. It costs nothing in a cluster that has had no berth.
func (o *Office) Tick(now mono.Instant, busy bool, reachable func(lease.NodeID) bool, notify func(lease.NodeID, *pb.Notice)) {
	if !o.table.HadSponsors() {
		return
	}
	o.sendRosters(now, reachable)
	if !busy {
		o.goOnSurveying(now)
	}
	for _, id := range o.toTell {
		notify(id, o.notices[id])
		delete(o.notices, id)
	}
	o.toTell = o.toTell[:0]
}
