package calls

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

const (
	// MaxStreams may be open at once: one for each bit of a streamSet.
	MaxStreams = 32
	// Calls are packed up to this size. A larger call travels alone.
	maxPackBytes = 256 << 10
)

type streamSet uint32

// A SessionID names one connection to one server. It is never used again.
type SessionID uint64

// A Send is one message for a session. Sends to a session must keep their order.
type Send struct {
	Session SessionID
	Calls   *pb.Calls
}

// A Copy is one sending of an Op.
type Copy struct {
	Op     *Op
	Sent   mono.Instant
	merged []*Op // Other renewals, for which it stands too.
}

// Ops yields every Op that the copy stands for: none, once it has been answered.
func (c Copy) Ops(yield func(*Op) bool) {
	if c.Op == nil || !yield(c.Op) {
		return
	}
	for _, op := range c.merged {
		if !yield(op) {
			return
		}
	}
}

// A Stream is the account of one session's copies: which answers it owes, and since when.
type Stream struct {
	session SessionID
	bit     streamSet

	// The copies from the oldest unanswered one, which has the id retired+1. An answered one has no Op.
	copies  queue[Copy]
	retired uint64
	// See pings.go.
	pings   [Lanes][]mono.Instant // When each unanswered one was sent, in order.
	vouched [classes]uint64       // No copy of the class up to this id is Unvouched.

	quietSince mono.Instant
	credit     *pb.Credit

	// Laden says that the stream carries bulk, behind which all else waits.
	Laden    bool
	backedUp bool // See Table.watch.
}

// Idle reports whether the stream owes nothing.
func (s *Stream) Idle() bool { return s.copies.len() == 0 }

// OwedSince is when the oldest unanswered copy was sent. The stream must not be idle.
func (s *Stream) OwedSince() mono.Instant { return s.copies.first().Sent }

// QuietSince is when the stream was last Heard, or else when it came to owe an answer.
func (s *Stream) QuietSince() mono.Instant { return s.quietSince }

// Heard ends the stream's silence.
func (s *Stream) Heard(now mono.Instant) { s.quietSince = now }

// Credited takes the credit in a delivery.
func (s *Stream) Credited(credit *pb.Credit) { s.credit = credit }

// Credit is the latest.
func (s *Stream) Credit() *pb.Credit { return s.credit }

// OpenStream begins the account of a session.
func (t *Table) OpenStream(session SessionID) *Stream {
	bit := streamSet(1) << bits.TrailingZeros32(^uint32(t.streams))
	if bit == 0 {
		panic(fmt.Sprintf("session %d is one more than %d", session, MaxStreams))
	}
	t.streams |= bit
	return &Stream{session: session, bit: bit}
}

// CloseStream gives up on the answers that a stream owes. Those copies may take effect all the same.
func (t *Table) CloseStream(s *Stream) {
	for _, c := range s.copies.all() {
		for op := range c.Ops {
			op.on &^= s.bit
			if !op.done { // A finished one is its caller's to read.
				op.Unaccounted = true
				t.resend(op)
			}
		}
	}
	s.pings = [Lanes][]mono.Instant{}
	s.copies = queue[Copy]{}
	t.streams &^= s.bit
	t.out.Sends = slices.DeleteFunc(t.out.Sends, func(send Send) bool { return send.Session == s.session }) // Hang-ups are carried out first.
}

// Hedge has all that a stream owes in a lane sent again, unless its class is next sent to the same stream.
func (t *Table) Hedge(s *Stream, l Lane) {
	for _, c := range s.copies.all() {
		for op := range c.Ops {
			if op.class.Lane() == l {
				t.resend(op)
			}
		}
	}
}

// Match takes from a stream the copy that has the id, if it is still unanswered. Give it to Answer.
func (t *Table) Match(s *Stream, id uint64) (Copy, bool) {
	copies := s.copies.all()
	i := id - s.retired - 1
	if i >= uint64(len(copies)) || copies[i].Op == nil {
		return Copy{}, false
	}
	c := copies[i]
	copies[i] = Copy{}
	s.answered(c, id)
	for op := range c.Ops {
		op.on &^= s.bit
	}
	for !s.Idle() && s.copies.first().Op == nil {
		s.copies.pop()
		s.retired++
	}
	return c, true
}

// Waiting reports whether any call of a class waits to be sent.
func (t *Table) Waiting(c Class) bool { return t.ready[c].len() > 0 }

// Send puts the calls that are ready on the stream that streamFor gives for their class, for as long as it gives one.
func (t *Table) Send(now mono.Instant, streamFor func(Class) *Stream) {
	if s := streamFor(writing); s != nil {
		t.watch(now, s, s == streamFor(enabling))
	}
	t.admit(now, false)
	t.refuseHeld(now)
	var p parcel
	for c := range classes {
		if !t.Waiting(c) || t.Held(now, c) {
			continue
		}
		if c != Renewing {
			t.sendReady(now, c, streamFor, &p)
		} else if s := streamFor(c); s != nil {
			t.sendRenewals(now, s, &p)
			t.admit(now, t.renewedAt == now && s == streamFor(writing))
		} else {
			dropFinished(&t.ready[c])
		}
	}
}

func (t *Table) sendReady(now mono.Instant, c Class, streamFor func(Class) *Stream, p *parcel) {
	q := &t.ready[c]
	for dropFinished(q); q.len() > 0; dropFinished(q) {
		op, s := q.first(), streamFor(c)
		if s == nil || !t.budgetAllows(s, op) {
			return
		}
		q.pop()
		op.queued = false
		if op.on&s.bit == 0 {
			t.pack(p, s, t.copyFor(now, s, op))
		}
	}
}

func (t *Table) budgetAllows(s *Stream, op *Op) bool {
	return op.on&s.bit != 0 || !op.needsBudget() || t.budgets[op.class].allows()
}

// copyFor returns the next copy of op and of any renewals that are merged with it, and notes when it was sent and that s
// owes its answer.
func (t *Table) copyFor(now mono.Instant, s *Stream, op *Op, merged ...*Op) *pb.Call {
	if s.Idle() {
		s.quietSince = now
	}
	c := Copy{op, now, slices.Clone(merged)}
	s.copies.push(c)
	id := s.retired + uint64(s.copies.len())
	if l, ping := c.Ping(); ping {
		s.pinged(l, c, id)
	}
	for op := range c.Ops {
		t.countCopy(now, s, op)
	}

	if op.purpose == ToStand && op.Copies == 1 && op.brief == nil {
		t.abbreviate()
	}
	call := cmp.Or(op.brief, op.Call)
	if len(merged) > 0 {
		call = merge(c)
	} else if op.Copies > 1 {
		call = &pb.Call{Request: call.Request} // The first may still be waiting to be encoded.
	}
	call.Id = id
	call.Stamp = t.stamp
	call.TakesRosters = op.class.Vital() || op.purpose == ToStand
	return call
}

func (t *Table) countCopy(now mono.Instant, s *Stream, op *Op) {
	if op.done || op.on&s.bit != 0 {
		panic(fmt.Sprintf("%v is copied to session %d, but has finished (%v) or is there already", op.Call, s.session, op.done))
	}
	if op.needsBudget() {
		t.budgets[op.class].spend()
	}
	op.turnedAway = false
	op.on |= s.bit
	op.Copies++
	if op.Copies == 1 {
		op.FirstSent = now
	}
}

// A parcel is the message that is being filled.
type parcel struct {
	stream   *Stream
	calls    *pb.Calls
	bytes    int
	renewals int
}

func (t *Table) pack(p *parcel, s *Stream, call *pb.Call) {
	bytes := call.SizeVT()
	renewals := len(call.GetHeartbeat().GetTokens())
	fits := p.stream == s && p.bytes+bytes <= maxPackBytes
	if limit := t.cfg.RenewBatch; limit > 0 {
		fits = fits && (renewals > 0) == (p.renewals > 0) && p.renewals+renewals <= limit
	}
	if !fits {
		*p = parcel{stream: s, calls: &pb.Calls{}}
		t.out.Sends = append(t.out.Sends, Send{s.session, p.calls})
	}
	p.calls.Calls = append(p.calls.Calls, call)
	p.bytes += bytes
	p.renewals += renewals
}
