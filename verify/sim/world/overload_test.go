package world_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// Under an overloaded leader every node is late. Revoking their leases would leave shards unled long after it had caught up.
func TestOnlyALeaderThatKeepsUpRevokesALateNodesLeases(t *testing.T) {
	w := world.New(1)
	w.Found("s1", "s2", "s3")
	w.Run(time.Second)
	ask := func(call *pb.Call) (answer *pb.Answer) {
		w.Leader().Call(call, func(a *pb.Answer) { answer = a })
		w.Run(50 * time.Millisecond)
		return answer
	}
	incarnation := ask(pb.CallOf(&pb.RegisterRequest{Node: "n1"})).GetRegister().GetIncarnation()
	token := ask(pb.CallOf(&pb.AcquireRequest{Shard: "a", Node: "n1", Incarnation: incarnation, Ttl: durationpb.New(10 * time.Second)})).GetAcquire().GetToken()
	keptWhileLate := func() (kept bool) {
		for range 100 {
			beat := &pb.HeartbeatRequest{Node: "n1", Incarnation: incarnation, KeepAll: true, Late: true}
			kept = ask(pb.CallOf(beat)).GetHeartbeat().GetTokenSum() == token
		}
		return kept
	}

	if w.Lag = time.Second; token == 0 || !keptWhileLate() {
		t.Errorf("an overloaded leader did not keep token %d", token)
	}
	if w.Lag = 0; keptWhileLate() || w.Err() != nil {
		t.Errorf("a leader that had caught up did not revoke it (error: %v)", w.Err())
	}
}
