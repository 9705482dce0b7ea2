package world

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/timing"
)

// Renewals need no sync, so in a quiet cluster a stalled one may be the last for hours.
func TestAnOldStallOfTheDisksKeepsNoLostWriteOpen(t *testing.T) {
	s := newStory(t)
	n, tokens := s.holding(holder.Config{}, "orders")
	s.Run(time.Second)
	for _, server := range s.Servers {
		server.Stall(Log)
		s.After(10*time.Second, server.Free)
	}
	s.Leader().Call(pb.CallOf(&pb.PutRequest{Node: n.Name, Incarnation: n.Incarnation(), Shard: "orders", Token: tokens[0], Key: "k"}), func(*pb.Answer) {})
	s.Run(time.Minute)

	s.Intercept = func(m *Message) Fate {
		if len(m.Envelope.Calls) > 0 {
			return Drop
		}
		return Pass
	}
	began, answered := s.Now(), false
	Follow(s.followers()[0].Relay, pb.CallOf(&pb.RegisterRequest{Node: "n2", RequestId: 1}), func(*pb.Answer) { answered = true })
	if s.RunUntil(time.Minute, func() bool { return answered }); s.Now()-began > timing.Promise {
		t.Errorf("its retries were told for %v that it was waiting for slow disks", s.Now()-began)
	}
}
