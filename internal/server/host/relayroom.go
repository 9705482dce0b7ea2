package host

import (
	"cmp"
	"strings"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
)

// noRoomAtRelay refuses a large answer if too many are already on their way to the relay that asked. Any caller may use as much room as one session
// has. As much again is kept for callers that have had few large answers lately, so that one flood cannot shut them out.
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
	// A caller has had its part of a relay's room if it got over an eighth of this many latest large answers.
	latestServed = 64
)

// A tally counts, for each relay, the bytes of answers that have been read from the store and not yet reported to the loop.
type tally struct {
	mu     sync.Mutex
	bytes  map[uint64]int
	served []string // The callers of the latest large ones.
}

// callerOf names who asked. In plain text a relay cannot say that, so the shard stands for the caller.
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

// spareLink turns the large answers in an envelope into refusals if their link has too much unsent, as a session does. A full link drops whole
// envelopes, so one caller's large reads would otherwise take everybody's small answers with them.
func spareLink(e *wire.Envelope, unsentBytes int) {
	for _, reply := range e.Replies {
		if (replica.Reply{Answer: reply.Answer}).Size() > LargeAnswer { // On this lane, only the answer to a read can be so large.
			reply.Answer = Policy.AtOutbox(pb.Kind{Traits: pb.LargeAnswer}, reply.Answer, unsentBytes)
		}
	}
}
