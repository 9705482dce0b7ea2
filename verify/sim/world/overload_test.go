package world_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/history"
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

func TestAnIdleClusterLimitsNobodyHoweverFarApartItsServers(t *testing.T) {
	w := world.New(1)
	w.Replica.ElectionTimeout = 1500 * time.Millisecond
	w.Latency = world.Range{Min: 150 * time.Millisecond, Max: 150 * time.Millisecond}
	w.Found("s1", "s2", "s3")
	w.Run(5 * time.Second)
	n := w.StartNode(holder.Config{Name: "a", Known: w.Config()}, 0)
	w.Run(5 * time.Second)
	var lease *holder.Op
	n.Do(func(h *holder.Node, now mono.Instant) { lease = h.Acquire(now, "orders") })
	w.Run(10 * time.Second)
	var writes []*holder.Op
	for range 200 {
		put := &pb.PutRequest{Shard: "orders", Token: lease.Token, Node: "a", Incarnation: n.Incarnation(), Key: "k", Value: make([]byte, history.MinValueBytes)}
		write := &holder.Op{Call: pb.CallOf(put)}
		writes = append(writes, write)
		n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, write) })
		w.Run(50 * time.Millisecond)
	}
	w.Run(world.Promptly)
	for i, write := range writes {
		if write.Answer == nil || write.Err != nil {
			t.Fatalf("write %d has ended with %v (error: %v)", i, write.Err, w.Err())
		}
	}
}
