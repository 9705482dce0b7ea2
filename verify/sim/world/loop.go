package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// A loop is the thread that runs the replica of a host with Hardware. It takes its work in the order in which
// package server's does, and must be changed when that is.
type loop struct {
	shardsChanged int // Since the last intake.

	h *host

	events  []func() // Raft's messages, the disks' news, and ticks.
	rung    bool     // The inbox has calls.
	turning bool
	debt    time.Duration // For the last turn's effects, and for the envelopes among the events.
}

func (l *loop) post(event func()) {
	l.events = append(l.events, event)
	l.wake()
}

func (l *loop) receive(e *wire.Envelope) {
	l.debt += envelopeCost
	if class, weight := e.Relays(); weight == 0 {
		l.events = append(l.events, func() { l.h.replica.Receive(l.h.Clock(), e) })
	} else {
		l.h.inbox.PutRelayed(l.h.Clock(), e, class, weight)
		l.rung = true
	}
	l.wake()
}

func (l *loop) ring() {
	l.rung = true
	l.wake()
}

// wake begins a turn. Like a select, that takes from any one source that is ready, and then hears every event.
func (l *loop) wake() {
	if l.turning {
		return
	}
	var ready []task
	if l.rung {
		ready = append(ready, l.takeIn)
	}
	if len(l.events) > 0 {
		ready = append(ready, func() (time.Duration, func()) { return 0, func() {} })
	}
	if len(ready) == 0 {
		return
	}
	cost, take := ready[l.h.w.Rand.IntN(len(ready))]()
	cost = turnCost + l.debt + l.h.w.Hardware.scaled(cost)
	l.turning, l.debt = true, 0
	l.h.spend(cost, func() {
		take()
		l.endTurn()
	})
}

func (l *loop) endTurn() {
	h, events := l.h, l.events
	l.events = nil
	for _, event := range events {
		if event(); h.host != h {
			return
		}
	}
	fx := h.replica.Flush(h.Clock())
	for _, send := range fx.Sends {
		l.debt += envelopeCost + h.w.Hardware.scaled(time.Duration(relayedIn(send.Envelope))*codingCost)
	}
	l.shardsChanged += fx.ShardsChanged()
	if h.carryOut(fx); h.host != h {
		return
	}
	if fx.More {
		l.post(func() {})
	}
	l.turning = false
	l.wake()
}

// takeIn chooses a turn's calls before they are paid for, so it reads the clock as it will be by then.
func (l *loop) takeIn() (cost time.Duration, take func()) {
	h := l.h
	var intake hosting.Intake
	h.inbox.Take(h.Clock(), h.policy.Turn, l.shardsChanged, &intake)
	renewalsTake := func() time.Duration { return h.cpu.takes(h.w.Hardware.scaled(costOfAll(intake[pb.Renewals]))) }
	now := func() mono.Instant { return h.Clock().Add(renewalsTake()) }
	hosting.RenewOn(h.policy.Turn, renewalsTake(), now, func(weight int) bool { return h.inbox.TakeRenewals(h.Clock(), weight, &intake) })
	l.shardsChanged = 0
	l.rung = !h.inbox.Empty()
	taken := slices.Concat(intake[:]...)
	return costOfAll(taken), func() { h.hand(taken) }
}

func costOfAll(taken []hosting.Arrival) (cost time.Duration) {
	for _, a := range taken {
		if a.Relayed == nil {
			cost += costOf(a.Call)
			continue
		}
		cost += time.Duration(relayedIn(a.Relayed)) * codingCost
		for _, relayed := range a.Relayed.Calls {
			cost += costOf(relayed.Call)
		}
		cost += costOfRenewals(a.Relayed)
	}
	return cost
}

func relayedIn(e *wire.Envelope) int {
	calls, replies := e.Relayed()
	return calls + replies
}

func costOfRenewals(e *wire.Envelope) (cost time.Duration) {
	for _, v := range e.Renewals {
		for calls := codec.FieldsOf(v.Calls); calls.NextElement(); {
			cost += costOf(codec.Call(calls.Inner()))
		}
	}
	return cost
}

func costOf(call *pb.Call) time.Duration {
	return time.Duration(call.Kind().Weight)*callCost + time.Duration(len(call.GetHeartbeat().GetTokens()))*tokenCost
}

// storing pays for updates of the state, on a thread beside the loop.
func (h *host) storing(updates []*state.Update, then func()) {
	if h.loop == nil {
		then()
		return
	}
	changes := 0
	for _, u := range updates {
		changes += len(u.Writes) + len(u.Holders)
	}
	h.spend(h.w.Hardware.scaled(time.Duration(changes)*storeCost), then)
}

// A Backlog is the work that waits at a server with Hardware, in calls.
type Backlog struct {
	Unread     int // In the sockets of its sessions.
	Open       int // Read from them, and not answered.
	Relayed    int // Calls and replies from other servers, which its loop has not taken.
	Unsent     int // Answers that no writer has taken.
	Handshakes int
}

func (b Backlog) Total() int { return b.Unread + b.Open + b.Relayed + b.Unsent + b.Handshakes }

// Backlog is empty while the server is down.
func (s *Server) Backlog() (b Backlog) {
	h := s.host
	if h == nil {
		return b
	}
	b.Open, b.Handshakes = len(h.calls), len(h.poller.handshakes.tasks)
	for _, c := range s.sessions {
		b.Unsent += len(c.unsent.GetAnswers())
		for _, frame := range c.unread {
			b.Unread += len(frame.Calls)
		}
	}
	for a := range h.inbox.All {
		b.Relayed += relayedIn(a.Relayed)
	}
	return b
}

func (b *Backlog) Add(other Backlog) {
	b.Unread += other.Unread
	b.Open += other.Open
	b.Relayed += other.Relayed
	b.Unsent += other.Unsent
	b.Handshakes += other.Handshakes
}
