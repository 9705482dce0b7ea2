package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// maxIntake is as in package server.
const maxIntake = 2 << 10

// A loop is the thread that runs the replica of a host with Hardware. It takes its work in the order in which
// package server's does, and must be changed when that is.
type loop struct {
	h *host

	events        []func() // Raft's messages, the disks' news, and ticks.
	relayed, bulk []*wire.Envelope
	rung          bool // The inbox has calls.
	turning       bool
	debt          time.Duration // For the last turn's effects, and for the envelopes among the events.
}

func (l *loop) post(event func()) {
	l.events = append(l.events, event)
	l.wake()
}

func (l *loop) receive(e *wire.Envelope) {
	l.debt += envelopeCost
	switch {
	case len(e.Calls)+len(e.Replies) == 0:
		l.events = append(l.events, func() { l.h.replica.Receive(l.h.Clock(), e) })
	case len(e.Calls) > 0 && e.Calls[0].Call.Kind().Class == pb.Metadata:
		l.bulk = append(l.bulk, e)
	default:
		l.relayed = append(l.relayed, e)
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
	for _, queue := range []*[]*wire.Envelope{&l.relayed, &l.bulk} {
		if len(*queue) > 0 {
			ready = append(ready, func() (time.Duration, func()) { return l.takeRelayed(queue) })
		}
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
	if h.carryOut(fx); h.host != h {
		return
	}
	if fx.More {
		l.post(func() {})
	}
	l.turning = false
	l.wake()
}

func (l *loop) takeIn() (cost time.Duration, take func()) {
	h := l.h
	var taken []replica.Request
	l.rung = false
	for class := range h.intake.requests {
		waiting, enough := &h.intake.requests[class], h.intake.weight[class]-h.w.Hardware.few(maxIntake)
		for ; len(*waiting) > 0 && h.intake.weight[class] > enough; *waiting = (*waiting)[1:] {
			call := (*waiting)[0].Call
			taken = append(taken, (*waiting)[0])
			h.intake.weight[class] -= call.Kind().Weight
			cost += costOf(call)
		}
		l.rung = l.rung || len(*waiting) > 0
	}
	return cost, func() {
		for _, req := range taken {
			h.replica.Submit(h.Clock(), req)
		}
	}
}

func (l *loop) takeRelayed(queue *[]*wire.Envelope) (cost time.Duration, take func()) {
	var taken []*wire.Envelope
	for n := 0; len(*queue) > 0 && n < l.h.w.Hardware.few(maxIntake); *queue = (*queue)[1:] {
		e := (*queue)[0]
		taken = append(taken, e)
		n += relayedIn(e)
		cost += time.Duration(relayedIn(e)) * codingCost
		for _, relayed := range e.Calls {
			cost += costOf(relayed.Call)
		}
	}
	return cost, func() {
		for _, e := range taken {
			l.h.replica.Receive(l.h.Clock(), e)
		}
	}
}

func relayedIn(e *wire.Envelope) int { return len(e.Calls) + len(e.Replies) }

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
	for _, e := range slices.Concat(h.loop.relayed, h.loop.bulk) {
		b.Relayed += relayedIn(e)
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
