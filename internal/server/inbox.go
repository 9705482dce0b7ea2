package server

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/mailbox"
)

// policy decides what the queues outside the replica refuse.
var policy = backpressure.Policy{Bounds: backpressure.DefaultBounds, Rand: rand.New(sharedSource{})}

// A sharedSource may be drawn from by any goroutine.
type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// The loop takes in about this much of each class at a time, a few milliseconds' work, so that a burst
// cannot keep it from its heartbeats.
const maxIntake = 2 << 10

// The inbox holds callers' requests until the loop takes them in, the more urgent classes first.
type inbox struct {
	requests [pb.Classes]mailbox.Box[replica.Request]
	taken    []replica.Request // Only the loop touches it.
	wake     mailbox.Bell

	mu     sync.RWMutex // Held through a put, so that none lands after close and goes unanswered.
	isOpen bool
}

// put queues a request, or refuses it at once. The loop comes for it after a ring.
func (in *inbox) put(r replica.Request) *pb.Refusal {
	kind := r.Call.Kind()
	in.mu.RLock()
	defer in.mu.RUnlock()
	if !in.isOpen {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is starting, stopping or installing a state").After(retryHint())
	}
	box := &in.requests[kind.Class]
	if refusal := policy.AtInbox(box.Weight()); refusal != nil {
		return refusal
	}
	box.Add(r, kind.Weight)
	return nil
}

func (in *inbox) ring() { in.wake.Ring() }

func retryHint() time.Duration { return policy.RetryHint() }

// drain hands over one intake, and reports whether more is waiting.
func (in *inbox) drain(take func(replica.Request)) (more bool) {
	for class := range in.requests {
		var left bool
		in.taken, left = in.requests[class].Take(in.taken, maxIntake)
		more = more || left
	}
	if more {
		in.ring()
	}
	for _, r := range in.taken {
		take(r)
	}
	clear(in.taken)
	in.taken = in.taken[:0]
	return more
}

func (in *inbox) open()  { in.set(true) }
func (in *inbox) close() { in.set(false) }

func (in *inbox) set(open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isOpen = open
}
