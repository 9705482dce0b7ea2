package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/frame"
)

// A server's link to the network is shared by its nodes and by Raft, and nothing in the process sees its queue. Echoes do: they
// cross it both ways on each Control lane, and wait for no loop. See backpressure.Governor.Echoed.

const (
	echoBytes = 8
	// A busy process may keep an echo for this long.
	jitter = 5 * time.Millisecond
)

var epoch = time.Now()

func askForEcho(w io.Writer) error {
	return frame.Write(w, binary.BigEndian.AppendUint64([]byte{byte(echoFrame)}, uint64(time.Since(epoch))))
}

// echo writes in one piece, since pulses share the connection. If it fails, so will the next read.
func echo(w io.Writer, message []byte) {
	var whole bytes.Buffer
	_ = frame.Write(&whole, append([]byte{byte(echoFrame)}, message...))
	_, _ = whole.WriteTo(w)
}

// echoes is what they have shown of the way to one server.
type echoes struct {
	mu           sync.Mutex
	path         backpressure.Path
	latest, last time.Duration // That the last two have spent in queues.
	fresh        bool          // One has come since TakeEchoes last looked.
}

func (e *echoes) take(message []byte) {
	if len(message) != echoBytes {
		return
	}
	now := time.Since(epoch)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.last, e.latest = e.latest, e.path.Queued(mono.Instant(now), now-time.Duration(binary.BigEndian.Uint64(message)))
	e.fresh = true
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
