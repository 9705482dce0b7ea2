package requests

import (
	"crypto/sha256"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// On slow disks a commit takes longer than a caller may be kept waiting. If the call then ended, each retry would need a commit of
// its own, and no write could ever be confirmed. So the caller is told that the outcome is unknown, and the call goes on
// unattended until its Timeout. A retry of the same request takes its place, and is not proposed.
//
//	attended ──patience──▶ unattended ──answer──▶ unclaimed ──retry──▶ answered
//	    ▲────────retry─────────┘
type overtime struct {
	byAge   []*Call // The open calls that have outlasted their first caller's patience, among some that have ended.
	retries []*Call // Those that a retry attends, in the order of attendedAt.

	unattended map[fingerprint]*Call
	latest     map[subject]*Call          // Of the open calls in overtime.
	unclaimed  map[fingerprint]*pb.Answer // Nil for a request with no id, whose answer is no other's.
	expiries   []expiry                   // Of those.
	staggered  []staggered

	confirmedAsOf mono.Instant // When the last ReadIndex to be confirmed began.
	unconfirmed   []outcome    // Those that may be old news until the next is. They are of this term alone.
}

type outcome struct {
	call   *Call
	answer *pb.Answer
}

// GoesOn is the message for a caller whose call is left unattended.
const GoesOn = "the call is waiting for slow disks or links; send it here again, with its request id, to learn its outcome"

// An answer waits this long for a retry. That is several times the longest hint, which HTTP rounds up to a second.
const unclaimedFor = 10 * time.Second

// A request with no id is confirmed only if an equal one is waiting when it commits. Disks and callers are both regular, so a commit that
// has once fallen in the caller's pause would do so every time. The next is therefore put off by a random time, of up to more than that pause.
const maxStagger = 1400 * time.Millisecond

type staggered struct {
	call  *Call
	until mono.Instant
}

type expiry struct {
	of fingerprint
	at mono.Instant
}

// A fingerprint is what the copies of a request have in common. It names the node, so no caller can take another's place.
type fingerprint struct {
	request [sha256.Size]byte
	unary   bool // Such a call is routed differently.
}

func fingerprintOf(c *Call) fingerprint {
	return fingerprint{sha256.Sum256(wire.Encode(&pb.Call{Request: c.Request})), c.Unary}
}

// A subject is what a call changes: a key, or else a node. Operators' calls all have the same one.
type subject struct{ shard, key, node string }

func subjectOf(c *Call) subject {
	if put := c.GetPut(); put != nil {
		return subject{shard: put.Shard, key: put.Key}
	}
	if del := c.GetDelete(); del != nil {
		return subject{shard: del.Shard, key: del.Key}
	}
	node, _ := c.Actor()
	return subject{node: node}
}

// enter takes a call that has outlasted its first caller's patience.
func (o *overtime) enter(c *Call) {
	o.byAge = append(o.byAge, c)
	if c.mayGoOn() {
		o.latest[subjectOf(c)] = c
	}
}

// leave takes any call that is about to be closed.
func (o *overtime) leave(c *Call) {
	if len(o.latest) > 0 && o.latest[subjectOf(c)] == c {
		delete(o.latest, subjectOf(c))
	}
}

// standsFor reports whether a call does all that an equal one would, if that is a new wish. It must not have been applied, nor be
// ahead of another that its caller has given up and would expect to be undone.
func (o *overtime) standsFor(c *Call) bool { return !c.applied && o.latest[subjectOf(c)] == c }

// retried reports whether a retry is waiting for the call. It is given all of its patience, even if the call's own time runs out.
func (c *Call) retried() bool { return c.attendedAt != 0 && c.unattended == nil }

// mayGoOn reports whether a retry could use the call's answer. A grant's time counts from when it was asked for, and its
// retry is answered from the state, with no commit.
func (c *Call) mayGoOn() bool {
	return c.Kind.Is(pb.Logged) && c.GetAcquire() == nil && c.GetAccept() == nil || c.GetCancel().GetChange() != 0
}

// identified reports whether an equal request is a copy of this one. If not it may be a new wish, which must not be
// given an outcome that anybody could have seen before it arrived.
func (c *Call) identified() bool {
	return c.Kind.Repeat == pb.AtMostOnce || c.Kind.Is(pb.Dated) && c.Date() != nil
}

// PausedTimeout is how long a call may stay open for reasons other than disks.
func (t *timeliness) PausedTimeout() time.Duration {
	return min(t.Timeout(), timing.CallTimeout+3*t.disks.OwnPause())
}

// outOfPatience reports whether a caller has waited for as long as it may. That stretches only if we run in slices ourselves: every
// renewal and read then waits for our next, and no retry can take those up. Another server's pause delays only the calls that meet it.
func (t *timeliness) outOfPatience(since mono.Instant) bool {
	waited := t.env.Since(since)
	return waited >= timing.SlowCallTimeout && waited >= t.PausedTimeout()
}

// dismiss answers a caller that has waited for long enough, though its call has time left.
func (t *Table) dismiss(c *Call) {
	switch {
	case c.Answered():
	case t.outOfTime(c):
		t.expire(c)
	case t.keeps(c) && (c.identified() || c.InDoubt && !c.applied):
		t.send(c, pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, GoesOn).After(t.Policy.RetryHint()).Answer())
		c.unattended = new(fingerprintOf(c))
		t.overtime.unattended[*c.unattended] = c
	case c.from.via == 0: // Otherwise the relay has the caller.
		t.expire(c)
	}
}

// keeps reports whether this is the server at which a retry takes up the call. Copies are told apart where the caller is. But only
// the leader knows whether a request with no id has been applied, and so whether it stands for an equal one.
func (t *timeliness) keeps(c *Call) bool {
	switch {
	case !c.mayGoOn():
		return false
	case c.identified():
		return c.from.via == 0
	}
	return t.local != nil
}

// resume gives a retry the place of the call that it repeats, and reports whether there was one.
func (t *Table) resume(retry *Call) bool {
	o := &t.overtime
	if len(o.unattended)+len(o.unclaimed) == 0 || !t.keeps(retry) {
		return false
	}
	key := fingerprintOf(retry)
	if a := o.unclaimed[key]; a != nil {
		delete(o.unclaimed, key)
		t.reply(retry, a)
		t.close(retry)
		return true
	}
	c := o.unattended[key]
	if c == nil || !c.identified() && !o.standsFor(c) {
		return false
	}
	delete(o.unattended, key)
	t.close(retry)
	c.from, c.id = retry.from, retry.id
	c.unattended = nil
	c.attendedAt = retry.Arrived
	if retry.from.via != 0 {
		c.attendedAt = t.env.Now // The relay's word may be early, and mayBeOldNews goes by this.
	}
	o.retries = append(o.retries, c)
	return true
}

// stagger puts a call off if an equal one has lately committed while nobody waited, and reports whether it did.
func (t *Table) stagger(c *Call) bool {
	o := &t.overtime
	if len(o.unclaimed) == 0 || !t.keeps(c) || t.Timeout() <= timing.SlowCallTimeout {
		return false
	}
	_, missed := o.unclaimed[fingerprintOf(c)]
	if missed {
		o.staggered = append(o.staggered, staggered{c, t.env.Now.Add(time.Duration(t.env.Rand.Int64N(int64(maxStagger))))})
	}
	return missed
}

// mayBeOldNews reports whether a call's outcome could have been seen before the equal request that attends it arrived. We had
// not applied it then, but a later leader might have, unless a majority has since confirmed that there was none.
func (t *Table) mayBeOldNews(c *Call) bool {
	return c.attendedAt != 0 && !c.identified() && t.overtime.confirmedAsOf <= c.attendedAt
}

// awaitConfirmation holds such an outcome back, and reports whether it did. A voter that has been frozen acknowledges the entry first.
func (t *Table) awaitConfirmation(c *Call, a *pb.Answer) bool {
	if c.unattended != nil || t.local == nil || a.GetRefusal().GetReason().Transient() {
		return false
	}
	c.applied = true
	t.overtime.unconfirmed = append(t.overtime.unconfirmed, outcome{c, a})
	return true
}

// answerUnconfirmed is for when a ReadIndex has been confirmed, or the term has ended.
func (t *Table) answerUnconfirmed() {
	outcomes := t.overtime.unconfirmed
	t.overtime.unconfirmed = nil
	for _, o := range outcomes {
		t.AnswerAsItIs(o.call, o.answer)
	}
}

// keep has the answer to an unattended call wait for its retry.
func (t *Table) keep(c *Call, a *pb.Answer) {
	o, key := &t.overtime, *c.unattended
	if o.unattended[key] == c {
		delete(o.unattended, key)
	}
	if c.identified() && a.GetRefusal().GetReason().Transient() {
		return
	}
	if !c.identified() {
		a = nil
	}
	o.unclaimed[key] = a
	o.expiries = append(o.expiries, expiry{key, t.env.Now.Add(unclaimedFor)})
}

func (t *Table) tickOvertime() {
	o := &t.overtime
	for len(o.staggered) > 0 && t.env.Now >= o.staggered[0].until { // In order, which puts none off by more than the most.
		t.route(queue.Shift(&o.staggered).call)
	}
	t.expireOverdue(&o.byAge)
	for len(t.byAge) > 0 && (t.byAge[0].Answered() || t.outOfPatience(t.byAge[0].timedFrom())) {
		c := queue.Shift(&t.byAge)
		if t.dismiss(c); !c.Answered() {
			o.enter(c)
		}
	}
	for len(o.retries) > 0 && (o.retries[0].Answered() || t.outOfPatience(o.retries[0].attendedAt)) {
		t.dismiss(queue.Shift(&o.retries))
	}
	for len(o.expiries) > 0 && t.env.Now >= o.expiries[0].at {
		delete(o.unclaimed, queue.Shift(&o.expiries).of)
	}
}
