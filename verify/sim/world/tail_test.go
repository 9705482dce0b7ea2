package world

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// The tail never arrives, as if it were still crossing a thin link.
func TestALargeTailIsNotSentAgainWithEachRoundOfGossip(t *testing.T) {
	s := newStory(t)
	n, tokens := s.holding(holder.Config{}, "orders")
	leader, laggard := s.Leader(), s.followers()[0]
	laggard.PowerOff()
	s.ask(leader, pb.CallOf(&pb.PutRequest{Node: n.Name, Incarnation: n.Incarnation(), Shard: "orders", Token: tokens[0], Key: "k", Value: make([]byte, 50_000)}))
	leader.PowerOff()
	copies := 0
	s.Intercept = func(m *Message) Fate {
		if m.Envelope.Tail != nil {
			copies++
		}
		if m.Lane == wire.Entries {
			return Drop
		}
		return Pass
	}
	laggard.Start()
	s.await("a tail", Promptly, func() bool { return copies > 0 })
	if s.Run(timing.Stall - timing.Gossip); copies > 1 {
		t.Errorf("it was sent %d times", copies)
	}
}
