package sponsors

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A LeaderState has sponsors retract their promises, for one leader in one term.
type LeaderState struct {
	table  *Table
	leases *lease.LeaderState
	post   Post

	rounds map[lease.NodeID]*round
	asking
	survey survey
}

// A Post carries notices to the nodes that have sessions.
type Post interface {
	Reaches(lease.NodeID) bool
	Notify(lease.NodeID, *pb.Notice)
}

// A round collects the retractions for a node's unrenewable leases (lines 7 and 9). A new round begins whenever one of the node's leases becomes
// unrenewable. The old round's retractions will not do: the lease may have been cleared and renewed since, and sponsors may have promised again.
type round struct {
	node     *lease.Node
	revision uint64
	lists    *lists // The node's lists, as they were when the round began.
	holders  []roundOf
	runOutBy mono.Instant // When the last promise runs out. It is Never until each of the leases has a retraction.

	lookAt, answeredBy mono.Instant
	awaited            bool // The sweep has found one of the leases past its deadline.
}

// A roundOf is a round's part for one incarnation. Its slices go by the places in the round's lists.
type roundOf struct {
	incarnation uint64
	promisedAt  []mono.Instant // No promise that the sponsor made after this instant counts. It is Never until the sponsor has retracted.
	askAt       []mono.Instant // When the sponsor may be sent the roster again.
}

// NewLeaderState returns what a lease.LeaderState needs in order to begin. Call Begin with that.
func (t *Table) NewLeaderState() *LeaderState {
	return &LeaderState{table: t, rounds: map[lease.NodeID]*round{}}
}

// Begin starts a round for each node that has unrenewable leases. Retractions are not logged, so those
// that earlier leaders got must be asked for again.
func (o *LeaderState) Begin(leases *lease.LeaderState) {
	o.leases = leases
	for id, l := range o.table.lists {
		if n := o.table.Node(lease.NodeID(id)); l != nil && n.HasUnrenewable() {
			o.Unrenewable(n)
		}
	}
}

// Unrenewable begins a round, at the present revision.
func (o *LeaderState) Unrenewable(n *lease.Node) {
	l := o.table.listsOf(n)
	if l == nil {
		return
	}
	old := o.rounds[n.ID]
	if old != nil && old.revision == o.table.Revision() && old.lists == l {
		return
	}
	o.rounds[n.ID] = &round{node: n, revision: o.table.Revision(), lists: l, runOutBy: mono.Never}
	o.fresh = append(o.fresh, o.rounds[n.ID])
}

// Sponsored reports whether a lease has sponsors. It and the next two methods implement lease.Promises.
func (o *LeaderState) Sponsored(n *lease.Node, s *lease.Shard) bool { return o.table.sponsored(n, s) }

// RunOutAt is when the promises of one sponsor of an unrenewable lease have run out (line 10). It goes by the round's copy of the lists.
// That is safe, because only an operator's word changes the list of an unrenewable lease, and that leaves the lease with no sponsors.
func (o *LeaderState) RunOutAt(n *lease.Node, s *lease.Shard) mono.Instant {
	if r := o.rounds[n.ID]; r != nil {
		r.awaited = true
		return r.runOutAt(s, r.lists.placesFor(s.Token))
	}
	return mono.Never
}

func (o *LeaderState) AllRunOutBy(n *lease.Node) mono.Instant {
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

// A question is a line of a roster, which one process has been sent as a sponsor of one holder.
type question struct {
	holder, revision uint64
	promisedAt       *mono.Instant // It points into the round. An answer for a round that has ended does no harm.
	round            *round
	staleAt          mono.Instant
}

// Retract applies a sponsor's retractions (line 9). Each counts only if it answers a question that was put to that very process.
func (o *LeaderState) Retract(now mono.Instant, m *pb.RetractRequest) *pb.Answer {
	n, refusal := o.table.Current(m.Node, m.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	asked := o.askedOf(n.ID, n.Incarnation)
	slices.SortFunc(asked.questions, func(a, b question) int { return cmp.Compare(a.holder, b.holder) })
	for i, holder := range m.Holders {
		age := time.Duration(min(m.AgeUs[i], uint64(mono.AtLeast(pb.MaxTTL).Microseconds()))) * time.Microsecond
		next, _ := slices.BinarySearchFunc(asked.questions, holder, func(q question, holder uint64) int { return cmp.Compare(q.holder, holder) })
		for ; next < len(asked.questions) && asked.questions[next].holder == holder; next++ {
			if q := &asked.questions[next]; m.Rounds[i] >= q.revision {
				*q.promisedAt, q.staleAt = min(*q.promisedAt, now.Add(-age)), 0
				if q.round.awaited {
					o.leases.LookAgain(q.round.node)
				}
			}
		}
	}
	asked.dropStale(now)
	return &pb.Answer{}
}

// Tick sends the rosters that are due, and goes on with the survey unless the log is busy. It costs nothing in a cluster that has had no berth.
func (o *LeaderState) Tick(now mono.Instant, busy bool, post Post) {
	if !o.table.HadSponsors() {
		return
	}
	if o.table.Returning(now) { // A sponsor that came back before its holder would retract, and so stop a holder that is still leading.
		return
	}
	o.post = post
	o.lookAtRounds(now)
	o.sendRosters(now)
	if !busy {
		o.goOnSurveying(now)
	}
}
