package calls

import (
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/proto"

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
	Op   *Op
	Sent mono.Instant
}

// A Stream is the account of one session's copies: which answers it owes, and since when.
type Stream struct {
	session SessionID
	bit     streamSet

	// The copies from the oldest unanswered one, which has the id retired+1. An answered one has no Op.
	copies  queue[Copy]
	retired uint64
	latest  uint64 // The highest id that has been answered.
	owed    [classes]int

	quietSince mono.Instant
}

// Idle reports whether the stream owes nothing.
func (s *Stream) Idle() bool { return s.copies.len() == 0 }

// OwedSince is when the oldest unanswered copy was sent. The stream must not be idle.
func (s *Stream) OwedSince() mono.Instant { return s.copies.first().Sent }

// Unheard is when the first copy was sent that is later than every answered one, if there is one. A call that takes
// long, and has been passed by others, says nothing about the way to the leader.
func (s *Stream) Unheard() (sent mono.Instant, ok bool) {
	later := s.copies.all()[s.latest-s.retired:]
	if len(later) == 0 {
		return 0, false
	}
	return later[0].Sent, true
}

// QuietSince is when the stream was last Heard, or else when it came to owe an answer.
func (s *Stream) QuietSince() mono.Instant { return s.quietSince }

// Heard ends the stream's silence.
func (s *Stream) Heard(now mono.Instant) { s.quietSince = now }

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
		if c.Op != nil {
			t.writeOff(s, c.Op)
			if !c.Op.done { // One that is done is its caller's, who reads it without a lock.
				c.Op.Unaccounted = true
			}
			t.resend(c.Op)
		}
	}
	if s.owed != [classes]int{} {
		panic(fmt.Sprintf("session %d still owes %v answers, with no copies", s.session, s.owed))
	}
	s.copies = queue[Copy]{}
	t.streams &^= s.bit
}

// Hedge has everything that a stream owes sent again, unless its class is next sent to the same stream.
func (t *Table) Hedge(s *Stream) {
	for _, c := range s.copies.all() {
		if c.Op != nil {
			t.resend(c.Op)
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
	copies[i].Op = nil
	s.latest = max(s.latest, id)
	t.writeOff(s, c.Op)
	for !s.Idle() && s.copies.first().Op == nil {
		s.copies.pop()
		s.retired++
	}
	return c, true
}

func (t *Table) writeOff(s *Stream, op *Op) {
	class := classOf(op.Call)
	op.on &^= s.bit
	s.owed[class]--
	t.owed[class]--
}

// Waiting reports whether any call of a class waits to be sent.
func (t *Table) Waiting(c Class) bool { return t.ready[c].len() > 0 }

// Send puts the calls that are ready on the stream that streamFor gives for their class, for as long as it gives one.
func (t *Table) Send(now mono.Instant, streamFor func(Class) *Stream) {
	t.writes.slide()
	for op := t.writes.admit(); op != nil; op = t.writes.admit() {
		t.enqueue(op)
	}
	var p parcel
	for c := range classes {
		for q := &t.ready[c]; q.len() > 0; {
			op := q.first()
			wanted := !op.done && !op.overtaken
			s := streamFor(c)
			if wanted && !(s != nil && t.windowAllows(now, s, c) && t.budgetAllows(s, op)) {
				break
			}
			q.pop()
			op.queued = false
			if wanted && op.on&s.bit == 0 {
				t.pack(&p, s, t.copyFor(now, s, op))
			}
		}
	}
}

func (t *Table) windowAllows(now mono.Instant, s *Stream, c Class) bool {
	window := &t.windows[c]
	return t.alarm.Due(now, window.heldUntil) && (c == Vital || window.allows(s.owed[c]))
}

func (t *Table) budgetAllows(s *Stream, op *Op) bool {
	return op.on&s.bit != 0 || !op.needsBudget() || t.budgets[classOf(op.Call)].allows()
}

// SendAlone puts a copy of an Op on a stream at once, in a message of its own.
func (t *Table) SendAlone(now mono.Instant, s *Stream, op *Op) {
	t.pack(&parcel{}, s, t.copyFor(now, s, op))
}

// copyFor returns the next copy of op, and notes when it was sent and that s owes its answer.
func (t *Table) copyFor(now mono.Instant, s *Stream, op *Op) *pb.Call {
	if op.done || op.on&s.bit != 0 {
		panic(fmt.Sprintf("%v is copied to session %d, but has finished (%v) or is there already", op.Call, s.session, op.done))
	}
	if s.Idle() {
		s.quietSince = now
	}
	class := classOf(op.Call)
	if op.needsBudget() {
		t.budgets[class].spend()
	}
	op.turnedAway = false
	op.on |= s.bit
	s.owed[class]++
	t.owed[class]++
	s.copies.push(Copy{op, now})

	call := op.Call
	op.Copies++
	if op.Copies == 1 {
		op.FirstSent = now
	} else {
		call = &pb.Call{Request: call.Request} // The first may still be waiting to be encoded.
	}
	call.Id = s.retired + uint64(s.copies.len())
	call.SeenRevision = uint64(t.seenRevision)
	call.Shed = op.Shed
	return call
}

// A parcel is the message that is being filled.
type parcel struct {
	stream   *Stream
	calls    *pb.Calls
	bytes    int
	renewals int
}

func (t *Table) pack(p *parcel, s *Stream, call *pb.Call) {
	bytes := proto.Size(call)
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
