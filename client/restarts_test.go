package client_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// words keeps, in order, the restarts that the cluster has acknowledged and the last words that a node has sent.
type words struct {
	mu   sync.Mutex
	said []any
}

func (w *words) add(word any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.said = append(w.said, word)
}

func (w *words) Started(op *client.Op) {
	for _, bid := range op.Call.GetBid().GetBids() {
		if bid.Unread {
			w.add("unread")
		} else if bid.Last {
			w.add(int(bid.Position))
		}
	}
}

func (w *words) Finished(op *client.Op) {
	if op.Err == nil && len(op.Call.GetStand().GetRestarted()) > 0 {
		w.add("restarted")
	}
}

func (*words) Lease(client.LeaseEvent) {}

func (w *words) expect(t *testing.T, want ...any) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Equal(w.said, want) {
		t.Errorf("the node said %v, and not %v", w.said, want)
	}
}

func TestARestartInALastReadingHasTheNextRunRead(t *testing.T) {
	c := newCluster(t)
	for name, story := range map[string]struct {
		restarts uint64
		close    bool
		want     []any
	}{
		"released": {1, false, []any{"restarted", 20}},
		"closed":   {1, true, []any{"restarted", 20}},
		"crashing": {9, true, []any{"restarted", "restarted", "unread"}},
	} {
		var told words
		var node *client.Node
		var readings, under atomic.Uint64
		node = c.join(t, client.Config{
			Name: name, TTL: time.Minute, Tuning: client.Tuning{Observer: &told},
			Position: func(ctx context.Context, shard string) (uint64, error) {
				under.Store(client.LastUnder(ctx))
				if readings.Add(1) <= story.restarts {
					_ = node.Restarted(ctx, shard)
				}
				return 10 * readings.Load(), nil
			},
		})
		lease := acquire(t, node, name)
		if story.close {
			check(t, node.Close(patient(t)))
		} else {
			check(t, lease.ReleaseAs(patient(t), client.Planned))
		}
		told.expect(t, story.want...)
		if under.Load() != lease.Token() {
			t.Errorf("the last reading under token %d was for %d", lease.Token(), under.Load())
		}
	}
}

func TestNeitherABadNameNorOpenCallsHideARestart(t *testing.T) {
	c := newCluster(t)
	var told words
	node := c.join(t, client.Config{Name: "busy", TTL: time.Minute, Tuning: client.Tuning{Observer: &told}})
	ops := make([]*client.Op, 20_000)
	for i := range ops {
		ops[i] = &client.Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: "orders"})}
	}
	c.silence(c.founders...)
	node.Submit(ops...)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := node.Restarted(ended, "", "orders"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the report was not taken up: %v", err)
	}
}

func TestALapsedLeaseResumesOnlyIfItsReplicaHasNotRestarted(t *testing.T) {
	c := newCluster(t)
	leases := map[string]chan *client.Lease{"intact": make(chan *client.Lease, 9), "before": make(chan *client.Lease, 9), "after": make(chan *client.Lease, 9)}
	node := c.join(t, client.Config{Name: "primary", TTL: 8 * time.Second, Margin: 6 * time.Second, OnLease: func(l *client.Lease) {
		leases[l.Shard()] <- l
		<-l.Context().Done()
	}})
	first := map[string]*client.Lease{}
	for shard := range leases {
		first[shard] = acquire(t, node, shard)
	}
	check(t, node.Restarted(patient(t), "before"))
	c.silence(c.founders...)
	for _, l := range first {
		receive(t, l.Context().Done())
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_ = node.Restarted(ended, "after")
	c.silence()
	resumed := receive(t, leases["intact"])
	check(t, node.Restarted(patient(t), "intact"))
	if resumed.Held() {
		t.Error("a lease that has resumed outlasts a restart, which may have come before its promotion")
	}
	for _, shard := range []string{"before", "after"} {
		awaitStale(t, node, shard, first[shard].Token())
		if len(leases[shard]) > 0 {
			t.Errorf("the lease has resumed on a replica that restarted %s its lapse", shard)
		}
	}
}

func TestASecondProcessWaitsOutASilentHolderWhoseLockItLacks(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has such locks")
	}
	c := newCluster(t)
	first := c.join(t, client.Config{Name: "a", TTL: time.Minute})
	acquire(t, first, "s")
	c.silence(c.founders...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	cfg := client.Config{Name: "a", Margin: client.NoMargin, Cluster: client.Cluster{Servers: c.founders, Log: quiet}}
	if second, err := client.Join(ctx, cfg); err == nil {
		second.Drop()
		t.Error("it has taken the name")
	}
	first.Drop()
	next, err := client.Join(patient(t), cfg) // It has the lock that the first had, so it does not wait for the minute.
	check(t, err)
	next.Drop()
}
