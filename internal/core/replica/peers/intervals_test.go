package peers

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Otherwise a candidate, whose ballots begin envelopes, is taken for a server that was resumed, and dead nodes' counts start again.
func TestIntervalsOfGossipAddUpThoughAnEnvelopeWasBegunBeforeTheFlush(t *testing.T) {
	env := &effects.Env{ID: 1}
	table := New(env, &pb.Configuration{Servers: []*pb.Server{{Id: 1}, {Id: 2}}}, nil, timing.ElectionTimeout)
	var sum int64
	for range 3 {
		env.Now = env.Now.Add(timing.Gossip)
		e := table.Envelope(2, wire.Control, 0)
		env.Now = env.Now.Add(15 * time.Microsecond)
		table.GossipNow()
		table.Gossip(false, func(*Peer, *wire.Gossip) {})
		table.Seal()
		if sum += e.Gossip.IntervalNanos; sum != e.Clock {
			t.Fatalf("the intervals come to %d, and the clock reads %d", sum, e.Clock)
		}
	}
}
