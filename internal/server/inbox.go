package server

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/mailbox"
)

// policy decides what the queues outside the replica refuse.
var policy = backpressure.Policy{Bounds: backpressure.DefaultBounds, Rand: rand.New(sharedSource{})}

// A sharedSource may be drawn from by any goroutine.
type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// The inbox holds calls until the loop takes them in, the more urgent classes first, whether they come from this server's
// callers or are relayed by another.
type inbox struct {
	classes [pb.Classes]mailbox.Box[arrival]
	taken   []arrival // Only the loop touches it.
	wake    mailbox.Bell

	mu     sync.RWMutex // Held through a put, so that none lands after close and goes unanswered.
	isOpen bool
}

// An arrival is a caller's request, or else an envelope of relayed calls and replies, of which only Arrived is set.
type arrival struct {
	replica.Request
	relayed *wire.Envelope
}

// put queues a request, or refuses it at once. The loop comes for it after a ring.
func (in *inbox) put(r replica.Request) *pb.Refusal {
	kind := r.Call.Kind()
	in.mu.RLock()
	defer in.mu.RUnlock()
	if !in.isOpen {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is starting, stopping or installing a state").After(retryHint())
	}
	box := &in.classes[kind.Class]
	if refusal := policy.AtInbox(box.Weight()); refusal != nil {
		return refusal
	}
	box.Add(arrival{Request: r}, kind.Weight)
	return nil
}

// putRelayed queues an envelope. Like any other it may be lost: if its senders have overrun their own bounds, or it waits too long.
func (in *inbox) putRelayed(a arrival) {
	class, weight := a.relayed.Relays()
	in.classes[class].Offer(a, weight, policy.RelayedBound(class))
	in.ring()
}

// sweep drops abandoned calls without waiting for the loop. A starved server's turn can last seconds, in which their relays send them all to
// the next leader too.
func (in *inbox) sweep(now mono.Instant) {
	for class := range in.classes {
		in.classes[class].Sweep(
			func(a arrival) bool { return now.Sub(a.Arrived) > backpressure.AbandonAfter },
			func(a arrival) bool { return backpressure.Abandoned(a.relayed, now.Sub(a.Arrived)) })
	}
}

// renewalsWait is for how long the oldest renewal has waited.
func (in *inbox) renewalsWait(now mono.Instant) time.Duration {
	if a, ok := in.classes[pb.Renewals].Oldest(); ok {
		return max(0, now.Sub(a.Arrived))
	}
	return 0
}

func (in *inbox) ring() { in.wake.Ring() }

func retryHint() time.Duration { return policy.RetryHint() }

// drain hands over one intake, each class's oldest first, and reports whether more is waiting.
func (in *inbox) drain(now mono.Instant, shardsChanged int, take func(pb.Class, []arrival)) (more bool) {
	var waiting [pb.Classes]int
	for class := range waiting {
		waiting[class] = in.classes[class].Weight()
	}
	quotas := policy.Quota(waiting, shardsChanged)
	wanted := func(a arrival) bool { return !backpressure.Abandoned(a.relayed, now.Sub(a.Arrived)) }
	for class := range pb.Classes {
		var left bool
		in.taken, left = in.classes[class].TakeWanted(in.taken[:0], quotas[class], wanted)
		more = more || left
		if len(in.taken) > 0 {
			take(class, in.taken)
		}
		clear(in.taken)
	}
	if more {
		in.ring()
	}
	return more
}

func (in *inbox) open()  { in.set(true) }
func (in *inbox) close() { in.set(false) }

func (in *inbox) set(open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isOpen = open
}
