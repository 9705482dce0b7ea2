package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
)

// A call that is still open after this long is refused, which leaves half a second of the 2 s promise
// for queues and the network.
const callPatience = 1500 * time.Millisecond

// A follower must have room for all that its leader lets pile up, with as much again to spare.
const _ = uint(maxTailBytes - 2*backpressure.MaxBacklogBytes)

type calls struct {
	open    [pb.Classes]int
	byAge   []*call // Every open call, among some that have ended.
	parked  []*call // Waiting for a leader to be known, or to take office.
	queries map[uint64]*call
	tickets uint64
}

// A call is open from its arrival until it is answered, which happens exactly once. It may linger in a
// queue after that, and is skipped there.
type call struct {
	*pb.Call // Nil once answered.
	origin
	arrived mono.Instant
	kind    pb.Kind
	plain   bool
	// A copy has been proposed or relayed, and might take effect without our hearing of it.
	inDoubt bool
	// An earlier copy is in doubt for good, so no refusal of a later one tells the whole story.
	resent  bool
	ticket  uint64   // While it is relayed.
	request *Request // Only for a reshape.
}

// An origin is a session on this server or, with via, on one that relays.
type origin struct {
	session uint64
	via     *peer
	boot    uint64
	id      uint64 // The relay's ticket, or the caller's own id.
}

func (c *call) answered() bool { return c.Call == nil }

// mayResend reports whether a relay may send another copy of a call that is in doubt. The caller sent only
// one, so it is not enough for the call to be idempotent.
func (c *call) mayResend() bool { return c.kind.Repeat == pb.AtMostOnce }

// Submit takes a call from one of this server's callers. It is answered by exactly one Reply.
func (r *Replica) Submit(now mono.Instant, req Request) {
	r.now = now
	c := &call{Call: req.Call, origin: origin{session: req.Session, id: req.Call.Id}, plain: req.Plain}
	if c.GetReshape() != nil {
		c.request = new(req)
	}
	r.admit(c)
}

func (r *Replica) admit(c *call) {
	c.arrived = r.now
	c.kind = c.Kind()
	refusal := r.refuseEntry(c)
	r.open[c.kind.Class] += c.kind.Weight // Until it is answered, even with a refusal.
	if refusal != nil {
		r.refuse(c, refusal)
		return
	}
	r.byAge = append(r.byAge, c)
	r.route(c)
}

// refuseEntry gives the reasons for which a call is turned away whoever leads.
func (r *Replica) refuseEntry(c *call) *pb.Refusal {
	switch refusal := c.Validate(); {
	case refusal != nil:
		return refusal
	case !c.plain && c.kind.Is(pb.AboutCluster):
		return pb.Refuse(pb.Reason_INVALID, "calls about the cluster do not travel in sessions")
	}
	return r.policy().AtReplica(c.kind.Class, c.Shed, r.open[c.kind.Class])
}

// route sends a call on its way, at first and again whenever the leader changes under it.
func (r *Replica) route(c *call) {
	switch {
	case c.answered():
	case c.inDoubt && c.GetTransfer() != nil && r.lead == nil:
		if r.leader == raft.None {
			r.parked = append(r.parked, c)
		} else {
			r.answerTransfer(c)
		}
	case c.inDoubt && (c.plain || c.via != nil || !c.mayResend()):
		r.giveUp(c)
	case r.lead.inOffice():
		c.inDoubt, c.resent = false, c.resent || c.inDoubt
		r.serve(c)
	case r.lead != nil:
		r.parked = append(r.parked, c)
	case c.plain || c.via != nil || !r.member() && r.stage != pb.Description_PROVING || r.ended:
		r.refuse(c, r.notLeader())
	case r.leader == raft.None:
		r.parked = append(r.parked, c)
	default:
		c.inDoubt, c.resent = false, c.resent || c.inDoubt
		r.forward(c)
	}
}

// reroute tries again all that was waiting for a leader, or was with the last one.
func (r *Replica) reroute() {
	waiting := append(r.recall(), r.parked...)
	r.parked = nil
	for _, c := range waiting {
		r.route(c)
	}
}

// callTimeout stretches only when disks or servers are usually too slow for the promise. Refusing each write just
// before it commits would then let none ever be confirmed.
func (r *Replica) callTimeout() time.Duration {
	return max(callPatience, 3*(r.usualCommit()+r.timeout()-quorumGrace))
}

func (r *Replica) overdue(c *call) bool {
	waited := r.now.Sub(c.arrived)
	return waited >= callPatience && waited >= r.callTimeout()
}

func (r *Replica) tickCalls() {
	for len(r.byAge) > 0 && (r.byAge[0].answered() || r.overdue(r.byAge[0])) {
		r.giveUp(r.byAge[0])
		r.byAge[0], r.byAge = nil, r.byAge[1:]
	}
	for len(r.parked) > 0 && r.parked[0].answered() {
		r.parked[0], r.parked = nil, r.parked[1:]
	}
	if r.lead.inOffice() {
		r.lead.withdrawRefused()
	}
	r.tickRelay()
}

func (r *Replica) refuseAll() {
	for _, c := range r.byAge {
		if !c.answered() && !c.inDoubt {
			r.refuse(c, r.notLeader())
		}
		r.giveUp(c)
	}
	r.byAge, r.parked = nil, nil
}

func (r *Replica) giveUp(c *call) {
	if c.inDoubt {
		r.refuse(c, r.outcomeUnknown())
	} else if !c.answered() {
		r.refuse(c, pb.Refuse(pb.Reason_NO_QUORUM, "no leader with a majority has answered in time").After(r.retryHint()))
	}
}

func (r *Replica) outcomeUnknown() *pb.Refusal {
	return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the call was passed on, and not seen to commit").After(r.retryHint())
}

func (r *Replica) notLeader() *pb.Refusal {
	refusal := pb.Refuse(pb.Reason_NOT_LEADER, "server %s is not the leader; its stage is %v", r.opts.Self.Name, r.stage).After(r.retryHint())
	if leader := r.believedLeader(); leader != r.id {
		refusal.Leader = r.known.Server(leader).GetAddress()
	}
	return refusal
}

func (r *Replica) policy() *backpressure.Policy {
	return &backpressure.Policy{Bounds: cmp.Or(r.opts.Bounds, backpressure.DefaultBounds), Rand: r.opts.Rand}
}

func (r *Replica) retryHint() time.Duration { return r.policy().RetryHint() }

func (r *Replica) refuse(c *call, refusal *pb.Refusal) { r.answer(c, refusal.Answer()) }

func (r *Replica) answer(c *call, a *pb.Answer) {
	if c == nil || c.answered() {
		return
	}
	refusal := a.GetRefusal()
	if refusal != nil && c.resent {
		a = r.outcomeUnknown().Answer()
	} else if a.Revision == 0 && r.state != nil && (refusal == nil || refusal.RetryAfter == nil && refusal.Reason != pb.Reason_INVALID) {
		a.Revision = r.state.Leases.Revision()
	}
	r.open[c.kind.Class] -= c.kind.Weight
	delete(r.relayed, c.ticket)
	c.Call, c.request = nil, nil
	if c.via != nil {
		r.relayBack(c.origin, c.kind.Class, a)
		return
	}
	a.Id = c.id
	r.out.Replies = append(r.out.Replies, Reply{Session: c.session, Answer: a, Kind: c.kind, Waited: r.now.Sub(c.arrived)})
}
