package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// The image gossips as the leader did when it last started. It hears no answers, and reaches only the followers.
func TestAnImageThatCannotReachItsOriginalStopsDisturbingIt(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	original, sent := s.followers()[0], map[uint64]*wire.Envelope{}
	s.Intercept = func(m *Message) Fate {
		if e := m.Envelope; e.From == original.ID() && e.Gossip.GetStage() == pb.Description_VERIFYING && sent[e.To] == nil {
			sent[e.To] = proto.CloneOf(e)
			sent[e.To].Boot++
		}
		return Pass
	}
	original.PowerOff()
	original.Start()
	s.Run(Promptly)
	if s.ask(s.Leader(), pb.CallOf(&pb.TransferRequest{Name: original.Name})); len(sent) != 2 {
		t.Fatalf("it gossiped to %d servers as it started", len(sent))
	}
	var gossip func()
	gossip = func() {
		for _, to := range s.Servers {
			if e := sent[to.ID()]; e != nil {
				e.Clock += int64(timing.Gossip)
				to.Do(func(r *replica.Replica, now mono.Instant) { r.Receive(now, proto.CloneOf(e)) })
			}
		}
		s.After(timing.Gossip, gossip)
	}
	gossip()
	s.Run(Promptly)

	for _, wanted := range []*Server{original, s.Servers[0]} {
		s.ask(s.Leader(), pb.CallOf(&pb.TransferRequest{Name: wanted.Name}))
		s.Run(2 * Promptly)
		for range 200 {
			if s.Run(7 * time.Millisecond); s.Leader() != wanted {
				t.Fatalf("%v leads, and not %v", s.Leader(), wanted)
			}
			if status := s.ask(wanted, pb.CallOf(&pb.StatusRequest{})).GetStatus(); status.Tolerates != 1 {
				t.Fatalf("the status is {%v}", status)
			}
		}
	}
}
