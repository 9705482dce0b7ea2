package etcd

import (
	"context"
	"errors"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/verify/bubble"
)

// A refuser gives every call one refusal, after holding it for a while.
type refuser struct {
	leader
	spare  bool
	reason pb.Reason
	hold   time.Duration
}

func (r *refuser) View() *pb.View {
	if r.spare {
		return &pb.View{}
	}
	return r.leader.View()
}

func (r *refuser) Submit(ctx context.Context, _ *pb.Call) <-chan *pb.Answer {
	_ = pause(ctx, r.hold) // It refuses either way.
	return answered(pb.Refuse(r.reason, "").After(time.Second).Answer())
}

func read(ctx context.Context, d *Gateway) (time.Duration, error) {
	began := time.Now()
	_, err := d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ})
	return time.Since(began), err
}

func TestASpareRefusesAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &refuser{spare: true}, 4)
		if took, err := read(calling(t, d), d); took > 0 || !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// etcd's client tries another server after Unavailable, unless that says "no leader".
func TestASpareSendsAWatcherElsewhere(t *testing.T) {
	d := openOn(t, &refuser{spare: true}, 4)
	p, ended := &pipe{T: t, ctx: calling(t, d), requests: make(chan *etcd.WatchRequest, 1)}, make(chan error, 1)
	p.requests <- &etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: &etcd.WatchCreateRequest{}}}
	go func() { ended <- d.Watch(p) }()
	select {
	case err := <-ended:
		if status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("the stream ends with %v", err)
		}
	case <-time.After(10 * time.Second):
		t.Error("the stream goes on")
	}
}

func TestACallerThatNeedsALeaderIsToldInTimeThatThereIsNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &refuser{reason: pb.Reason_NO_QUORUM, hold: 1900 * time.Millisecond}, 4)
		ctx := metadata.NewIncomingContext(calling(t, d), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
		if took, err := read(ctx, d); took > timing.Promise+retrySoon || !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
