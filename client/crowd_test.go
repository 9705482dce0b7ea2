package client_test

import (
	"context"
	"fmt"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tenure/client"
)

// A staller keeps the node's lock, from the start of a read until it is let go.
type staller struct{ stalled, letGo chan struct{} }

func (s staller) Started(op *client.Op) {
	if op.Call.GetGetMeta() != nil {
		close(s.stalled)
		<-s.letGo
	}
}
func (staller) Finished(*client.Op)     {}
func (staller) Lease(client.LeaseEvent) {}

func TestPositionsThatComeTogetherTakeOneTurnAtTheNodesLock(t *testing.T) {
	const shards = 300
	c := loneCluster(t)
	var asked sync.WaitGroup
	asked.Add(shards)
	var first sync.Map
	stall := staller{make(chan struct{}), make(chan struct{})}
	leases := make(chan *client.Lease, shards)
	node := c.join(t, client.Config{
		Name: "a", TTL: time.Minute, Tuning: client.Tuning{Observer: stall}, OnLease: func(l *client.Lease) { leases <- l },
		Position: func(_ context.Context, shard string) (uint64, error) {
			if _, again := first.LoadOrStore(shard, true); !again {
				asked.Done()
			}
			<-stall.stalled
			return 1, nil
		},
	})
	candidacies := make([]client.Candidacy, shards)
	for i := range candidacies {
		candidacies[i].Shard = fmt.Sprint("shard-", i)
	}
	check(t, node.Stand(patient(t), candidacies...))
	asked.Wait()
	go node.Get(patient(t), "other", "key")
	receive(t, stall.stalled)
	time.Sleep(200 * time.Millisecond)
	var stacks strings.Builder
	err := pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	close(stall.letGo)
	check(t, err)

	if queued := strings.Count(stacks.String(), "client.(*Node).step("); queued > shards/10 {
		t.Errorf("%d goroutines were waiting for the node's lock", queued)
	}
	for range shards {
		receive(t, leases)
	}
}

// A dawdler keeps the node's lock for a while for each read, as a starved process would, until a heartbeat has been answered.
type dawdler struct{ reads, beforeAnswer atomic.Int64 }

func (d *dawdler) Started(op *client.Op) {
	if op.Call.GetGetMeta() != nil && d.beforeAnswer.Load() == 0 {
		d.reads.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *dawdler) Finished(op *client.Op) {
	if op.Call.GetHeartbeat() != nil && d.reads.Load() > 10 { // By then all the callers are waiting.
		d.beforeAnswer.CompareAndSwap(0, d.reads.Load())
	}
}

func (*dawdler) Lease(client.LeaseEvent) {}

func TestAHeartbeatsAnswerDoesNotWaitForTheCallersAtTheNodesLock(t *testing.T) {
	const callers = 1000
	slow := new(dawdler)
	node := newCluster(t).join(t, client.Config{Name: "a", TTL: time.Minute, Tuning: client.Tuning{Observer: slow}})
	var all sync.WaitGroup
	for range callers {
		all.Go(func() { node.Get(patient(t), "orders", "key") })
	}
	all.Wait()
	if before := slow.beforeAnswer.Load(); before == 0 || before == callers {
		t.Errorf("no heartbeat was answered until all %d callers had had the lock", callers)
	}
}
