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
	"tenure/verify/known"
)

// keepWriting has a node write to a shard of its own at a steady rate, however long the answers take.
func keepWriting(w *World, n *Node, every time.Duration, bytes int, shed *bool) {
	var lease *holder.Op
	n.Do(func(h *holder.Node, now mono.Instant) { lease = h.Acquire(now, n.Name) })
	value := make([]byte, bytes)
	var write func()
	write = func() {
		n.Do(func(h *holder.Node, now mono.Instant) {
			if lease.Done() {
				put := &pb.PutRequest{Shard: n.Name, Token: lease.Token, Node: n.Name, Incarnation: n.Incarnation(), Key: "k", Value: value}
				h.Submit(now, &holder.Op{Call: pb.CallOf(put), Shed: *shed})
			}
		})
		w.After(w.Draw(Range{0, 2 * every}), write)
	}
	write()
}

// waits is how the calls have fared that may not be shed.
type waits struct {
	longest time.Duration
	failed  int
}

func watchWaits(w *World) *waits {
	s := new(waits)
	w.OnFlush = func(_ *Node, fx *holder.Effects) {
		for _, op := range fx.Finished {
			if op.Call == nil || op.Shed {
				continue
			}
			s.longest = max(s.longest, op.Ended.Sub(op.Due))
			if op.Answer == nil || op.Answer.GetRefusal().GetReason().Transient() {
				s.failed++
			}
		}
	}
	return s
}

// These are workloads/fleet/slow-syncs.yaml and slow-follower-leader-lost.yaml, for a few busy nodes. No write may be given up.
func TestWritesKeepThePromiseWhenCommitsSuddenlyNeedSyncsOfASecond(t *testing.T) {
	slow := Range{time.Second, time.Second}
	for name, fault := range map[string]func(*World){
		"every disk": func(w *World) {
			for _, s := range w.Servers {
				s.SlowSyncs(slow)
				w.After(1500*time.Millisecond, func() { s.Stall(Log) }) // A new file of the log costs two syncs more.
				w.After(4*time.Second, s.Free)
			}
		},
		"the last follower's": func(w *World) {
			w.Servers[(slices.Index(w.Servers, w.Leader())+1)%3].SlowSyncs(slow)
			w.Run(5050 * time.Millisecond) // So that the vote just misses a sync.
			w.Leader().PowerOff()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug, w, shed := known.Bug(t, "full-size-waits"), New(1), new(false)
			w.InOrder = true
			w.Found("s1", "s2", "s3")
			for i := range 4 {
				n := w.StartNode(holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: 10 * time.Second}, 0)
				w.Run(500 * time.Millisecond)
				keepWriting(w, n, 2*time.Millisecond, 10, shed)
			}
			w.Run(time.Second)
			waits := watchWaits(w)
			fault(w)
			w.Run(60 * time.Millisecond)
			*shed = true
			if w.Run(11 * time.Second); w.Err() != nil || waits.failed > 0 {
				t.Errorf("%d calls are refused or given up (error: %v)", waits.failed, w.Err())
			}
			if waits.longest > timing.Promise {
				bug.Errorf("a wait of %v", waits.longest)
			}
		})
	}
}
