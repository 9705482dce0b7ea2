package replica

import (
	"maps"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A call that the leader turned away is tried again after this long, or when there is a new one.
const relayRetry = 20 * time.Millisecond

// A follower relays its sessions' calls, and never answers one from its own state. It remembers each
// until the leader has answered, so that after an election it can ask the new one without troubling
// the node.
type relay struct {
	relayed     map[uint64]*call // By ticket.
	relayedTerm uint64           // All of them went to the leader of this term.
	retryAt     mono.Instant

	ledTerm uint64                  // The last term that this replica has led.
	served  map[ticketSource]uint64 // The last ticket taken in that term.
}

// Tickets arrive in order from one boot of a relay, on one lane.
type ticketSource struct {
	boot uint64
	lane wire.Lane
}

// laneOf returns the lane on which calls of a class are relayed, and answered.
func laneOf(class pb.Class) wire.Lane {
	if class == pb.Metadata {
		return wire.Bulk
	}
	return wire.Relay
}

func (r *Replica) forward(c *call) {
	r.tickets++
	c.ticket = r.tickets
	c.inDoubt = c.kind.Is(pb.Logged)
	r.relayed[c.ticket], r.relayedTerm = c, r.term
	e := r.envelope(r.peer(r.leader), laneOf(c.kind.Class), c.kind.Weight<<10)
	e.Calls = append(e.Calls, &wire.RelayedCall{Ticket: c.ticket, Session: c.session, Call: c.Call, Term: r.term})
}

// recall takes back the calls that are with the leader of an earlier term, oldest first.
func (r *Replica) recall() (calls []*call) {
	if r.relayedTerm == r.term {
		return nil
	}
	for _, ticket := range slices.Sorted(maps.Keys(r.relayed)) {
		calls = append(calls, r.relayed[ticket])
	}
	clear(r.relayed)
	return calls
}

func (r *Replica) tickRelay() {
	if len(r.parked) > 0 && r.leader != 0 && r.lead == nil && r.now >= r.retryAt {
		r.retryAt = r.now.Add(relayRetry)
		r.reroute()
	}
}

func (r *Replica) takeRelayed(p *peer, relayed *wire.RelayedCall) {
	if relayed.Call == nil {
		return
	}
	class := relayed.Call.Kind().Class
	source := ticketSource{p.boot, laneOf(class)}
	// The relay would take a second answer to a ticket for the only one, even if that were NOT_LEADER. So
	// only the replica that has led the term may answer, and only once.
	if relayed.Term != r.ledTerm || relayed.Ticket <= r.served[source] {
		return
	}
	r.served[source] = relayed.Ticket
	from := origin{session: relayed.Session, via: p, boot: p.boot, id: relayed.Ticket}
	if r.lead == nil {
		r.relayBack(from, class, r.notLeader().Answer())
		return
	}
	r.admit(&call{Call: relayed.Call, origin: from})
}

func (r *Replica) takeReply(reply *wire.RelayedReply) {
	c := r.relayed[reply.Ticket]
	switch reason := reply.Answer.GetRefusal().GetReason(); {
	case reply.Boot != r.boot: // For a session or a ticket of an earlier replica.
	case reply.Notice != nil:
		r.out.Replies = append(r.out.Replies, Reply{Session: reply.Session, Notice: reply.Notice})
	case c == nil || reply.Answer == nil:
	case reason == pb.Reason_NOT_LEADER, reason == pb.Reason_OUTCOME_UNKNOWN && c.mayResend():
		// The leader has stepped down, and we shall hear of the next one soon.
		delete(r.relayed, c.ticket)
		c.inDoubt = reason == pb.Reason_OUTCOME_UNKNOWN
		r.parked, r.retryAt = append(r.parked, c), r.now.Add(relayRetry)
	default:
		r.answer(c, reply.Answer)
	}
}

func (r *Replica) relayBack(to origin, class pb.Class, a *pb.Answer) {
	e := r.envelope(to.via, laneOf(class), Reply{Answer: a}.Size())
	e.Replies = append(e.Replies, &wire.RelayedReply{Boot: to.boot, Ticket: to.id, Answer: a})
}

func (r *Replica) notify(to origin, n *pb.Notice) {
	if to.via == nil {
		r.out.Replies = append(r.out.Replies, Reply{Session: to.session, Notice: n})
		return
	}
	e := r.envelope(to.via, wire.Relay, Reply{Notice: n}.Size())
	e.Replies = append(e.Replies, &wire.RelayedReply{Boot: to.boot, Session: to.session, Notice: n})
}
