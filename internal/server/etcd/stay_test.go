package etcd

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/bubble"
)

// A wanderer can change its cluster, and be slow with events.
type wanderer struct {
	leader
	moved, slow atomic.Bool
}

func (w *wanderer) View() *pb.View {
	view := w.leader.View()
	if w.moved.Load() {
		view.Configuration.ClusterId = "another"
	}
	return view
}

func (w *wanderer) Submit(ctx context.Context, call *pb.Call) <-chan *pb.Answer {
	if w.slow.Load() && call.GetKeyspace().Op == pb.KeyspaceRequest_EVENTS {
		_ = pause(ctx, time.Second) // It answers either way.
	}
	return w.leader.Submit(ctx, call)
}

func TestAWatchEndsWhenItsServerCannotVouchForIt(t *testing.T) {
	for name, fault := range map[string]func(*wanderer){
		"joins another cluster": func(w *wanderer) { w.moved.Store(true) },
		"is cut off":            func(w *wanderer) { w.change(func() { w.away = true }) },
		"falls behind":          func(w *wanderer) { w.slow.Store(true) },
	} {
		bubble.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Second) }) // For the answers that are on their way.
			w := &wanderer{}
			d, ended := openOn(t, w, 64), make(chan error, 1)
			p := &pipe{T: t, ctx: calling(t, d), requests: make(chan *etcd.WatchRequest, 1), responses: make(chan *etcd.WatchResponse)}
			go func() { ended <- d.Watch(p) }()
			p.create(&etcd.WatchCreateRequest{Key: []byte("leader")})
			if time.Sleep(4 * patience); len(ended) > 0 {
				t.Fatalf("a quiet watch ends with %v", <-ended)
			}
			fault(w)
			for range 200 {
				w.put(0, "other")
			}
			w.put(0, "leader")
			select {
			case err := <-ended:
				if !errors.Is(err, errOutOfDate) {
					t.Errorf("the server %s, and the watch ends with %v", name, err)
				}
			case r := <-p.responses:
				t.Errorf("the server %s, and sends %v", name, r)
			case <-time.After(patience + 2*verifyEvery):
				t.Errorf("the server %s, and the watch goes on", name)
			}
		})
	}
}
