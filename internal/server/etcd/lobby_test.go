package etcd

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	pb "tenure/api/tenure/v1"
)

func TestFloodsLeaveRoomForACallerThatHasFewCalls(t *testing.T) {
	ctx := calling(t)
	d := Open(ctx, &leader{}, false)
	for flooder, want := range []int{maxHeld / 2, maxHeld / 4, maxHeld / 8} {
		admitted := 0
		for ; admitted <= maxHeld && d.lobby.enter(flooder) == nil; admitted++ {
		}
		if admitted != want {
			t.Errorf("flooder %d got %d calls in, want %d", flooder, admitted, want)
		}
	}
	call := func() error {
		_, err := Services()[0].Methods[0].Handler(d, ctx, func(any) error { return nil }, nil)
		return err
	}
	for range maxHeld {
		if err := call(); !errors.Is(err, rpctypes.ErrGRPCEmptyKey) {
			t.Fatalf("a modest caller got %v", err)
		}
	}
	for d.lobby.enter(connOf(ctx).Owner()) == nil {
	}
	if err := call(); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("a caller that has its share got %v", err)
	}
}

// A stuckLeader answers keep-alives, and keeps any other call until it times out.
type stuckLeader struct {
	leader
	open atomic.Int64
}

func (l *stuckLeader) Submit(_ context.Context, call *pb.Call) *pb.Answer {
	if call.GetKeyspace().Op == pb.KeyspaceRequest_KEEP_ALIVE {
		return &pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: &pb.KeyspaceResponse{Ttl: 5}}}
	}
	l.open.Add(1)
	defer l.open.Add(-1)
	time.Sleep(1500 * time.Millisecond)
	return pb.Refuse(pb.Reason_NO_QUORUM, "").Answer()
}

func TestCallsTakeTurnsAndKeepAlivesGoPastThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, began := &stuckLeader{}, calling(t), time.Now()
		d, ended := Open(ctx, l, false), make(chan error)
		for range 8 * maxPassing {
			go func() {
				_, err := d.Range(ctx, &etcd.RangeRequest{Key: []byte("k")})
				ended <- err
			}()
		}
		synctest.Wait()
		if kept, err := d.keepAlive(ctx, 1); kept.GetTTL() != 5 || time.Since(began) > 0 || l.open.Load() != maxPassing {
			t.Errorf("a keep-alive got %v, %v after %v, beside %d calls", kept, err, time.Since(began), l.open.Load())
		}
		for range 8 * maxPassing {
			if err := <-ended; !errors.Is(err, rpctypes.ErrGRPCNoLeader) || time.Since(began) > patience+2*time.Second {
				t.Fatalf("a call ended with %v after %v", err, time.Since(began))
			}
		}
	})
}
