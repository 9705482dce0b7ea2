package sponsors

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/timing"
)

// This file decides whom to ask for a retraction, and when. A round's questions go only to its sponsors, and the rest does not bear on safety.

const (
	// A round that lacks a retraction is looked at again this often.
	roundPulse = 250 * time.Millisecond
	// After some rosters, the next gather for this long for each. A lost zone is suspected a few nodes at a time, and
	// each of 13,000 sponsors would otherwise be sent a roster in most ticks.
	gatherForEach = 20 * time.Microsecond
)

type asking struct {
	// The rounds that are yet to be looked at, and those that are to be again. Each is in order of time, and has some that have ended.
	fresh, open []*round

	asked  []asked        // By NodeID.
	unsent []lease.NodeID // The nodes for which a roster is waiting to be sent.
	sendAt mono.Instant
}

// asked is what one process has yet to answer.
type asked struct {
	incarnation uint64
	interval    time.Duration // The process may hold its answer back for this long.
	questions   []question
	roster      *pb.Rounds // Of those that have yet to be sent.
}

func (o *LeaderState) askedOf(n lease.NodeID, incarnation uint64) *asked {
	for len(o.asked) <= int(n) {
		o.asked = append(o.asked, asked{})
	}
	a := &o.asked[n]
	if a.incarnation != incarnation {
		*a = asked{incarnation: incarnation, interval: o.table.Node(n).Interval(), roster: a.roster}
	}
	return a
}

func (a *asked) dropStale(now mono.Instant) {
	if a.questions = slices.DeleteFunc(a.questions, func(q question) bool { return q.staleAt < now }); len(a.questions) == 0 {
		a.questions = nil
	}
}

// lookAtRounds looks at the rounds that are due, up to as many leases as a sweep would look at.
func (o *LeaderState) lookAtRounds(now mono.Instant) {
	for looked := 0; looked < lease.MaxSwept; looked++ {
		var r *round
		switch {
		case len(o.fresh) > 0:
			r = queue.Shift(&o.fresh)
			if looked > SurveyedInTick { // A crowd is failing over, and the survey can wait.
				o.survey.restUntil = now.Add(lease.OneReturn / 2)
			}
		case len(o.open) > 0 && o.open[0].lookAt <= now:
			r = queue.Shift(&o.open)
		default:
			return
		}
		switch {
		case o.rounds[r.node.ID] != r:
		case !r.node.HasUnrenewable():
			delete(o.rounds, r.node.ID)
		default:
			if r.runOutBy == mono.Never && now >= r.answeredBy {
				o.look(now, r)
				looked += len(r.node.Held)
			}
			r.lookAt = now.Add(roundPulse)
			o.open = append(o.open, r)
		}
	}
}

// look asks the sponsors of each lease that lacks a retraction.
func (o *LeaderState) look(now mono.Instant, r *round) {
	r.runOutBy, r.answeredBy = 0, mono.Never
	o.table.PrefetchLeases(r.node)
	for _, id := range r.node.Held {
		s := o.table.Shard(id)
		places := r.lists.placesFor(s.Token)
		if len(places) == 0 || o.table.Renewable(s) {
			continue
		}
		at := r.runOutAt(s, places)
		if r.runOutBy = max(r.runOutBy, at); at < mono.Never {
			continue
		}
		if o.table.listsOf(r.node) == r.lists || o.table.sponsored(r.node, s) { // Otherwise the numbers may be other sponsors' by now.
			r.answeredBy = min(r.answeredBy, o.askFor(now, r, s, places))
		}
	}
}

// askFor returns when the last answer for a lease is due. At first one sponsor will do, if that leaves time to ask them all.
func (o *LeaderState) askFor(now mono.Instant, r *round, s *lease.Shard, places []uint32) (due mono.Instant) {
	for _, place := range places {
		due = max(due, o.ask(now, r, r.partFor(s.Incarnation()), place))
		if r.lookAt == 0 && due > now && due.Add(due.Sub(now)) < o.table.Deadline(s) {
			break
		}
	}
	return due
}

func (r *round) partFor(incarnation uint64) *roundOf {
	if r.of(incarnation) == nil {
		size := len(r.lists.sponsors)
		r.holders = append(r.holders, roundOf{incarnation, slices.Repeat([]mono.Instant{mono.Never}, size), make([]mono.Instant, size)})
	}
	return r.of(incarnation)
}

// ask puts a question to a sponsor, unless that is out of reach or has lately had it. It returns when the answer is due.
func (o *LeaderState) ask(now mono.Instant, r *round, h *roundOf, place uint32) mono.Instant {
	n, seat := o.table.directory.onBerth(r.lists.sponsors[place])
	if now < h.askAt[place] || !seat.expected || !o.post.Reaches(n) {
		return h.askAt[place]
	}
	a := o.askedOf(n, seat.incarnation)
	h.askAt[place] = max(now, o.sendAt).Add(a.interval + roundPulse/2)
	if len(a.questions) == cap(a.questions) {
		a.dropStale(now)
	}
	a.questions = append(a.questions, question{h.incarnation, r.revision, &h.promisedAt[place], r, h.askAt[place].Add(timing.Promise)})
	if a.roster == nil {
		a.roster, o.unsent = &pb.Rounds{}, append(o.unsent, n)
	}
	a.roster.Holders, a.roster.Rounds = append(a.roster.Holders, h.incarnation), append(a.roster.Rounds, r.revision)
	return h.askAt[place]
}

func (o *LeaderState) sendRosters(now mono.Instant) {
	if now < o.sendAt {
		return
	}
	for _, n := range o.unsent {
		o.post.Notify(n, &pb.Notice{Retract: o.asked[n].roster})
		o.asked[n].roster = nil
	}
	o.sendAt, o.unsent = now.Add(gatherForEach*time.Duration(len(o.unsent))), o.unsent[:0]
}
