package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// These hold the times of two stories that verify/e2e plays with real servers, where a busy machine could miss them.

func TestWithNoMajorityEveryCallIsRefusedInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := storyIn(t, New(seed+1))
		s.Run(time.Second)
		shard, token := "n0", joinTogether(s.World, 1, 2*time.Second)[0].Token
		node, incarnation, leader := s.Nodes[0].Name, s.Nodes[0].Incarnation(), s.Leader()
		if token == 0 {
			t.Fatal("a healthy cluster grants nothing")
		}
		for _, follower := range s.followers() {
			follower.Pause()
		}
		// The first round meets a leader that does not know yet, and the second one that has stepped down.
		for range 2 {
			requests := []proto.Message{
				&pb.RegisterRequest{Node: "m"},
				&pb.HeartbeatRequest{Node: node, Incarnation: incarnation},
				&pb.AcquireRequest{Shard: "y", Node: node, Incarnation: incarnation, Ttl: durationpb.New(10 * time.Second)},
				&pb.RenewRequest{Node: node, Incarnation: incarnation, Leases: []*pb.RenewRequest_Held{{Shard: shard, Token: token}}},
				&pb.GetLeaseRequest{Shard: shard},
				&pb.CheckRequest{Shard: shard, Token: token},
				&pb.PutRequest{Shard: shard, Token: token, Node: node, Incarnation: incarnation, Key: "k"},
				&pb.GetMetaRequest{Shard: shard, Key: "k"},
				&pb.StatusRequest{},
			}
			answers := 0
			for _, request := range requests {
				leader.Call(pb.CallOf(request), func(a *pb.Answer) {
					if answers++; a.GetRefusal().GetRetryAfter() == nil {
						t.Errorf("seed %d: %T is answered %v, and not refused with a hint", seed+1, request, a)
					}
				})
			}
			s.await("every call to be refused", Promptly, func() bool { return answers == len(requests) })
		}
	}
}

func TestADeadNodesShardIsFreedOnTime(t *testing.T) {
	t.Parallel()
	const ttl = 3 * time.Second
	for seed := range uint64(10) {
		s := storyIn(t, New(seed+1))
		s.Run(time.Second)
		joinTogether(s.World, 2, ttl)
		s.Run(s.Draw(Range{0, ttl})) // It dies at any point between two heartbeats.
		dying, rival := s.Nodes[0], s.Nodes[1]
		if len(dying.Acting()) != 1 {
			t.Fatal("a healthy node does not hold its shard")
		}
		dying.Kill()
		died := s.Now()
		var asked *holder.Op
		for ; (asked == nil || asked.Token == 0) && s.Now()-died <= ttl+time.Second && s.Err() == nil; s.Run(20 * time.Millisecond) {
			if asked == nil || asked.Done() {
				rival.Do(func(h *holder.Node, now mono.Instant) { asked = h.Acquire(now, dying.Name) })
			}
		}
		if asked.Token == 0 {
			t.Errorf("seed %d: the shard is still held after %v", seed+1, s.Now()-died)
		}
	}
}
