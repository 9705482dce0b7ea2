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

// A server's nodes and Raft share its link to the network, and nothing in the process can see that link's queue. An echo measures it, because an echo
// crosses the link both ways, and waits for no server's loop. See backpressure.Governor.Echoed.
//
// Echoes travel in the pulses of the Control lanes, and so cost no extra packet. A pulse has two stamps. The first is its sender's clock. The second
// is the first stamp of the last pulse that came from the receiver, plus the time since that came. The receiver subtracts the second stamp from its
// own clock, and gets the round trip.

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

// echoes is what the echoes have shown of the path to one server.
type echoes struct {
	mu           sync.Mutex
	ahead        stamp // How far its clock seemed ahead of ours when its last pulse came...
	owed         bool  // ...which has yet to be echoed.
	path         backpressure.Path
	latest, last time.Duration // How long the last two echoes spent in queues.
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

// TakeEchoes calls echoed for each server that has sent a new echo, with the time that the echo spent in queues. The function must not call the Links.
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

// gather is how long to wait between two writes. With nothing to hold them back, servers send each other thousands of small packets a second, which
// alone can fill a leader's link to the network. So a link waits for as long as its packets now spend in queues, and sends more in each. The queue
// then settles at the length that lets all the traffic fit.
func (k *link) gather() time.Duration {
	k.links.mu.Lock()
	control := k.links.outgoing[route{k.to, k.address, wire.Control}]
	k.links.mu.Unlock()
	// A process that runs only in slices measures its own pauses as a queue, and would sleep through a whole slice.
	if control == nil || k.links.pause.Load() > 0 {
		return 0
	}
	control.echoes.mu.Lock()
	defer control.echoes.mu.Unlock()
	return min(max(0, min(control.echoes.latest, control.echoes.last)-jitter), timing.Pulse)
}
