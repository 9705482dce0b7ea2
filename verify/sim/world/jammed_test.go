package world

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A packet that is lost every time holds up all that follows it in its lane, and nothing in the others. The leader is replaced, and is then
// the follower of a third of the nodes. Their pings may pass, in the lanes that have had no large packet yet.
func TestCallsLeaveADeposedLeaderWhoseLaneIsJammed(t *testing.T) {
	for name, lane := range map[string]wire.Lane{"grants": wire.Grants, "bulk": wire.Bulk} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, seed+1), func(t *testing.T) {
				t.Parallel()
				w := New(seed + 1)
				w.InOrder = true
				startSteadyHolders(w, []int{3, 5}[seed%2])
				w.Run(w.Draw(Range{0, 6 * time.Second})) // Some may have only one session yet.

				keepsLeases, open := w.OnFlush, 0
				w.OnFlush = func(n *Node, fx *holder.Effects) {
					keepsLeases(n, fx)
					for _, op := range fx.Finished {
						if waited := op.Ended.Sub(op.Due); waited >= timing.CallTimeout || op.Err != nil {
							t.Errorf("%s waited %v for %.60v: %v", n, waited, op.Call, op.Err)
						}
						if op.Tag != nil {
							open--
						}
					}
				}
				lossy, jammed := w.Leader(), map[wire.Lane]bool{lane: true, wire.Entries: true, wire.Probe: true}
				w.Intercept = func(m *Message) Fate {
					if m.From == lossy && jammed[m.Lane] {
						return Hold
					}
					return Pass
				}
				for i := range 60 {
					n := w.Nodes[i%len(w.Nodes)]
					open++
					n.Do(func(h *holder.Node, now mono.Instant) {
						h.Submit(now, &holder.Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: n.Name}), Tag: i})
						h.Acquire(now, fmt.Sprint("shard", i))
					})
					w.Run(50 * time.Millisecond)
				}
				if w.Run(timing.Promise); w.Err() != nil || w.Leader() == lossy || open > 0 {
					t.Fatalf("%v leads after %v, and %d reads are open: %v", w.Leader(), lossy, open, w.Err())
				}
			})
		}
	}
}
