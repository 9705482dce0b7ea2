package requests

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A call that the leader turned away is tried again after this long, or when there is a new one.
const relayRetry = 20 * time.Millisecond

// A follower relays those of its sessions' calls that it cannot look up itself (reads.go). It remembers each
// until the leader has answered, so that after an election it can ask the new one without troubling
// the node.
type relay struct {
	calls   map[uint64]*Call // By ticket.
	term    uint64           // All of them went to the leader of this term.
	retryAt mono.Instant
	// How far the leader's clock is ahead of ours, less the time that its last heartbeat took to come.
	ahead   time.Duration
	aheadIn uint64 // The term in which that was found.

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

func (t *Table) forward(c *Call) {
	t.tickets++
	c.ticket = t.tickets
	c.unanswered++
	c.InDoubt = c.Kind.Is(pb.Logged) || c.GetBid() != nil
	t.relay.calls[c.ticket] = c
	t.relay.term = t.role.Term
	e := t.peers.Envelope(t.role.Leader, laneOf(c.Kind.Class), c.SizeVT())
	relayed := &wire.RelayedCall{Ticket: c.ticket, Session: c.from.session, Call: c.Call, Term: t.role.Term}
	if t.relay.aheadIn == t.role.Term {
		relayed.Arrived = int64(c.Arrived.Add(t.relay.ahead))
	}
	e.Calls = append(e.Calls, relayed)
}

// recall takes back the calls that are with the leader of an earlier term, oldest first.
func (t *Table) recall() (calls []*Call) {
	if t.relay.term == t.role.Term {
		return nil
	}
	for _, ticket := range slices.Sorted(maps.Keys(t.relay.calls)) {
		calls = append(calls, t.relay.calls[ticket])
	}
	clear(t.relay.calls)
	return calls
}

func (t *Table) tickRelay() {
	if len(t.parked) > 0 && t.role.Leader != raft.None && t.local == nil && t.env.Now >= t.relay.retryAt {
		t.relay.retryAt = t.env.Now.Add(relayRetry)
		t.Reroute()
	}
}

// Hear takes what an envelope says of the leader's clock and credit. With the clock, the leader can tell how long a call has
// been on its way, and serves none that we have given up.
func (t *Table) Hear(e *wire.Envelope) {
	if e.From == t.role.Leader {
		t.reads.leaderApplied = max(t.reads.leaderApplied, e.Applied)
	}
	switch {
	case e.From != t.role.Leader:
	case wire.Lane(e.Lane) == wire.Control:
		t.relay.ahead = mono.Instant(e.Clock).Sub(t.env.Now)
		t.relay.aheadIn = t.role.Term
	case len(e.Replies) > 0:
		t.load.leadersWindow = e.Window
		t.load.windowAt = t.env.Now
	}
}

// TakeRelayed takes a call that another server has passed on.
func (t *Table) TakeRelayed(p *peers.Peer, relayed *wire.RelayedCall) {
	if relayed.Call == nil {
		return
	}
	c := &Call{Call: relayed.Call, Kind: relayed.Call.Kind(), from: Origin{session: relayed.Session, via: p.ID, boot: p.Boot}, id: relayed.Ticket}
	source := ticketSource{p.Boot, laneOf(c.Kind.Class)}
	// The relay would take a second answer to a ticket for the only one, even if that were NOT_LEADER. So
	// only the replica that has led the term may answer, and only once.
	if relayed.Term != t.relay.ledTerm || relayed.Ticket <= t.relay.served[source] {
		return
	}
	t.relay.served[source] = relayed.Ticket
	if t.local == nil {
		t.relayBack(c, t.notLeader().Answer())
		return
	}
	arrived := cmp.Or(mono.Instant(relayed.Arrived), t.env.Now)
	t.load.Relayed[c.Kind.Class]++
	t.load.RelayWait[c.Kind.Class] += max(0, t.env.Since(arrived))
	t.admit(c, arrived)
}

// TakeReply takes the leader's answer to a call that we passed on, or its notice for one of our sessions.
func (t *Table) TakeReply(reply *wire.RelayedReply) {
	c := t.relay.calls[reply.Ticket]
	switch reason := reply.Answer.GetRefusal().GetReason(); {
	case reply.Boot != t.env.Boot: // For a session or a ticket of an earlier replica.
	case reply.Notice != nil:
		t.Notify(Origin{session: reply.Session}, reply.Notice)
	case reply.Answer == nil:
	case c == nil:
		if reason == pb.Reason_REASON_UNSPECIFIED {
			t.load.TooLate++
		}
	case reason == pb.Reason_NOT_LEADER, reason == pb.Reason_OUTCOME_UNKNOWN && c.mayResend():
		// The leader has stepped down, and we shall hear of the next one soon.
		delete(t.relay.calls, c.ticket)
		c.unanswered--
		c.InDoubt = reason == pb.Reason_OUTCOME_UNKNOWN
		t.parked = append(t.parked, c)
		t.relay.retryAt = t.env.Now.Add(relayRetry)
	default:
		c.unanswered--
		t.AnswerAsItIs(c, reply.Answer)
	}
}

func (t *Table) relayBack(c *Call, a *pb.Answer) {
	e := t.peers.Envelope(c.from.via, laneOf(c.Kind.Class), effects.Reply{Answer: a}.Size())
	e.Replies = append(e.Replies, &wire.RelayedReply{Boot: c.from.boot, Ticket: c.id, Answer: a})
	e.Window = t.load.Credit.GetWindow()
}
