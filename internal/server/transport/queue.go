package transport

import (
	"time"

	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
)

const (
	// maxQueuedBytes is over a second of the log at 20,000 writes of 1 KB a second, and two of the
	// largest envelopes. Beyond it, new envelopes are dropped.
	maxQueuedBytes = 32 << 20
	// staleAfter is how long Raft's messages and gossip wait for a connection. Dropping them is safe, since both are sent again.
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

	patience time.Duration // How long a parcel waits for a connection.
	usedAt   time.Time     // Guarded by the mutex of the Links.
}

// newQueue keeps relayed calls and their answers for as long as their callers may be waiting, since nothing sends those again.
func newQueue(lane wire.Lane) *queue {
	q := &queue{Box: mailbox.New[parcel](), patience: staleAfter}
	if wire.Relay <= lane && lane <= wire.Bulk {
		q.patience = timing.CallTimeout
	}
	return q
}

func (q *queue) add(p parcel) {
	q.usedAt = p.queuedAt
	q.Offer(p, p.bytes, maxQueuedBytes) // The link reports what is lost.
}

// dropStale drops the parcels that have waited too long for a connection.
func (q *queue) dropStale() {
	q.DropWhile(func(p parcel) bool { return time.Since(p.queuedAt) >= q.patience })
}

// dropBacklog empties a queue that has waited for a whole round of gossip, since the next round says everything again. The backlog would be written in
// large packets. On a path that loses large packets, everything after them would wait for ever, and no other server would hear what is wrong with this
// one.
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
