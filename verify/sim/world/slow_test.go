package world_test

import (
	"math"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// A node has no heartbeats until it has registered, so nothing that it sends is answered without a disk.
func TestANewNodeIsServedHoweverSlowTheDisks(t *testing.T) {
	for _, sync := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		w := world.New(1)
		w.Found("s1", "s2", "s3")
		w.Run(time.Second)
		for _, s := range w.Servers {
			s.SlowSyncs(world.Range{Min: sync, Max: sync})
		}
		var id uint64
		var write func() // As the rest of a fleet would.
		write = func() {
			id++
			w.Servers[0].Relay(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "other", RequestId: id, IfNoneSince: new(uint64(math.MaxUint64))}}}, func(*pb.Answer) {})
			w.After(100*time.Millisecond, write)
		}
		write()
		w.Run(20 * sync)

		n := w.StartNode(holder.Config{Name: "a", Servers: []string{"s1", "s2", "s3"}}, 0)
		w.RunUntil(20*sync, func() bool { return n.Incarnation() != 0 })
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: "orders"}}, nil) })
		w.RunUntil(20*sync, func() bool { return len(n.Acting()) > 0 })
		if len(n.Acting()) == 0 || w.Err() != nil {
			t.Errorf("with syncs of %v the node has incarnation %d and leads nothing (error: %v)", sync, n.Incarnation(), w.Err())
		}
	}
}
