package calls

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Credit counts calls, and nobody knows the size of an answer beforehand. A server that has 8 MB of answers to send
// turns further ones away, having read them. So a node expects answers like its last ones, asks for no more than would fit,
// and gives up in time those that were turned away all the same.

// maxReadBytes leaves room in those 8 MB for a guess that is too low.
const maxReadBytes = 6 << 20

// A readWindow bounds the bytes that the open reads are expected to bring.
type readWindow struct {
	open     int // Those that have passed the gate.
	expected int // Of each: a moving mean, which one large value among small ones soon leaves.
	// A read that is given up makes room, but its answer still comes. So on a narrow link all could come too late.
	backedUp bool
}

// watch holds reads back, once a stream is far behind with large answers, until it has brought them all. Another may then be tried.
func (w *readWindow) watch(now mono.Instant, s *Stream) {
	behind := !s.Idle() && now.Sub(s.OwedSince()) > timing.HeldBack
	w.backedUp = now < s.BusyUntil && (w.backedUp || behind)
}

func (w *readWindow) hasRoom() bool { return !w.backedUp && w.fitsBeside(w.open) }

func (w *readWindow) fitsBeside(reads int) bool { return reads*w.expected < maxReadBytes }

func (w *readWindow) answered(a *pb.Answer) { w.expected += (a.SizeVT() - w.expected) / 4 }

// secondChance is a hint and a round trip. A read that has waited through an election is turned away once for its age, and
// must be able to come back.
const secondChance = timing.MinRetryHint + timing.RetrySpread + 150*time.Millisecond

// A readBacklog has the reads that may not be shed, oldest first, so that they can be given up while servers are turning reads away.
// One that waits in the node ends as if at the gate. One that a server has gets longer, or each would be sent only to be given up.
type readBacklog struct {
	young, sent queue[*Op]
	// The latest run of refusals, each within timing.HeldBack of the last one's hint.
	from, until mono.Instant
}

func (b *readBacklog) turnedAway(now mono.Instant, hint time.Duration) {
	if now >= b.until {
		b.from = now
	}
	b.until = max(b.until, now.Add(hint+timing.HeldBack))
}

func (t *Table) readFinished(op *Op) {
	t.rereads.finished(&t.reads)
	if op.admitted {
		t.reads.open--
	}
}

// refuseBacklog fails the reads that refusals, their own or others', have kept for too long.
func (t *Table) refuseBacklog(now mono.Instant) {
	b := &t.backlog
	dropFinished(&b.young)
	dropFinished(&b.sent)
	if now >= b.until || !t.alarm.Due(now, b.from.Add(secondChance)) {
		return
	}
	pause := t.heldUntil[reading].Sub(now)
	for ; b.young.len() > 0 && t.alarm.Due(now, b.young.first().Started.Add(timing.HeldBack)); dropFinished(&b.young) {
		if op := b.young.pop(); op.on == 0 {
			t.finish(now, op, t.noCredit(pause))
		} else {
			b.sent.push(op)
		}
	}
	for ; b.sent.len() > 0 && t.alarm.Due(now, b.sent.first().Started.Add(timing.LastMoment)); dropFinished(&b.sent) {
		t.finish(now, b.sent.pop(), t.noCredit(pause))
	}
}

// A slowStart paces the reads that were turned away. Sent together, all would be read again for a few to be delivered.
type slowStart struct {
	allowed int // How many may be sent now.
	window  int // How many it has grown to have on their way.
}

// resent makes up for a copy that has come to nothing, so that some read is always on its way or may be sent.
func (s *slowStart) resent(op *Op) {
	switch {
	case op.class != reading:
	case op.turnedAway:
		*s = slowStart{allowed: 1, window: 1}
	default:
		s.allowed++
	}
}

// finished lets another read take the place of one, and a second too if the answers would fit.
func (s *slowStart) finished(answers *readWindow) {
	s.allowed++
	if answers.fitsBeside(s.window) {
		s.window++
		s.allowed++
	} else {
		s.allowed = min(s.allowed, s.window) // Those that were sent before the refusal had no place to give up.
	}
}

func (s *slowStart) take(op *Op) bool {
	if op.class != reading || !op.turnedAway {
		return true
	}
	if s.allowed == 0 {
		return false
	}
	s.allowed--
	return true
}
