package calls

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Reads and writes leave only as the server's pb.Credit allows. What the server cannot take is refused here, in the node, which costs the
// server nothing.

const (
	// The server's gap is meant to gather calls that would otherwise travel alone. Once this many wait, they are sent without waiting for
	// it.
	fullBatch = 32
	// Reads, or writes, of more than this together are bulk, and need a stream that carries no renewals. It is 2 ms at a gigabit.
	bulkBytes = maxPackBytes
	// On such a stream this much of each may be open. That is a caller's share of a server's writes, and half of the answers that
	// a server keeps for a session, which leaves room for a guess that is too low.
	MaxOpenBytes = 4 * pb.MaxValueBytes
)

// A gate is where reads, or writes, wait for credit.
type gate struct {
	// patient has the calls that may not be shed, and hasty those that may. The hasty pass last, so a flood of them does not delay the
	// others.
	patient, hasty queue[*Op]
	waiting, open  load // The open ones have passed, and are unfinished.
	// answerBytes is the expected size of an answer. Nobody knows that beforehand, so it is a moving mean of the last ones. One large value
	// among small ones is soon forgotten.
	answerBytes int
	// Those that a server has turned away come back by a slow start: so many may be open, and each answer allows one more.
	retries int
}

// A load is some calls. Their weight is by pb.Kind.Weight, and their bytes are those of the values that they carry.
type load struct{ calls, weight, bytes int }

func (l *load) add(op *Op, sign int) {
	l.calls += sign
	l.weight += sign * op.weight
	l.bytes += sign * len(op.Call.GetPut().GetValue())
}

// bytesOf includes the answers.
func (g *gate) bytesOf(l load) int { return l.bytes + l.calls*g.answerBytes }

func (g *gate) answered(a *pb.Answer) {
	g.answerBytes += (a.SizeVT() - g.answerBytes) / 4
	g.retries++
}

// reenter takes a read that has been turned away, perhaps for want of room for its answer. If all such reads were sent again
// together, they would be read again for a few to be delivered.
func (g *gate) reenter(now mono.Instant, op *Op) {
	g.leave(op)
	g.enter(now, op)
	g.retries = 1
}

// Bulky reports whether the node has so much to read or write that a renewal should not wait behind it.
func (t *Table) Bulky() bool {
	return slices.ContainsFunc(t.gates[:], func(g gate) bool { return g.bytesOf(g.waiting)+g.bytesOf(g.open) > bulkBytes })
}

// Reading reports whether any read is open.
func (t *Table) Reading() bool { return t.gateOf(reading).open.calls > 0 }

func (t *Table) gateOf(c Class) *gate { return &t.gates[c-reading] }

func (g *gate) enter(now mono.Instant, op *Op) {
	op.gatedAt = now
	g.waiting.add(op, +1)
	if op.Shed {
		g.hasty.push(op)
	} else {
		g.patient.push(op)
	}
}

// next returns the queue whose first is the next to pass, or nil if none waits.
func (g *gate) next() *queue[*Op] {
	for _, q := range []*queue[*Op]{&g.patient, &g.hasty} {
		if dropFinished(q); q.len() > 0 {
			return q
		}
	}
	return nil
}

func (g *gate) pass(q *queue[*Op]) *Op {
	op := q.pop()
	op.admitted = true
	g.waiting.add(op, -1)
	g.open.add(op, +1)
	return op
}

// leave takes an Op that has finished, or is to enter again.
func (g *gate) leave(op *Op) {
	if op.admitted {
		g.open.add(op, -1)
	} else {
		g.waiting.add(op, -1)
	}
	op.admitted = false
}

// watch finds how many bytes the stream that carries reads and writes may have open. A call that is given up makes room, but its bytes
// still travel, so on a narrow link all could come too late. A stream that has fallen behind with bulk therefore gets none until it has caught up.
func (t *Table) watch(now mono.Instant, s *Stream, carriesRenewals bool) {
	t.credit = s.credit
	s.backedUp = s.Laden && !s.Idle() && (s.backedUp || now.Sub(s.OwedSince()) > timing.HeldBack)
	switch {
	case s.backedUp:
		t.maxBytes = 0
	case carriesRenewals:
		t.maxBytes = bulkBytes
	default:
		t.maxBytes = MaxOpenBytes
	}
}

// admit lets through as many reads and writes as there is credit for. They leave together, and so share a message.
// They wait out no gap if a message is leaving in any case.
func (t *Table) admit(now mono.Instant, leaving bool) {
	waiting := t.gateOf(reading).waiting.weight + t.gateOf(writing).waiting.weight
	t.writes.slide()
	if waiting == 0 || waiting < fullBatch && !leaving && !t.alarm.Due(now, t.admittedAt.Add(t.gap(now))) {
		return
	}
	for c := reading; c < classes; c++ {
		g := t.gateOf(c)
		for q := g.next(); q != nil && t.hasRoom(now, q.first()); q = g.next() {
			op := g.pass(q)
			if c == writing {
				t.writes.number(op)
			}
			t.enqueue(op)
			t.admittedAt = now
		}
	}
}

// gap returns the least time between two messages of reads and writes. That is the server's gap, if it has asked for one. But a starved
// server is slow to ask, and meanwhile the node adds pings and hedges to its load. So the node keeps a gap of its own for writes that
// follow a late write, since they would only wait behind it. It does not if a read is waiting, which may yet be answered promptly.
func (t *Table) gap(now mono.Instant) time.Duration {
	if t.gateOf(reading).waiting.calls == 0 && t.writes.late(now) {
		return max(t.credit.Gap(), lateWrite)
	}
	return t.credit.Gap()
}

func (t *Table) hasRoom(now mono.Instant, op *Op) bool {
	switch g := t.gateOf(op.class); {
	case !t.credit.Allows(g.open.weight), g.bytesOf(g.open) >= t.maxBytes:
		return false
	case op.class == writing:
		return t.writes.hasRoom()
	default:
		return !t.Held(now, reading) && (!op.turnedAway || g.open.calls < g.retries)
	}
}

// refuseHeld fails the reads and writes that have waited too long to be sent, so that none waits unseen.
func (t *Table) refuseHeld(now mono.Instant) {
	for i := range t.gates {
		for _, q := range []*queue[*Op]{&t.gates[i].patient, &t.gates[i].hasty} {
			for dropFinished(q); q.len() > 0 && t.alarm.Due(now, q.first().gatedAt.Add(timing.HeldBack)); dropFinished(q) {
				t.finish(now, q.pop(), t.noCredit(t.heldUntil[reading+Class(i)].Sub(now)))
			}
		}
	}
}

// refuseShed says why a call that would rather fail than wait must fail, if it must.
func (t *Table) refuseShed(now mono.Instant, c Class) *pb.Refusal {
	if pause := t.heldUntil[c].Sub(now); pause > 0 {
		return t.noCredit(pause)
	}
	if c >= reading && !t.credit.Allows(t.gateOf(c).open.weight+t.gateOf(c).waiting.weight) {
		return t.noCredit(0)
	}
	return nil
}

func (t *Table) noCredit(pause time.Duration) *pb.Refusal {
	refusal := &pb.Refusal{Reason: pb.Reason_OVERLOADED, Message: "the cluster can take no more of this node's calls for now"}
	return refusal.After(max(pause, t.credit.Gap()/2, timing.MinRetryHint))
}

func dropFinished(q *queue[*Op]) {
	for q.len() > 0 && q.first().done {
		q.pop()
	}
}
