package leader

import (
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/requests"
)

// By pb.Kind.Weight: a thousand shards, whose metadata the store deletes in about 20 ms.
const retirementWindow = 1 << 10

// retirement lets retires, and other laborious calls, into the log only as fast as the store gets through them. They are a few bytes each and commit at
// once, so seconds of work could otherwise gather there, with every read and write behind it.
type retirement struct {
	waiting  []*requests.Call
	admitted []retiring // Oldest first.
	weight   int        // Of those.
}

type retiring struct {
	call     *requests.Call
	weight   int
	storedBy uint64 // An index. Zero until the call has been answered.
}

// admit gives start the calls for which there is room, now that the log is applied and stored up to those indexes.
func (r *retirement) admit(applied, stored uint64, start func(*requests.Call)) {
	for i := range r.admitted {
		if a := &r.admitted[i]; a.storedBy == 0 && a.call.Answered() {
			a.storedBy = applied
		}
	}
	for len(r.admitted) > 0 && r.admitted[0].storedBy != 0 && r.admitted[0].storedBy <= stored {
		r.weight -= queue.Shift(&r.admitted).weight
	}
	for len(r.waiting) > 0 && r.weight < retirementWindow {
		if c := queue.Shift(&r.waiting); !c.Answered() {
			r.admitted = append(r.admitted, retiring{call: c, weight: c.Kind.Weight})
			r.weight += c.Kind.Weight
			start(c)
		}
	}
}
