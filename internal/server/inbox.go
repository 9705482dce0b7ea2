package server

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/mailbox"
)

// In pb.Kind.Weight's kibibytes, for each class: two thirds of a second of the fleet's renewals. It fills
// only if the loop is starved, and the replica has its own bounds behind it.
const maxInbox = 32 << 10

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
	class, weight := kind.Class, kind.Weight
	in.mu.RLock()
	defer in.mu.RUnlock()
	if !in.isOpen {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is starting, stopping or installing a state").After(retryHint())
	}
	queued := in.requests[class].Offer(r, weight, maxInbox)
	if !queued {
		return pb.Refuse(pb.Reason_OVERLOADED, "this server is behind with calls of this kind").After(retryHint())
	}
	return nil
}

func (in *inbox) ring() { in.wake.Ring() }

func retryHint() time.Duration { return replica.MinRetryHint + rand.N(replica.RetrySpread) }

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
