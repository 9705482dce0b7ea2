package world

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// The answers that have waited in its sockets look as if its servers had taken seconds over them.
func TestANodeDoesNotTakeItsOwnPauseForASlowServer(t *testing.T) {
	t.Parallel()
	for idle := 10 * time.Second; idle <= 40*time.Second; idle += 5 * time.Second {
		s := newStory(t)
		n, _ := s.holding(holder.Config{}, "orders")
		s.Run(idle) // It opens its second session.
		ask := func() *holder.Op {
			op := &holder.Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: "orders"})}
			n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, op) })
			return op
		}
		for _, server := range s.Servers {
			server.To(&n.Machine).Delay = Range{20 * time.Millisecond, 20 * time.Millisecond}
		}
		for _, shard := range []string{"a", "b", "c"} {
			ask()
			n.Do(func(h *holder.Node, now mono.Instant) { h.Acquire(now, shard) })
		}
		s.Run(10 * time.Millisecond)
		n.Pause()
		s.Run(3 * time.Second)
		s.Leader().PowerOff()
		s.Run(time.Second)
		n.Resume()
		s.Run(100 * time.Millisecond)
		op := ask()
		s.await("a read", Promptly, func() bool { return op.Answer != nil })
	}
}
