package transport

import (
	"net"
	"slices"
	"time"

	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
)

// A lane is the receiving end of a link. A write to its connection never waits.
type lane struct {
	conn     net.Conn
	greeting *wire.Greeting
	hangUp   func()
}

// beginPulses has a lane pulsed until end is called.
func (l *Links) beginPulses(n *lane) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lanes = append(l.lanes, n)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.lanes = slices.DeleteFunc(slices.Clone(l.lanes), func(other *lane) bool { return other == n }) // The old slice may be in use.
	}
}

// pulse tells each sender that this server is alive, however long Deliver takes. It hangs up on a sender that greeted an identity which this server no
// longer has. It leaves any other end of a connection for receive to find. One goroutine serves all lanes, since waking a goroutine costs more than a
// write.
func (l *Links) pulse() {
	var whole []byte // A goroutine that allocates during a garbage collection may be made to help with it.
	for tick := range l.meter.Ticks(l.ctx, timing.Pulse) {
		l.mu.Lock()
		lanes := l.lanes
		l.mu.Unlock()
		everyLane := tick%int(pulseEvery/timing.Pulse) == 0
		for _, n := range lanes {
			whole = append(frame.Begin(whole[:0]), byte(pulseFrame))
			if n.greeting.Lane == uint32(wire.Control) {
				whole = l.appendEcho(whole, n.greeting.From)
			} else if !everyLane {
				continue
			}
			_ = frame.Seal(whole) // It fails only for a large one.
			_, _ = n.conn.Write(whole)
		}
		if everyLane && len(lanes) > 0 {
			own := identityOf(l.opts.Describe())
			for _, n := range lanes {
				if !own.answersTo(n.greeting) {
					n.hangUp()
				}
			}
		}
	}
}

// appendEcho takes the echo from our own Control link to a server. For a while there are two links to a server that has moved, and only one of them
// gets pulses.
func (l *Links) appendEcho(to []byte, id uint64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for r, k := range l.outgoing {
		if r.to == id && r.lane == wire.Control && k.connected.Load() {
			return k.echoes.give(to, time.Since(epoch))
		}
	}
	return to
}
