package holder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

const (
	// Ten seconds of the busiest node's writes in a skewed fleet. Beyond it, callers are refused.
	maxUnfinished = 16_384
	// A renewal queues behind about this much on its stream. That is 8 ms at a gigabit, but most of a second
	// at a swamped server, which reads 64 KB from each node in turn.
	maxWriteBytes = pb.MaxValueBytes
	// Calls are packed up to this size. A larger call travels alone.
	maxPackBytes = 256 << 10

	// Bounds on a retry hint. The least keeps a server that gives none from being hammered.
	minHint, maxHint = 20 * time.Millisecond, 2 * time.Second
)

// An Op is one request, from when it is wanted to its final answer.
type Op struct {
	// Call belongs to the Node once submitted. It is nil in the Op of an Acquire, which only waits
	// for calls that the Node makes, and in that of a Release which needed none.
	Call *pb.Call
	// Due is when the call was wanted. Zero means when it is submitted.
	Due mono.Instant
	// Shed makes the call fail, rather than wait, while the cluster is overloaded.
	Shed bool
	// Tag is for whoever submits or observes the Op.
	Tag any

	// The rest is final when the Op appears in Effects.Finished.

	Started   mono.Instant // When the Node took it up.
	Copies    int          // How many were sent.
	FirstSent mono.Instant // Of the first copy.
	Sent      mono.Instant // Of the copy that Answer answers; for an accept, of the first.
	Ended     mono.Instant
	Answer    *pb.Answer // Nil if it ended without a final one.
	Err       error      // The refusal in Answer, or why there is no answer.
	// Unaccounted means that some copy was neither answered nor refused, and may yet take effect.
	Unaccounted bool
	// Token is the lease that an Acquire got.
	Token uint64

	purpose   purpose
	giveUpAt  mono.Instant
	on        sessionSet // Where a copy awaits its answer.
	queued    bool
	done      bool
	refusal   *pb.Refusal // The last transient one.
	overtaken bool        // A later renewal of the same tokens is sent in its place...
	overtook  *Op         // ...and points back to it.
	awaits    *acquisition
}

// A purpose says what the Node does with the answer.
type purpose uint8

const (
	forCaller purpose = iota
	toRegister
	toRenew
	toAcquire
	toAccept
	toRelease
	toStand
	toBid
	toProbe
)

// persistent calls are never given up, because the Node must come to know their outcome.
func (p purpose) persistent() bool { return p == toRegister || p == toRelease || p == toStand }

// Classes are sent in this order, and a retry hint holds back only its own.
type class int

const (
	vital class = iota
	granting
	reading
	writing
	classes
)

func classOf(c *pb.Call) class {
	switch kind := c.Kind(); {
	case kind.Class == pb.Renewals, c.GetRegister() != nil: // Without an incarnation nothing can be renewed.
		return vital
	case kind.Is(pb.ReadOnly):
		return reading
	case kind.Is(pb.Write):
		return writing
	}
	return granting
}

// Uncertain reports whether an Op that failed may nevertheless have changed something, or may yet.
func (op *Op) Uncertain() bool {
	return op.Unaccounted && (op.Call == nil || !op.Call.Kind().Is(pb.ReadOnly))
}

// Done reports whether the Op has finished.
func (op *Op) Done() bool { return op.done }

type calls struct {
	ready     [classes]queue[*Op]
	throttles [classes]throttle

	mortal     queue[*Op] // In the order in which they will be given up.
	immortal   []*Op
	unfinished int // Apart from renewals, which never run out.

	// A write waits in unnumbered until the window has room, and then stays in window until it and
	// all before it have finished. The first in window has the id settledWrites+1.
	unnumbered    queue[*Op]
	window        queue[*Op]
	settledWrites uint64
	writeBytes    int

	seenRevision uint64
}

// Submit starts a call whose answer means nothing to the Node: a read, a write, or anything else
// that the caller wants sent as it is. A write is given its request id.
func (n *Node) Submit(now mono.Instant, op *Op) {
	if n.admit(now, op, finishing) {
		n.start(now, op)
	}
}

// admit finishes a caller's Op at once if it is wrong, one too many, or comes at or after a stage.
func (n *Node) admit(now mono.Instant, op *Op, before stage) bool {
	var err error
	if n.stage >= before {
		err = cmp.Or(n.err, ErrClosed)
	} else if refusal := n.refuse(now, op); refusal != nil {
		err = refusal
	}
	if err != nil {
		n.announce(now, op)
		n.report(now, op, err)
	}
	return err == nil
}

func (n *Node) refuse(now mono.Instant, op *Op) *pb.Refusal {
	switch {
	case n.unfinished >= maxUnfinished:
		return pb.Refuse(pb.Reason_OVERLOADED, "this node already has %d calls open", n.unfinished)
	case op.Call == nil:
		return nil
	case n.byToken[op.Call.GetRelease().GetToken()] != nil:
		return pb.Refuse(pb.Reason_INVALID, "the node is acting on that token; release it through its lease")
	case op.Shed:
		c := classOf(op.Call)
		if pause := n.throttles[c].delay(now, n.ready[c].len()); pause > 0 {
			return pb.Refuse(pb.Reason_OVERLOADED, "the cluster has asked for a pause").After(pause)
		}
	}
	return op.Call.Validate()
}

func (n *Node) start(now mono.Instant, op *Op) {
	n.track(now, op)
	if classOf(op.Call) == writing {
		n.unnumbered.push(op)
	} else {
		n.enqueue(op)
	}
}

func (n *Node) announce(now mono.Instant, op *Op) {
	op.Due, op.Started = cmp.Or(op.Due, now), now
	if op.Call != nil {
		n.out.Started = append(n.out.Started, op)
	}
}

func (n *Node) track(now mono.Instant, op *Op) {
	n.announce(now, op)
	if op.purpose != toRenew {
		n.unfinished++
	}
	if op.purpose.persistent() {
		n.immortal = append(n.immortal, op)
	} else {
		op.giveUpAt = now.Add(n.cfg.TTL)
		n.mortal.push(op)
	}
}

func (n *Node) enqueue(op *Op) {
	if !op.done && !op.queued && op.purpose != toProbe {
		op.queued = true
		n.ready[classOf(op.Call)].push(op)
	}
}

// numberWrites lets writes into the window. The server remembers the outcomes of just that span,
// so it can always tell a second copy from a first.
func (n *Node) numberWrites() {
	for n.window.len() > 0 && n.window.first().done {
		n.writeBytes -= len(n.window.pop().Call.GetPut().GetValue())
		n.settledWrites++
	}
	for n.unnumbered.len() > 0 {
		if n.unnumbered.first().done {
			n.unnumbered.pop()
			continue
		}
		if n.window.len() >= pb.WriteWindow || n.writeBytes >= maxWriteBytes {
			return
		}
		op := n.unnumbered.pop()
		n.window.push(op)
		id, settledBelow := n.settledWrites+uint64(n.window.len()), n.settledWrites+1
		switch r := op.Call.Request.(type) {
		case *pb.Call_Put:
			r.Put.RequestId, r.Put.SettledBelow = id, settledBelow
			n.writeBytes += len(r.Put.Value)
		case *pb.Call_Delete:
			r.Delete.RequestId, r.Delete.SettledBelow = id, settledBelow
		}
		n.enqueue(op)
	}
}

// A Send is one message for a session. Sends to a session must keep their order.
type Send struct {
	Session SessionID
	Calls   *pb.Calls
}

// A parcel is the message that is being filled.
type parcel struct {
	calls    *pb.Calls
	bytes    int
	renewals int
}

// send puts every call that is ready on the active session.
func (n *Node) send(now mono.Instant) {
	n.numberWrites()
	var p parcel
	for c := range classes {
		q := &n.ready[c]
		for q.len() > 0 {
			op, s := q.first(), n.active
			wanted := !op.done && !op.overtaken
			if wanted && !n.maySend(now, s, c) {
				break
			}
			q.pop().queued = false
			if wanted && op.on&s.bit == 0 {
				n.pack(&p, s, n.copyFor(now, s, op))
			}
		}
	}
}

// maySend gives a session only vital calls until it has shown that it serves. One in doubt, which
// is active for want of a better, gets one at a time: a cluster in trouble is spared the backlog.
func (n *Node) maySend(now mono.Instant, s *session, c class) bool {
	switch {
	case s == nil, c != vital && (s.doubted || !n.proven):
		return false
	case s.doubted && (!s.idle() || !n.due(now, s.restAt)):
		return false
	}
	return n.due(now, n.throttles[c].heldUntil) && (c == vital || n.throttles[c].allows(s.owed[c]))
}

func (n *Node) pack(p *parcel, s *session, call *pb.Call) {
	bytes, renewals := proto.Size(call), len(call.GetHeartbeat().GetTokens())
	fits := p.calls != nil && p.bytes+bytes <= maxPackBytes
	if limit := n.cfg.RenewBatch; limit > 0 {
		fits = fits && (renewals > 0) == (p.renewals > 0) && p.renewals+renewals <= limit
	}
	if !fits {
		*p = parcel{calls: &pb.Calls{}}
		n.out.Sends = append(n.out.Sends, Send{s.id, p.calls})
	}
	p.calls.Calls = append(p.calls.Calls, call)
	p.bytes += bytes
	p.renewals += renewals
}

// copyFor returns the next copy of op, and notes that it awaits an answer on s.
func (n *Node) copyFor(now mono.Instant, s *session, op *Op) *pb.Call {
	call := op.Call
	if op.Copies++; op.Copies == 1 {
		op.FirstSent = now
	} else {
		call = &pb.Call{Request: call.Request} // The first may still be waiting to be encoded.
	}
	call.Id, call.SeenRevision, call.Shed = s.expect(now, op), n.seenRevision, op.Shed
	return call
}

// answered takes the answer to the copy of op that was sent at the given time.
func (n *Node) answered(now mono.Instant, op *Op, sent mono.Instant, answer *pb.Answer) {
	refusal := answer.GetRefusal()
	if !refusal.GetReason().Transient() {
		n.throttles[classOf(op.Call)].served(now)
	}
	switch {
	case op.purpose == toProbe:
	case op.done:
		for shard, token := range Won(op.Call, answer) {
			n.grantedLate(now, shard, token)
		}
	case refusal == nil:
		op.Sent, op.Answer = sent, answer
		n.finish(now, op, nil)
	case refusal.Reason.Transient() && !n.sheds(now, op, refusal):
		n.retry(now, op, refusal)
	default:
		op.Sent, op.Answer = sent, answer
		n.finish(now, op, refusal)
		if name, incarnation := op.Call.Actor(); refusal.Reason == pb.Reason_STALE_INCARNATION && name == n.cfg.Name && incarnation == n.incarnation {
			// Registering again would take the name back, and the two processes would fight for ever.
			n.end(now, fmt.Errorf("another process has registered as %s: %w", name, refusal))
		}
	}
}

// sheds obeys the hint of an overloaded server, and reports whether op would rather fail than wait.
func (n *Node) sheds(now mono.Instant, op *Op, refusal *pb.Refusal) bool {
	if refusal.Reason != pb.Reason_OVERLOADED {
		return false
	}
	n.throttles[classOf(op.Call)].overloaded(now, hint(refusal), n.owed(classOf(op.Call)))
	if classOf(op.Call) == writing {
		n.shedWaiting(now, refusal)
	}
	return op.Shed
}

// shedWaiting fails the writes that would rather not wait, and have yet to enter the window.
func (n *Node) shedWaiting(now mono.Instant, refusal *pb.Refusal) {
	for range n.unnumbered.len() {
		switch op := n.unnumbered.pop(); {
		case op.done:
		case op.Shed:
			n.finish(now, op, refusal)
		default:
			n.unnumbered.push(op)
		}
	}
}

func (n *Node) retry(now mono.Instant, op *Op, refusal *pb.Refusal) {
	if refusal.Reason == pb.Reason_OUTCOME_UNKNOWN {
		op.Unaccounted = true
		// The first is usually a change of leader that is over already.
		if op.refusal != nil {
			n.throttles[classOf(op.Call)].hold(now, hint(refusal))
		}
	}
	op.refusal = refusal
	n.enqueue(op)
}

// owed counts the copies of a class that await an answer.
func (n *Node) owed(c class) (copies int) {
	for _, s := range n.open {
		copies += s.owed[c]
	}
	return copies
}

func hint(refusal *pb.Refusal) time.Duration {
	return min(max(refusal.RetryAfter.AsDuration(), minHint), maxHint)
}

// Abandon finishes an Op whose caller no longer waits. A release or a change of candidacies goes
// on regardless, and is not finished.
func (n *Node) Abandon(now mono.Instant, op *Op, why error) {
	switch {
	case op.done || op.purpose.persistent():
	case op.awaits != nil:
		n.stopWaiting(now, op, why)
	default:
		n.finish(now, op, op.explain(why))
	}
}

// explain adds to why the last thing that a server said about op.
func (op *Op) explain(why error) error {
	switch {
	case op.refusal == nil:
		return why
	case op.refusal.Reason == pb.Reason_OUTCOME_UNKNOWN: // Uncertain tells whether that matters.
		return fmt.Errorf("%w; last told: %s", why, op.refusal.Message)
	}
	return fmt.Errorf("%w; last told %w", why, op.refusal)
}

func (n *Node) giveUp(now mono.Instant) {
	for n.mortal.len() > 0 && (n.mortal.first().done || n.due(now, n.mortal.first().giveUpAt)) {
		if op := n.mortal.pop(); !op.done {
			n.finish(now, op, op.explain(ErrNoAnswer))
		}
	}
}

func (n *Node) failAll(now mono.Instant, err error) {
	for _, op := range slices.Concat(n.mortal.all(), n.immortal) {
		if !op.done {
			n.finish(now, op, err)
		}
	}
}

// finish ends a tracked Op, and acts on its outcome.
func (n *Node) finish(now mono.Instant, op *Op, err error) {
	if op.purpose != toRenew {
		n.unfinished--
	}
	if op.purpose.persistent() {
		i := slices.Index(n.immortal, op)
		n.immortal = slices.Delete(n.immortal, i, i+1)
	}
	n.report(now, op, err)
	switch op.purpose {
	case toRegister:
		n.registered(now, op)
	case toRenew:
		n.renewed(now, op)
	case toAcquire:
		n.acquired(now, op)
	case toAccept:
		n.accepting = false
		n.acquired(now, op)
	case toRelease:
		n.released(op)
	case toStand:
		n.stood()
	case toBid:
		n.bidding = false
	}
}

func (n *Node) report(now mono.Instant, op *Op, err error) {
	op.done, op.Ended, op.Err = true, now, err
	op.Unaccounted = op.Unaccounted || op.on != 0
	n.out.Finished = append(n.out.Finished, op)
}
