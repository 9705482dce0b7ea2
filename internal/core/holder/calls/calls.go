// Package calls sends a request, in as many copies as it takes, until one gets a final answer. Request
// ids make the copies take effect once.
//
//	Start ──▶ (a gate, or the line of stands) ──▶ ready ──▶ a Stream ──▶ Answer ──▶ finished
//	                                                ▲──── Hedge, CloseStream, a transient refusal
//
// An Op is one request, and a Copy is one sending of it. A Stream is the account of one session, and owes the answers to the copies that
// were sent on it. To hedge is to send another copy on another stream before the first has failed. A server that is behind asks for a gap,
// which is a least time between a node's messages.
//
// The package does not know what an answer means, nor which stream is best. A method that finishes an Op of the node's own gives that Op
// back, for the caller to take to whichever part has its Purpose.
//
// Every copy is made by copyFor, and only resend queues an Op for a second one, which then waits for the
// retryBudget. Nothing here answers slowness with more calls: renewals merge (renewals.go), and reads and writes wait
// for credit (credit.go).
package calls

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// ErrNoAnswer ends a call that got no final answer in time.
var ErrNoAnswer = errors.New("the cluster did not answer")

const (
	// MaxUnfinished is ten seconds of the busiest node's writes in a skewed fleet. Beyond it, callers are refused.
	MaxUnfinished = 16_384

	// Bounds on a retry hint. The least keeps a server that gives none from being hammered.
	minHint, maxHint = 20 * time.Millisecond, 2 * time.Second
)

// An Incarnation is one process of a node. Like a token it is the revision that made it, so on the wire
// nothing but the field tells the three apart.
type Incarnation uint64

// A revision is the cluster's counter, which rises with each command that it applies.
type revision uint64

// Config is what a Table needs to know.
type Config struct {
	Stamp []byte // The last that an earlier process saved, if any.
	Node  string
	// Timeout is how long a call about leases is tried for, unless it is persistent. CallerTimeout is the same
	// for reads and writes, which are still of use after a short ttl.
	Timeout, CallerTimeout time.Duration
	// RenewBatch, if set, is the most renewals in one message, which then carries nothing else. Those that have
	// had to wait share one all the same.
	RenewBatch int
}

// Traffic is what a Table has done.
type Traffic struct {
	// Started has the calls that were taken up, none of which has been sent yet.
	Started  []*Op
	Finished []*Op
	Sends    []Send
}

// A Table has all of a node's unfinished calls.
//
// Each is in one of mortal, callers, sheddable and immortal, and is finished exactly once. It is in a ready queue at most once,
// and has at most one unanswered copy on each stream.
type Table struct {
	cfg   Config
	alarm *mono.Alarm
	out   *Traffic

	incarnation  Incarnation // Zero until the node has registered.
	seenRevision revision    // The highest in any answer.
	stamp        []byte      // The latest, in any answer or from an earlier process.

	mortal     queue[*Op] // The node's own calls that time out, in the order in which they will.
	callers    queue[*Op] // Callers' calls, likewise.
	sheddable  queue[*Op] // Those that may be shed, likewise.
	immortal   []*Op
	unfinished int // Apart from renewals, which never run out.

	credit     *pb.Credit // Of the stream that last carried reads and writes.
	maxBytes   int        // Likewise.
	gates      [classes - reading]gate
	admittedAt mono.Instant
	renewedAt  mono.Instant // When renewals last left.

	writes writeWindow
	stands queue[*Op] // Only the first is under way, so they apply in order.
	kept   int        // How many more candidacies the cluster may have kept from an earlier process. See abbreviate.

	ready     [classes]queue[*Op]
	heldUntil [classes]mono.Instant // By a retry hint.
	budgets   [classes]retryBudget
	streams   streamSet // Those that are open.
}

// New returns a Table that notes in out what it does.
func New(cfg Config, alarm *mono.Alarm, out *Traffic) *Table {
	return &Table{cfg: cfg, alarm: alarm, out: out, stamp: cfg.Stamp, maxBytes: bulkBytes}
}

// Stamp names the history that the node has been told of. It may be empty.
func (t *Table) Stamp() []byte { return t.stamp }

// Revision is the highest that any answer has had.
func (t *Table) Revision() uint64 { return uint64(t.seenRevision) }

// Node and Incarnation say in whose name the calls are made. The incarnation is zero until Registered.
func (t *Table) Node() string             { return t.cfg.Node }
func (t *Table) Incarnation() Incarnation { return t.incarnation }

// Registered sets the incarnation, once: request ids mean nothing under another.
func (t *Table) Registered(incarnation Incarnation) {
	if t.incarnation != 0 {
		panic(fmt.Sprintf("incarnation %d has registered again, as %d", t.incarnation, incarnation))
	}
	t.incarnation = incarnation
}

// Idle reports whether every call but renewals has finished.
func (t *Table) Idle() bool { return t.unfinished == 0 }

// Refusal returns why a caller's Op should not be started, if it is one too many or is wrong.
func (t *Table) Refusal(now mono.Instant, op *Op) *pb.Refusal {
	switch {
	case t.unfinished >= MaxUnfinished:
		return pb.Refuse(pb.Reason_OVERLOADED, "this node already has %d calls open", t.unfinished)
	case op.Call == nil:
		return nil
	case op.Shed:
		if refusal := t.refuseShed(now, classOf(op)); refusal != nil {
			return refusal
		}
	}
	return op.Call.Validate()
}

// Reject finishes an Op in place of starting it.
func (t *Table) Reject(now mono.Instant, op *Op, why error) {
	t.Announce(now, op)
	t.Report(now, op, why)
}

// Start takes an Op up. A write is given its request id.
func (t *Table) Start(now mono.Instant, op *Op) {
	t.Announce(now, op)
	op.class = classOf(op)
	if !op.purpose.routine() {
		t.unfinished++
	}
	switch {
	case op.purpose.persistent():
		t.immortal = append(t.immortal, op)
	case op.Shed: // The node keeps this limit itself: a server's does not run while the call waits in a socket, or while the server is frozen.
		op.giveUpAt = now.Add(min(timing.Promise, t.cfg.CallerTimeout))
		t.sheddable.push(op)
	case op.purpose == ForCaller:
		op.giveUpAt = now.Add(t.cfg.CallerTimeout)
		t.callers.push(op)
	default:
		op.giveUpAt = now.Add(t.cfg.Timeout)
		t.mortal.push(op)
	}

	switch {
	case op.purpose == ToStand:
		t.stands.push(op)
		if t.stands.len() == 1 {
			t.enqueue(op)
		}
	case op.class.Lane() == Data:
		op.weight = op.Call.Kind().Weight
		t.gateOf(op.class).enter(now, op)
	default:
		t.enqueue(op)
	}
}

// Announce takes up an Op without sending it. It is for one that another call will stand for, and that ends by Report.
func (t *Table) Announce(now mono.Instant, op *Op) {
	op.Due = cmp.Or(op.Due, now)
	op.Started = now
	if op.Call != nil {
		t.out.Started = append(t.out.Started, op)
	}
}

func (t *Table) enqueue(op *Op) {
	if !op.done && !op.queued {
		op.queued = true
		t.ready[op.class].push(op)
	}
}

// resend asks for another copy of an Op, on whichever stream is sent to next.
func (t *Table) resend(op *Op) {
	if op.purpose != ToProbe {
		t.enqueue(op)
	}
}

// An Outcome is what an answer did to its Op.
type Outcome uint8

const (
	Pending Outcome = iota // Nothing that the caller need act on.
	Final                  // It has finished with this answer.
	Late                   // It had finished already.
)

// Answer takes the answer to a copy, for one of its Ops.
func (t *Table) Answer(now mono.Instant, c Copy, op *Op, answer *pb.Answer) Outcome {
	refusal := answer.GetRefusal()
	t.seenRevision = max(t.seenRevision, revision(answer.Revision))
	t.stamp = pb.LaterStamp(t.stamp, answer.Stamp)
	if !refusal.GetReason().Transient() {
		t.served(now, op)
	}
	if refusal == nil && op.class == reading && op.purpose != ToProbe {
		t.gateOf(reading).answered(answer)
	}
	switch {
	case op.purpose == ToProbe:
		return Pending
	case op.done:
		return Late
	}

	op.turnedAway = refusal.GetReason() == pb.Reason_OVERLOADED
	op.Unaccounted = op.Unaccounted || refusal.GetReason() == pb.Reason_OUTCOME_UNKNOWN
	if op.turnedAway && op.class == Renewing { // A renewal's hint counts from its sending, since the server may have kept it for that long already.
		t.hold(c.Sent, op.class, refusal)
	} else if op.turnedAway {
		t.hold(now, op.class, refusal)
	}
	if (op.purpose == ToStand || op.purpose == ToOffer) && refusal.GetReason() == pb.Reason_CONFLICT {
		t.nameShards(op)
		t.resend(op)
		return Pending
	}
	if refusal.GetReason().Transient() && !op.outOfPatience(now) {
		t.retry(now, op, refusal)
		return Pending
	}
	op.Sent = c.Sent
	op.Answer = answer
	if refusal != nil {
		t.finish(now, op, refusal)
	} else {
		t.finish(now, op, nil)
	}
	return Final
}

// served updates the retry budgets for an answer that is no reason to ask again.
func (t *Table) served(now mono.Instant, op *Op) {
	switch c := op.class; {
	case op.purpose == ToProbe:
	case c.Vital():
		for i := range t.budgets {
			t.budgets[i].age(now)
		}
	case !op.done:
		t.budgets[c].answered(op.Copies)
	case op.Answer != nil: // Two copies were served, so the second was not needed after all, and must be paid for.
		t.budgets[c].spend()
	}
}

// outOfPatience reports whether a transient refusal is for the caller to hear, and not a reason to ask again. A write that
// may not be shed is asked again for as long as a copy is in doubt: nothing else can tell its caller what became of that.
func (op *Op) outOfPatience(now mono.Instant) bool {
	heldBack := now.Sub(op.Started) >= timing.HeldBack
	switch {
	case op.Shed:
		return op.turnedAway || heldBack
	case op.class.Lane() != Data, op.Uncertain(), op.on != 0:
		return false
	}
	// One refusal may mean only that it has waited through an election, and grown too old to be served.
	return op.turnedAway && heldBack && op.refusal.GetReason() == pb.Reason_OVERLOADED
}

// hold obeys a retry hint.
func (t *Table) hold(now mono.Instant, c Class, refusal *pb.Refusal) {
	t.heldUntil[c] = max(t.heldUntil[c], now.Add(Hint(refusal)))
}

// Held reports whether a retry hint holds a class back.
func (t *Table) Held(now mono.Instant, c Class) bool { return !t.alarm.Due(now, t.heldUntil[c]) }

func (t *Table) retry(now mono.Instant, op *Op, refusal *pb.Refusal) {
	// The first OUTCOME_UNKNOWN usually means a change of leader that is over already, so only a later one holds the class back.
	if refusal.Reason == pb.Reason_OUTCOME_UNKNOWN && op.refusal != nil {
		t.hold(now, op.class, refusal)
	}
	op.refusal = refusal
	if op.class == reading && op.turnedAway && op.on == 0 && !op.queued {
		t.gateOf(reading).reenter(now, op)
	} else {
		t.resend(op)
	}
}

// Hint is how long a refusal asks to be left alone, within bounds.
func Hint(refusal *pb.Refusal) time.Duration {
	return min(max(refusal.RetryAfter.AsDuration(), minHint), maxHint)
}

// Abandon finishes a started Op that is no longer wanted, and reports whether it did. A persistent one
// goes on regardless.
func (t *Table) Abandon(now mono.Instant, op *Op, why error) bool {
	if op.done || op.purpose.persistent() {
		return false
	}
	t.finish(now, op, op.explain(why))
	return true
}

// Expire finishes and returns an Op that has had its time, or returns nil if there is none.
func (t *Table) Expire(now mono.Instant) *Op {
	for _, q := range []*queue[*Op]{&t.mortal, &t.callers, &t.sheddable} {
		dropFinished(q)
		if q.len() > 0 && t.alarm.Due(now, q.first().giveUpAt) {
			op := q.pop()
			t.finish(now, op, op.explain(ErrNoAnswer))
			return op
		}
	}
	return nil
}

// FailAll finishes every Op, and yields each as it does.
func (t *Table) FailAll(now mono.Instant, err error) iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		for _, op := range slices.Concat(t.mortal.all(), t.callers.all(), t.sheddable.all(), t.immortal) {
			if op.done {
				continue
			}
			t.finish(now, op, err)
			if !yield(op) {
				return
			}
		}
	}
}

// finish ends an Op that was started.
func (t *Table) finish(now mono.Instant, op *Op, err error) {
	t.Report(now, op, err)
	if !op.purpose.routine() {
		t.unfinished--
	}
	if op.class.Lane() == Data {
		t.gateOf(op.class).leave(op)
	}
	if op.purpose.persistent() {
		i := slices.Index(t.immortal, op)
		t.immortal = slices.Delete(t.immortal, i, i+1)
	}
	if op.purpose == ToStand {
		t.nextStand(op)
	}
}

func (t *Table) nextStand(finished *Op) {
	first := t.stands.pop()
	if first != finished {
		panic(fmt.Sprintf("%v has finished before %v", finished.Call, first.Call))
	}
	if finished.brief != nil && finished.Err != nil {
		t.spellOut()
	}
	if t.stands.len() > 0 {
		t.enqueue(t.stands.first())
	}
}

// Report ends an Op that was never started, such as one that only waits for others.
func (t *Table) Report(now mono.Instant, op *Op, err error) {
	if op.done {
		panic(fmt.Sprintf("%v ends with %v, having ended with %v", op.Call, err, op.Err))
	}
	op.done = true
	op.Ended = now
	op.Err = err
	op.Unaccounted = op.Unaccounted || op.on != 0
	t.out.Finished = append(t.out.Finished, op)
}
