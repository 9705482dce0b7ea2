package requests

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lease"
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
	vector  *wire.Renewals // The latest that we have begun.
	jammed  uint64         // The leader, if the way there loses large packets. See jam.go.
	// How far the leader's clock is ahead of ours, less the time that its last heartbeat took to come.
	ahead   time.Duration
	aheadIn uint64 // The term in which that was found.

	ledTerm uint64                          // The last term that this replica has led.
	served  map[ticketSource]*servedTickets // In that term.

	// The renewal of a Vector that is being decided, and the few that have been parsed with it.
	renewal Call
	parsed  [lease.RenewalsAtOnce]*pb.Call
	rooms   [lease.RenewalsAtOnce]codec.Room
}

// Tickets are sent in order from one boot of a relay, in one class and on one lane.
type ticketSource struct {
	boot  uint64
	class pb.Class
	lane  wire.Lane
}

// lane has a question about reads travel with the renewals. It is as small and as quickly answered, and needs no envelope of its own.
func (c *Call) lane() wire.Lane {
	if c.GetConfirm() != nil {
		return wire.Relay
	}
	return wire.LaneOf(c.Kind.Class)
}

// noSession stands for the session of a unary call that is relayed. No host gives a session that number.
const noSession = math.MaxUint64

// mayRelay takes a node's unary call too, if any server will do, or a node that is cut off from the leader alone would lose its leases.
func (t *Table) mayRelay(c *Call) bool {
	if c.from.via != 0 {
		return false
	}
	return !c.Unary || !c.forLeader && c.Kind.By == pb.ByNode
}

func (c *Call) relayedSession() uint64 {
	if c.Unary {
		return noSession
	}
	return c.from.session
}

func (t *Table) forward(c *Call) {
	t.tickets++
	c.ticket = t.tickets
	c.unanswered++
	c.InDoubt = c.Kind.Is(pb.Logged) || c.GetBid() != nil
	t.relay.calls[c.ticket] = c
	t.relay.term = t.role.Term
	e := t.peers.Envelope(t.role.Leader, c.lane(), c.SizeVT())
	if calls, _ := e.Relayed(); calls == 0 && t.life.Member() {
		e.Run = new(t.env.Run)
	}
	var arrived int64
	if t.relay.aheadIn == t.role.Term {
		arrived = int64(c.timedFrom().Add(t.relay.ahead))
	}
	if c.Kind.Class == pb.Renewals {
		t.forwardRenewal(e, c, arrived)
	} else {
		e.Calls = append(e.Calls, &wire.RelayedCall{Ticket: c.ticket, Session: c.relayedSession(), Call: c.Call, Term: t.role.Term, Arrived: arrived})
	}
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
	switch {
	case e.From != t.role.Leader:
	case wire.Lane(e.Lane) == wire.Control:
		t.relay.ahead = mono.Instant(e.Clock).Sub(t.env.Now)
		t.relay.aheadIn = t.role.Term
	case len(e.Replies)+len(e.Renewed) > 0:
		t.load.leaders = pb.NewCredit(int(e.Window), time.Duration(e.GapMs)*time.Millisecond)
		t.load.leadersAt = t.env.Now
	}
}

// TakeRelayed takes a call that another server has passed on.
func (t *Table) TakeRelayed(p *peers.Peer, relayed *wire.RelayedCall, confirmedByRelay bool) {
	if relayed.Call == nil {
		return
	}
	c := &Call{Call: relayed.Call, Kind: relayed.Call.Kind(), from: Origin{session: relayed.Session, via: p.ID, boot: p.Boot}, id: relayed.Ticket}
	c.ConfirmedByRelay = confirmedByRelay
	if t.firstToTake(ticketSource{p.Boot, c.Kind.Class, c.lane()}, relayed.Term, c.id, c.id) {
		t.serveRelayed(c, cmp.Or(mono.Instant(relayed.Arrived), t.env.Now))
	}
}

// firstToTake reports whether a range of tickets is ours to answer. The relay would take a second answer to a ticket for the only
// one, even if that were NOT_LEADER. So only the replica that has led the term may answer, and only once.
func (t *Table) firstToTake(source ticketSource, term, first, last uint64) bool {
	if term != t.relay.ledTerm {
		return false
	}
	if t.relay.served[source] == nil {
		t.relay.served[source] = &servedTickets{}
	}
	return t.relay.served[source].take(first, last)
}

func (t *Table) serveRelayed(c *Call, arrived mono.Instant) {
	if t.local == nil {
		t.relayBack(c, t.notLeader().Answer())
		return
	}
	c.Unary = c.from.session == noSession
	t.countRelayed(c, arrived)
	t.admit(c, arrived)
}

func (t *Table) countRelayed(c *Call, arrived mono.Instant) {
	t.load.Relayed[c.Kind.Class]++
	t.load.RelayWait[c.Kind.Class] += max(0, t.env.Since(arrived))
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
	e := t.replyEnvelope(c.from.via, c.lane(), effects.Reply{Answer: a}.Size())
	e.Replies = append(e.Replies, &wire.RelayedReply{Boot: c.from.boot, Ticket: c.id, Answer: a})
}

func (t *Table) replyEnvelope(to uint64, lane wire.Lane, bytes int) *wire.Envelope {
	e := t.peers.Envelope(to, lane, bytes)
	e.Window, e.GapMs = t.load.Credit.GetWindow(), t.load.Credit.GetGapMs()
	return e
}
