package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Two of five servers lag, while some nodes write and all read. A node may have no way to any other server.
func TestReadsKeepThePromiseBesideFollowersThatLag(t *testing.T) {
	t.Parallel()
	ills := map[string]func(w *World, s *Server){
		"a hung store": func(_ *World, s *Server) { s.Stall(State) },
		"a hung log":   func(_ *World, s *Server) { s.Stall(Log) },
		"a slow log":   func(_ *World, s *Server) { s.SlowSyncs(Range{time.Second, 3 * time.Second}) },
		"no entries":   func(w *World, s *Server) { w.Leader().To(&s.Machine).NoEntries = true },
	}
	for name, ill := range ills {
		for _, walled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, walled %t", name, walled), func(t *testing.T) {
				t.Parallel()
				var longest time.Duration
				for seed := uint64(1); seed <= 5; seed++ {
					longest = max(longest, longestReadBeside(t, New(seed), ill, walled))
				}
				if t.Log("the longest read took", longest); longest > timing.Promise/2 {
					t.Errorf("a read took %v", longest)
				}
			})
		}
	}
}

func longestReadBeside(t *testing.T, w *World, ill func(*World, *Server), walled bool) (longest time.Duration) {
	w.InOrder = true
	w.CheckAnswers()
	startSteadyHolders(w, 5)
	lagging := slices.DeleteFunc(slices.Clone(w.Servers), func(s *Server) bool { return s == w.Leader() })[:2]
	w.OnFlush = nil // To wall a node in may cost it its lease.
	for _, s := range w.Servers {
		if walled && !slices.Contains(lagging, s) {
			w.Nodes[0].To(&s.Machine).Cut = true
		}
	}
	w.Run(5 * time.Second)
	for _, s := range lagging {
		ill(w, s)
	}
	type read struct {
		*holder.Op
		sent Time
	}
	reads := make([]read, len(w.Nodes))
	for end := w.Now() + 5*time.Second; w.Now() < end; w.Run(5 * time.Millisecond) {
		for i, n := range w.Nodes {
			if last := reads[i]; last.Op != nil && !last.Done() {
				longest = max(longest, w.Now()-last.sent)
				continue
			} else if last.Op != nil && last.Answer.GetRevision() == 0 {
				t.Fatalf("%s has given up a read after %v", n, w.Now()-last.sent)
			}
			op := &holder.Op{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "n1", Key: "k"})}
			if w.Rand.IntN(2) == 0 {
				op.Call = pb.CallOf(&pb.GetLeaseRequest{Shard: "n1"})
			}
			reads[i] = read{op, w.Now()}
			n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, op) })
		}
	}
	if w.Err() != nil {
		t.Fatal(w.Err())
	}
	return longest
}
