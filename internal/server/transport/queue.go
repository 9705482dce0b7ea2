package transport

import (
	"sync"
	"time"

	"tenure/internal/core/wire"
)

const (
	// maxQueuedBytes is over a second of the log at 20,000 writes of 1 KB a second, and two of the
	// largest envelopes. Beyond it, new envelopes are dropped.
	maxQueuedBytes = 32 << 20
	// staleAfter is how long an envelope waits for a connection. By then its sender has timed out.
	staleAfter = 500 * time.Millisecond
	// idleAfter is how long a link outlives its last envelope.
	idleAfter = time.Minute
)

type parcel struct {
	envelope *wire.Envelope
	bytes    int
	queuedAt time.Time
}

// A queue holds what one link has yet to write.
type queue struct {
	added chan struct{} // Holds a token after each add, whether or not the parcel was kept.

	mu      sync.Mutex
	parcels []parcel
	bytes   int
	usedAt  time.Time
	dropped bool
}

func newQueue() *queue { return &queue{added: make(chan struct{}, 1), usedAt: time.Now()} }

func (q *queue) add(p parcel) {
	q.mu.Lock()
	q.usedAt = p.queuedAt
	if q.bytes+p.bytes > maxQueuedBytes {
		q.dropped = true
	} else {
		q.parcels = append(q.parcels, p)
		q.bytes += p.bytes
	}
	q.mu.Unlock()
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// take empties the queue. It keeps spare, the result of an earlier take, to fill next.
func (q *queue) take(spare []parcel) []parcel {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.parcels
	q.parcels, q.bytes = spare[:0], 0
	return taken
}

// dropOlderThan drops the parcels that have waited that long, and reports whether any are left.
func (q *queue) dropOlderThan(age time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.parcels) > 0 && time.Since(q.parcels[0].queuedAt) >= age {
		q.bytes -= q.parcels[0].bytes
		q.parcels[0] = parcel{}
		q.parcels, q.dropped = q.parcels[1:], true
	}
	return len(q.parcels) > 0
}

// takeDropped reports whether anything was dropped since it was last asked.
func (q *queue) takeDropped() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	dropped := q.dropped
	q.dropped = false
	return dropped
}

func (q *queue) idle() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.usedAt) >= idleAfter
}
