package transport

import (
	"encoding/binary"
	"sync"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A server's link to the network is shared by its nodes and by Raft, and nothing in the process sees its queue. Echoes do: they
// cross it both ways, and wait for no loop. See backpressure.Governor.Echoed.
//
// They ride on the pulses of the Control lanes, and so cost no packet. A pulse has its sender's clock. It also has the clock that the last
// pulse from the other server had, plus the time since that came. What this lacks of the other's clock when it arrives is a round trip.

const (
	echoBytes = 8 // Two stamps. The second is zero if no pulse has come since the last.
	// A busy process may keep an echo for this long.
	jitter = 5 * time.Millisecond
)

// A stamp is a clock in microseconds, which wraps around.
type stamp uint32

var epoch = time.Now()

// stampOf counts from the wall clock, so that an echo which was meant for the process before this one is about right too.
func stampOf(sinceEpoch time.Duration) stamp { return stamp(epoch.Add(sinceEpoch).UnixMicro()) }

// echoes is what they have shown of the way to one server.
type echoes struct {
	mu           sync.Mutex
	ahead        stamp // How far its clock seemed ahead of ours when its last pulse came...
	owed         bool  // ...which has yet to be echoed.
	path         backpressure.Path
	latest, last time.Duration // That the last two have spent in queues.
	fresh        bool          // One has come since TakeEchoes last looked.
}

// give appends the message of a pulse.
func (e *echoes) give(to []byte, now time.Duration) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	var theirs stamp
	if e.owed {
		theirs, e.owed = stampOf(now)+e.ahead, false
	}
	return binary.BigEndian.AppendUint64(to, uint64(stampOf(now))<<32|uint64(theirs))
}

func (e *echoes) take(message []byte, now time.Duration) {
	if len(message) != echoBytes {
		return
	}
	both := binary.BigEndian.Uint64(message)
	theirs, ours := stamp(both>>32), stamp(both)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ahead, e.owed = theirs-stampOf(now), true
	if roundTrip := time.Duration(int32(stampOf(now)-ours)) * time.Microsecond; ours != 0 && roundTrip >= 0 {
		e.last, e.latest = e.latest, e.path.Queued(mono.Instant(now), roundTrip)
		e.fresh = true
	}
}

// TakeEchoes tells how long the latest from each server has spent in queues, if it is news. The function must not call the Links.
func (l *Links) TakeEchoes(echoed func(queued time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range l.outgoing {
		k.echoes.mu.Lock()
		if k.echoes.fresh {
			echoed(k.echoes.latest)
		}
		k.echoes.fresh = false
		k.echoes.mu.Unlock()
	}
}

// gather is how long to leave between two writes. Servers send each other thousands of small packets a second while nothing holds them
// back, which alone can fill a leader's link. So a link waits as long as the queue on its way.
// The queue then settles at the wait that lets the rest fit.
func (k *link) gather() time.Duration {
	k.links.mu.Lock()
	control := k.links.outgoing[route{k.to, k.address, wire.Control}]
	k.links.mu.Unlock()
	if control == nil || k.links.pause.Load() > 0 { // A process that runs in slices is its own queue, and would sleep through one.
		return 0
	}
	control.echoes.mu.Lock()
	defer control.echoes.mu.Unlock()
	return min(max(0, min(control.echoes.latest, control.echoes.last)-jitter), timing.Pulse)
}
