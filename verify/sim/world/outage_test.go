package world

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// Half of the nodes only renew, so that nothing but their own heartbeats can tell them of the loss.
func TestNoCallWaitsMuchLongerThanItTakesToNoticeALostServer(t *testing.T) {
	for _, c := range []struct {
		servers int
		leader  bool
		limit   time.Duration
	}{{3, true, 200 * time.Millisecond}, {5, true, 200 * time.Millisecond}, {3, false, 150 * time.Millisecond}, {5, false, 150 * time.Millisecond}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				w := New(seed + 1)
				w.InOrder, w.Latency = true, Range{time.Millisecond / 10, time.Millisecond / 2}
				w.Found([]string{"s1", "s2", "s3", "s4", "s5"}[:c.servers]...)
				w.Run(time.Second)
				joinTogether(w, 20, 10*time.Second)
				w.Run(6 * time.Second)
				w.OnFlush = func(n *Node, fx *holder.Effects) {
					for _, op := range fx.Finished {
						if waited := op.Ended.Sub(op.Due); waited > c.limit && op.Call != nil {
							t.Errorf("seed %d: %s waited %v for %v, in %d copies", seed+1, n, waited, op.Call, op.Copies)
						}
					}
				}
				for _, n := range w.Nodes[:10] {
					keepBusy(w, n)
				}
				w.Run(time.Second)
				lost := w.Leader()
				for i := 0; !c.leader && lost.InOffice(); i++ {
					lost = w.Servers[i]
				}
				lost.PowerOff()
				if w.Run(2 * time.Second); w.Err() != nil {
					t.Fatal(w.Err())
				}
			}
		})
	}
}

// keepBusy has a node acquire a shard, write to it, read it and release it, again and again.
func keepBusy(w *World, n *Node) {
	shard := n.Name + "/busy"
	var token uint64
	steps := []func(*holder.Node, mono.Instant) *holder.Op{
		func(h *holder.Node, now mono.Instant) *holder.Op { return h.Acquire(now, shard) },
		func(h *holder.Node, now mono.Instant) *holder.Op {
			op := &holder.Op{Call: pb.CallOf(&pb.PutRequest{Shard: shard, Token: token, Node: n.Name, Incarnation: n.Incarnation(), Key: "k"})}
			h.Submit(now, op)
			return op
		},
		func(h *holder.Node, now mono.Instant) *holder.Op {
			op := &holder.Op{Call: pb.CallOf(&pb.GetMetaRequest{Shard: shard, Key: "k"})}
			h.Submit(now, op)
			return op
		},
		func(h *holder.Node, now mono.Instant) *holder.Op { return h.Release(now, holder.Token(token)) },
	}
	var op *holder.Op
	var step func(i int)
	step = func(i int) {
		if op == nil || op.Done() {
			if op != nil && op.Token != 0 {
				token = op.Token
			}
			n.Do(func(h *holder.Node, now mono.Instant) { op = steps[i%len(steps)](h, now) })
			i++
		}
		w.After(w.Draw(Range{time.Millisecond, 20 * time.Millisecond}), func() { step(i) })
	}
	step(0)
}

// A machine that comes back knows nothing of its old connections, and says so only when it is sent something.
func TestANodeThatIsPatientWithStarvedServersFindsThatTheyHaveRestarted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := New(seed + 1)
		w.Found("s1", "s2", "s3")
		w.Run(time.Second)
		w.Lag = time.Second // So they ask for the longest gap.
		joinTogether(w, 1, 10*time.Second)
		w.Run(6 * time.Second)
		for _, s := range w.Servers {
			s.Pause() // Its kernel takes what the node sends, and a dial.
		}
		w.Run(3*time.Second + time.Duration(seed)*200*time.Millisecond)
		w.Lag = 0
		if took := timeToServeAfterReboots(w); took > knockAndDial || w.Err() != nil {
			t.Fatalf("seed %d: the node is served after %v: %v", seed+1, took, w.Err())
		}
	}
}

func TestANodeThatIsShakingHandsWithEveryServerFindsThatTheyHaveRestarted(t *testing.T) {
	t.Parallel()
	w := New(1)
	w.Found("s1", "s2", "s3")
	w.Run(time.Second)
	for _, s := range w.Servers {
		s.Pause()
	}
	w.StartNode(holder.Config{Name: "n", Known: w.Config(), TTL: 10 * time.Second}, 0)
	w.Run(3 * time.Second)
	if took := timeToServeAfterReboots(w); took >= time.Minute || w.Err() != nil {
		t.Fatalf("the node is not served: %v", w.Err())
	} else if took > knockAndDial {
		t.Errorf("the node is served after %v", took)
	}
}

const knockAndDial = 3 * time.Second

// timeToServeAfterReboots restarts every server's machine, and has the first node read until it is answered, for a minute at most.
func timeToServeAfterReboots(w *World) time.Duration {
	for _, s := range w.Servers {
		s.PowerOff()
		s.Start()
	}
	var read *holder.Op
	began := w.Now()
	for ; (read == nil || read.Answer == nil) && w.Now()-began < time.Minute && w.Err() == nil; w.Run(20 * time.Millisecond) {
		if read == nil || read.Done() {
			read = &holder.Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: "a"})}
			w.Nodes[0].Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, read) })
		}
	}
	return w.Now() - began
}
