package transport

import (
	"time"

	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/mailbox"
)

const (
	// maxQueuedBytes is over a second of the log at 20,000 writes of 1 KB a second, and two of the
	// largest envelopes. Beyond it, new envelopes are dropped.
	maxQueuedBytes = 32 << 20
	// staleAfter is how long an envelope waits for a connection. By then its sender has timed out.
	staleAfter = 500 * time.Millisecond
	// smallPacketBytes fit in the least packet that every path must carry.
	smallPacketBytes = 512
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
	*mailbox.Box[parcel] // Weighed in bytes.

	usedAt time.Time // Guarded by the mutex of the Links.
}

func newQueue() *queue { return &queue{Box: mailbox.New[parcel]()} }

func (q *queue) add(p parcel) {
	q.usedAt = p.queuedAt
	q.Offer(p, p.bytes, maxQueuedBytes) // The link reports what is lost.
}

// dropStale drops the parcels that have waited too long for a connection.
func (q *queue) dropStale() {
	q.DropWhile(func(p parcel) bool { return time.Since(p.queuedAt) >= staleAfter })
}

// dropBacklog empties a queue that has waited for a round of gossip, which says everything again. Written together it would make large
// packets. On a path that loses those, all that followed would wait behind them for good, and nobody would hear what ails its sender.
func (q *queue) dropBacklog() {
	if q.Weight() <= smallPacketBytes {
		return
	}
	overtaken := false
	q.DropWhile(func(p parcel) bool {
		overtaken = overtaken || time.Since(p.queuedAt) >= timing.Gossip
		return overtaken
	})
}

func (q *queue) idle() bool { return time.Since(q.usedAt) >= idleAfter }
