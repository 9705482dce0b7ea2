package calls

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Reads and writes leave only as the server's pb.Credit allows. What it cannot take is refused here, where that costs
// it nothing.

// A gap is for calls that would otherwise travel alone. This many are worth a message whenever they come.
const fullBatch = 32

// A gate is where reads, or writes, wait for credit. Its weights are by pb.Kind.Weight.
type gate struct {
	// Those that may be shed come last, so a flood of them leaves the others no queue.
	patient, hasty queue[*Op]
	waiting        int // The weight of those.
	open           int // The weight of the unfinished ones that have passed.
}

func (t *Table) gateOf(c Class) *gate { return &t.gates[c-reading] }

func (g *gate) enter(op *Op) {
	g.waiting += op.weight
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
	g.waiting -= op.weight
	g.open += op.weight
	return op
}

func (g *gate) finished(op *Op) {
	if op.admitted {
		g.open -= op.weight
	} else {
		g.waiting -= op.weight
	}
}

// admit lets through as many reads and writes as there is credit for. They leave together, and so share a message.
// They wait out no gap if a message is leaving in any case.
func (t *Table) admit(now mono.Instant, leaving bool) {
	waiting := t.gateOf(reading).waiting + t.gateOf(writing).waiting
	t.writes.slide()
	if waiting == 0 || waiting < fullBatch && !leaving && !t.alarm.Due(now, t.admittedAt.Add(t.gap(now))) {
		return
	}
	for c := reading; c < classes; c++ {
		g := t.gateOf(c)
		for q := g.next(); q != nil && t.hasRoom(c); q = g.next() {
			op := g.pass(q)
			if c == writing {
				t.writes.number(op)
			} else {
				t.reads.open++
			}
			t.enqueue(op)
			t.admittedAt = now
		}
	}
}

// gap is the server's, if it has asked for one. A starved server is slow to ask, and meanwhile its node sends pings and hedges on top
// of all else. So writes that follow a late one, and would only wait behind it, share messages unasked. A read may yet be prompt.
func (t *Table) gap(now mono.Instant) time.Duration {
	if t.gateOf(reading).waiting == 0 && t.writes.late(now) {
		return max(t.credit.Gap(), lateWrite)
	}
	return t.credit.Gap()
}

func (t *Table) hasRoom(c Class) bool {
	return t.credit.Allows(t.gateOf(c).open) && (c == writing && t.writes.hasRoom() || c == reading && t.reads.hasRoom())
}

// refuseHeld fails the reads and writes that have waited too long to be sent, so that none waits unseen.
func (t *Table) refuseHeld(now mono.Instant) {
	for i := range t.gates {
		for _, q := range []*queue[*Op]{&t.gates[i].patient, &t.gates[i].hasty} {
			for dropFinished(q); q.len() > 0 && t.alarm.Due(now, q.first().Started.Add(timing.HeldBack)); dropFinished(q) {
				t.finish(now, q.pop(), t.noCredit(0))
			}
		}
	}
}

// refuseShed says why a call that would rather fail than wait must fail, if it must.
func (t *Table) refuseShed(now mono.Instant, c Class) *pb.Refusal {
	if pause := t.heldUntil[c].Sub(now); pause > 0 {
		return t.noCredit(pause)
	}
	if c >= reading && !t.credit.Allows(t.gateOf(c).open+t.gateOf(c).waiting) {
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
