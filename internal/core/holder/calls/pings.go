package calls

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A Lane is a set of classes that share their queues all the way to the leader. One can be stuck while the other is not.
type Lane int

const (
	Leases Lane = iota // Calls that win, keep or give up leases.
	Data               // Reads and writes.
	Lanes
)

// Lane returns the lane in which the class's calls travel.
func (c Class) Lane() Lane {
	if c <= granting {
		return Leases
	}
	return Data
}

// A ping is a renewal or a probe. It goes all the way to the leader and waits for no disk, so its delay measures only the path there.
func (op *Op) isPing() bool { return op.class == Renewing || op.purpose == ToProbe }

// Ping returns the lane of a copy, and whether it is a ping.
func (c Copy) Ping() (Lane, bool) { return c.Op.class.Lane(), c.Op.isPing() }

// OwesPing returns when the oldest unanswered ping of a lane was sent, if there is one.
func (s *Stream) OwesPing(l Lane) (since mono.Instant, owes bool) {
	if len(s.pings[l]) == 0 {
		return 0, false
	}
	return s.pings[l][0], true
}

// Unvouched returns when the oldest unanswered call of a lane was sent for which nothing vouches. A call is vouched for if a ping has been
// sent after it, or a later call of its class has been answered. Offers are left out, since the leader holds them on purpose, and a ping
// for each would double the calls of a lost zone.
func (s *Stream) Unvouched(l Lane) (since mono.Instant, any bool) {
	since = mono.Never
	copies := s.copies.all()
	for c := enabling; c < classes; c++ {
		if c.Lane() != l {
			continue
		}
		i := int(max(s.vouched[c], s.retired) - s.retired)
		for i < len(copies) && (copies[i].Op == nil || copies[i].Op.class != c || copies[i].Op.purpose == ToOffer) {
			i++
		}
		s.vouched[c] = s.retired + uint64(i) // So that no copy is passed twice.
		if i < len(copies) {
			since = min(since, copies[i].Sent)
		}
	}
	return since, since != mono.Never
}

// Unvouch forgets the pings so far. It is for when the stream's server has a new leader, about which they say nothing.
func (s *Stream) Unvouch() { s.vouched = [classes]uint64{} }

func (s *Stream) pinged(l Lane, c Copy, id uint64) {
	s.pings[l] = append(s.pings[l], c.Sent)
	for class := range classes {
		if class.Lane() == l {
			s.vouched[class] = id
		}
	}
}

func (s *Stream) answered(c Copy, id uint64) {
	s.vouched[c.Op.class] = max(s.vouched[c.Op.class], id)
	if l, ping := c.Ping(); ping {
		at := slices.Index(s.pings[l], c.Sent)
		s.pings[l] = slices.Delete(s.pings[l], at, at+1)
	}
}

// Probe puts a read that only the leader can answer on a stream at once, as a ping of a lane. Only the stream's account hears of its answer.
func (t *Table) Probe(now mono.Instant, s *Stream, l Lane) {
	op := &Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: pb.ProbeShard, Explain: true}), purpose: ToProbe, class: reading}
	if l == Leases {
		op.class = Renewing
	}
	t.pack(&parcel{}, s, t.copyFor(now, s, op))
}

// Knock puts a message with no calls on a stream. No answer is owed for it.
func (t *Table) Knock(s *Stream) { t.out.Sends = append(t.out.Sends, Send{s.session, &pb.Calls{}}) }

// Afford pays from a retry budget for an extra ping or dial, and reports whether there was enough.
func (t *Table) Afford() bool {
	b := &t.budgets[Renewing] // Renewals themselves are free.
	if !b.allows() {
		return false
	}
	b.spend()
	return true
}
