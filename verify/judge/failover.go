package judge

import (
	"time"

	"tenure/verify/history"
)

// A Failover divides the time for which one shard was unled. The parts follow each other, and add up to the whole.
type Failover struct {
	// Election lasts until the last new leader of the servers took office, and is zero if none did before the choice began.
	Election time.Duration
	// Count, in which the old lease runs out, lasts until a ttl has passed since the election and since the holder was lost. It ends
	// sooner if a candidate is asked whether it would take the shard.
	Count time.Duration
	// Choice lasts until the next holder sends the request that wins it the lease. It includes the shard's wait for its turn.
	Choice time.Duration
	// Grant lasts until it has the answer.
	Grant time.Duration
}

func (r *run) failover(shard int32, unled span, holdings []holding) Failover {
	asked := unled.to
	var counting history.Time // Since when.
	for _, h := range holdings {
		if h.from <= unled.from {
			counting = min(h.to, unled.from)
		}
		if h.from == unled.to {
			asked = max(unled.from, h.first.Sent)
		}
	}
	canvassed := asked
	for _, op := range r.news[shard] {
		if op.Kind == history.Canvass && unled.has(op.Ended) {
			canvassed = min(canvassed, op.Ended)
		}
	}
	for _, at := range r.elections {
		if at <= canvassed {
			counting = max(counting, at)
		}
	}
	elected := max(unled.from, counting)
	counted := min(canvassed, max(elected, counting+r.setup.TTL))
	return Failover{Election: elected - unled.from, Count: counted - elected, Choice: asked - counted, Grant: unled.to - asked}
}

// electionsOf returns when the leader of each term was first heard of.
func electionsOf(heard []history.Election) map[uint64]history.Time {
	first := map[uint64]history.Time{}
	for _, e := range heard {
		if at, ok := first[e.Term]; !ok || e.At < at {
			first[e.Term] = e.At
		}
	}
	return first
}
