package requests

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A relay sends its renewals as one vector in each flush, and the leader returns their answers as one. Nearly all are
// answered as soon as the leader is confirmed, so none is opened there: each is parsed into the same memory, decided,
// and encoded. One that must wait or be refused is opened then, and goes the way of any other call. See journal/serving/hot-path.md.

// A Vector is the renewals of one relay, from their arrival at the leader until it is confirmed. If its term ends first it is
// dropped, like a lost envelope: the relay asks the next leader.
type Vector struct {
	*wire.Renewals
	// It came with a majority's word that we lead. See consensus.Node.ConfirmedByRelay.
	ConfirmedByRelay bool
	via, boot        uint64
}

// forwardRenewal adds a call to this flush's vector.
func (t *Table) forwardRenewal(e *wire.Envelope, c *Call, arrived int64) {
	if last := len(e.Renewals) - 1; last < 0 || e.Renewals[last].Term != t.role.Term {
		e.Renewals = append(e.Renewals, t.newVector())
	}
	v := e.Renewals[len(e.Renewals)-1]
	v.Tickets = append(v.Tickets, c.ticket)
	v.Sessions = append(v.Sessions, c.relayedSession())
	v.Arrivals = append(v.Arrivals, arrived)
	v.Calls = codec.AppendElement(v.Calls, c.Call)
	v.Weight += uint32(c.Kind.Weight)
}

// newVector has room for a few more than the last had.
func (t *Table) newVector() *wire.Renewals {
	last := t.relay.vector
	calls := len(last.GetTickets()) * 5 / 4
	t.relay.vector = &wire.Renewals{
		Term: t.role.Term, Calls: make([]byte, 0, len(last.GetCalls())*5/4), Arrivals: make([]int64, 0, calls),
		Tickets: make([]uint64, 0, calls), Sessions: make([]uint64, 0, calls),
	}
	return t.relay.vector
}

// TakeRenewals takes a vector that another server has passed on.
func (t *Table) TakeRenewals(p *peers.Peer, renewals *wire.Renewals, confirmedByRelay bool) {
	n := len(renewals.Tickets)
	if n == 0 || len(renewals.Sessions) != n || len(renewals.Arrivals) != n {
		return
	}
	v := Vector{renewals, confirmedByRelay, p.ID, p.Boot}
	switch {
	case !t.firstToTake(ticketSource{p.Boot, pb.Renewals, wire.Relay}, v.Term, v.Tickets[0], v.Tickets[n-1]):
	case t.local == nil || !t.local.ServeRenewals(v):
		t.Decide(v, func(*Call) *pb.Answer { return nil })
	}
}

// Decide answers a vector's renewals by a function that keeps nothing of a call, and returns nil for one that must be opened.
// What it returns need last only until it is called again.
func (t *Table) Decide(v Vector, answer func(*Call) *pb.Answer) {
	var answers *wire.Renewed
	var ahead []*pb.Call
	calls := codec.FieldsOf(v.Calls)
	for i := 0; i < len(v.Tickets); i++ {
		if len(ahead) == 0 {
			ahead = t.parseAhead(calls)
		}
		if !calls.NextElement() {
			return
		}
		c := &t.relay.renewal
		*c = Call{Call: queue.Shift(&ahead), from: Origin{session: v.Sessions[i], via: v.via, boot: v.boot}, id: v.Tickets[i]}
		c.Kind = c.Call.Kind()
		c.Arrived = min(cmp.Or(mono.Instant(v.Arrivals[i]), t.env.Now), t.env.Now)
		if c.Kind.Class != pb.Renewals {
			return // No server sends that.
		}
		if !t.tooOld(c) && c.from.session != noSession { // Only an open call is given the notices that wait for it.
			if a := answer(c); a != nil && a.GetRefusal() == nil {
				answers = t.addRenewed(answers, c, a)
				continue
			}
		}
		t.serveRelayed(&Call{Call: codec.Call(calls.Inner()), Kind: c.Kind, from: c.from, id: c.id}, c.Arrived)
	}
}

// parseAhead parses the next few calls, and fetches their nodes and leases together. They last until it is called again.
func (t *Table) parseAhead(calls codec.Fields) []*pb.Call {
	parsed := t.relay.parsed[:0]
	for len(parsed) < len(t.relay.rooms) && calls.NextElement() {
		parsed = append(parsed, t.relay.rooms[len(parsed)].Call(calls.Inner()))
	}
	if t.local != nil {
		t.state.Leases.PrefetchRenewals(parsed)
	}
	return parsed
}

// addRenewed encodes an answer after those so far, unless their envelope is full, and returns what it has added to.
func (t *Table) addRenewed(answers *wire.Renewed, c *Call, a *pb.Answer) *wire.Renewed {
	t.countRelayed(c, c.Arrived)
	t.succeeded(c)
	e := t.replyEnvelope(c.from.via, wire.Relay, effects.Reply{Answer: a}.Size())
	if last := len(e.Renewed) - 1; last < 0 || e.Renewed[last] != answers {
		answers = &wire.Renewed{Boot: c.from.boot, Revision: t.state.Leases.Revision(), Stamp: t.state.Stamp()}
		e.Renewed = append(e.Renewed, answers)
	}
	answers.Tickets = append(answers.Tickets, c.id)
	answers.Answers = codec.AppendElement(answers.Answers, a)
	return answers
}

// TakeRenewed takes the leader's answers to a vector of ours.
func (t *Table) TakeRenewed(r *wire.Renewed) {
	t.env.Out.Replies = slices.Grow(t.env.Out.Replies, len(r.Tickets))
	answers := codec.FieldsOf(r.Answers)
	for i := 0; i < len(r.Tickets) && answers.NextElement(); i++ {
		if a := codec.Answer(answers.Inner()); answers.Err() == nil {
			a.Revision, a.Stamp = r.Revision, r.Stamp
			t.TakeReply(&wire.RelayedReply{Boot: r.Boot, Ticket: r.Tickets[i], Answer: a})
		}
	}
}
