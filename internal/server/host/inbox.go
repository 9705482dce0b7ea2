package host

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
)

// Policy decides what the queues outside the replica refuse. Nothing may change it.
var Policy = backpressure.Policy{Bounds: backpressure.DefaultBounds, Rand: rand.New(sharedSource{})}

// A sharedSource may be drawn from by any goroutine.
type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// An Inbox has the calls that wait for the loop. It is a hosting.Inbox that any goroutine may put calls in.
type Inbox struct {
	taken hosting.Intake // Only the loop touches it.

	mu      sync.Mutex
	waiting hosting.Inbox
	isOpen  bool // Checked under the lock, so that no call lands after close and goes unanswered.
}

// Put queues a request, or refuses it at once. It does not wake the loop, so the caller must then call Rouse or Ring.
func (in *Inbox) Put(caller uint64, r replica.Request) *pb.Refusal {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.isOpen {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is starting, stopping or installing a state").After(Policy.RetryHint())
	}
	return in.waiting.Put(&Policy, caller, r)
}

func (in *Inbox) putRelayed(now mono.Instant, e *wire.Envelope) {
	class, cost := e.Relays()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting.PutRelayed(now, e, class, cost)
}

// renewalsWait is for how long the oldest renewal has waited.
func (in *Inbox) renewalsWait(now mono.Instant) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.waiting.Wait(now, pb.Renewals)
}

func (in *Inbox) empty() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.waiting.Empty()
}

// Drain hands over one intake, the more urgent classes first, and reports whether more is waiting.
func (in *Inbox) Drain(now mono.Instant, shardsChanged int, take func(pb.Class, []hosting.Arrival)) (more bool) {
	in.mu.Lock()
	in.waiting.Take(now, Policy.Turn, shardsChanged, &in.taken)
	more = !in.waiting.Empty()
	in.mu.Unlock()
	in.hand(take)
	return more
}

// drainRenewals hands over renewals of so much weight, and reports whether more are waiting.
func (in *Inbox) drainRenewals(now mono.Instant, weight int, take func(pb.Class, []hosting.Arrival)) (more bool) {
	in.mu.Lock()
	more = in.waiting.TakeRenewals(now, weight, &in.taken)
	in.mu.Unlock()
	in.hand(take)
	return more
}

func (in *Inbox) hand(take func(pb.Class, []hosting.Arrival)) {
	for class := range pb.Classes {
		if len(in.taken[class]) > 0 {
			take(class, in.taken[class])
		}
		clear(in.taken[class])
		in.taken[class] = in.taken[class][:0]
	}
}

// Open lets calls in. The loop opens the inbox when a replica starts, and closes it when that ends.
func (in *Inbox) Open() { in.set(true) }

func (in *Inbox) close() { in.set(false) }

func (in *Inbox) set(open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.isOpen = open
}
