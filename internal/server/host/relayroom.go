package host

import (
	"cmp"
	"strings"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
)

// noRoomAtRelay gives a relay the room of one session for anybody's large answers, and that of another for callers that have had few.
func (h *host) noRoomAtRelay(q replica.Query) *pb.Refusal {
	ahead := h.unreported.of(q.Via) + h.links.UnsentTo(q.Via, wire.Bulk)
	refusal := Policy.AtOutbox(q.Call.Kind(), nil, ahead).GetRefusal()
	if refusal != nil && !h.unreported.servedLately(q) {
		return Policy.AtOutbox(q.Call.Kind(), nil, ahead/relayRooms).GetRefusal()
	}
	return refusal
}

const (
	// LargeAnswer is the size above which the answer to a read may have to give way to a refusal.
	LargeAnswer = 16 << 10

	relayRooms = 2
	// A caller is taken to have its part of a relay's room if it has had over an eighth of so many latest large answers.
	latestServed = 64
)

// A tally has the bytes of the answers that have been read for each relay, and that the loop has yet to hear of.
type tally struct {
	mu     sync.Mutex
	bytes  map[uint64]int
	served []string // The callers of the latest large ones.
}

// callerOf takes the shard for the caller in plain text, where a relay does not say who asks.
func callerOf(q replica.Query) string {
	if q.Call.Certificate == nil {
		return strings.Clone(cmp.Or(q.Call.GetGetMeta().GetShard(), q.Call.GetListMeta().GetShard()))
	}
	return q.Call.Certificate.GetRole() + " " + q.Call.Certificate.GetName()
}

func (t *tally) serve(q replica.Query) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.served = append(t.served[max(0, len(t.served)+1-latestServed):], callerOf(q))
}

func (t *tally) servedLately(q replica.Query) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	had, who := 0, callerOf(q)
	for _, served := range t.served {
		if served == who {
			had++
		}
	}
	return had > len(t.served)/8
}

func (t *tally) add(via uint64, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytes == nil {
		t.bytes = map[uint64]int{}
	}
	t.bytes[via] += bytes
}

func (t *tally) of(via uint64) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bytes[via]
}

// spareLink applies a session's rule for large answers to a link that has so much unsent. A full link drops whole
// envelopes, and one caller's large reads would take everybody's small answers with them.
func spareLink(e *wire.Envelope, unsentBytes int) {
	for _, reply := range e.Replies {
		if (replica.Reply{Answer: reply.Answer}).Size() > LargeAnswer { // Only a read's is, on this lane.
			reply.Answer = Policy.AtOutbox(pb.Kind{Traits: pb.LargeAnswer}, reply.Answer, unsentBytes)
		}
	}
}
