package server

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
)

// In replica.Weigh's kibibytes, for each class: two thirds of a second of the fleet's renewals. It fills
// only if the loop is starved, and the replica has its own bounds behind it.
const maxInbox = 32 << 10

// The loop takes in about this much of each class at a time, a few milliseconds' work, so that a burst
// cannot keep it from its heartbeats.
const maxIntake = 2 << 10

// The inbox holds callers' requests until the loop takes them in, the more urgent classes first.
type inbox struct {
	mu       sync.Mutex
	isOpen   bool
	requests [replica.Classes][]replica.Request
	weight   [replica.Classes]int
	taken    []replica.Request // Only the loop touches it.
	wake     chan struct{}
}

// put queues a request, or refuses it at once. The loop comes for it after a ring.
func (in *inbox) put(r replica.Request) *pb.Refusal {
	class, weight := replica.Weigh(r.Call)
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case !in.isOpen:
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is starting, stopping or installing a state").After(retryHint())
	case in.weight[class] > maxInbox:
		return pb.Refuse(pb.Reason_OVERLOADED, "this server is behind with calls of this kind").After(retryHint())
	}
	in.requests[class], in.weight[class] = append(in.requests[class], r), in.weight[class]+weight
	return nil
}

func (in *inbox) ring() { signal(in.wake) }

func retryHint() time.Duration { return replica.MinRetryHint + rand.N(replica.RetrySpread) }

// drain hands over one intake, and reports whether more is waiting.
func (in *inbox) drain(take func(replica.Request)) (more bool) {
	in.mu.Lock()
	for class, requests := range in.requests {
		n, left := 0, in.weight[class]-maxIntake
		for ; n < len(requests) && in.weight[class] > left; n++ {
			_, weight := replica.Weigh(requests[n].Call)
			in.weight[class] -= weight
		}
		in.taken = append(in.taken, requests[:n]...)
		in.requests[class], more = slices.Delete(requests, 0, n), more || n < len(requests)
	}
	in.mu.Unlock()
	if more {
		in.ring()
	}
	for _, r := range in.taken {
		take(r)
	}
	in.taken = slices.Delete(in.taken, 0, len(in.taken))
	return more
}

func (in *inbox) open()  { in.set(true) }
func (in *inbox) close() { in.set(false) }

func (in *inbox) set(open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isOpen = open
}
