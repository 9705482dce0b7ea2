package server

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/replica"
)

// In replica.Weigh's kibibytes, for each class: two thirds of a second of the fleet's renewals. It fills
// only if the loop is starved, and the replica has its own bounds behind it.
const maxInbox = 32 << 10

// The inbox holds callers' requests until the loop takes them in, the more urgent classes first.
type inbox struct {
	mu       sync.Mutex
	isOpen   bool
	requests [replica.Classes][]replica.Request
	weight   [replica.Classes]int
	spare    [replica.Classes][]replica.Request // Only the loop touches these.
	wake     chan struct{}
}

// put queues a request, or refuses it at once.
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
	if len(in.requests[class]) == 0 {
		signal(in.wake)
	}
	in.requests[class], in.weight[class] = append(in.requests[class], r), in.weight[class]+weight
	return nil
}

func retryHint() time.Duration { return 50*time.Millisecond + rand.N(200*time.Millisecond) }

func (in *inbox) drain(take func(replica.Request)) {
	in.mu.Lock()
	in.requests, in.spare, in.weight = in.spare, in.requests, [replica.Classes]int{}
	in.mu.Unlock()
	for class, requests := range in.spare {
		for _, r := range requests {
			take(r)
		}
		clear(requests)
		in.spare[class] = requests[:0]
	}
}

func (in *inbox) open()  { in.set(true) }
func (in *inbox) close() { in.set(false) }

func (in *inbox) set(open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isOpen = open
}
