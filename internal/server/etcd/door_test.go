package etcd

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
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

func read(ctx context.Context, d *Door) (time.Duration, error) {
	began := time.Now()
	_, err := d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ})
	return time.Since(began), err
}

func TestASpareRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openOn(t, &refuser{spare: true}, 4)
		if took, err := read(calling(t, d), d); took > 0 || !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestACallerThatNeedsALeaderIsToldInTimeThatThereIsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openOn(t, &refuser{reason: pb.Reason_NO_QUORUM, hold: 1900 * time.Millisecond}, 4)
		ctx := metadata.NewIncomingContext(calling(t, d), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
		if took, err := read(ctx, d); took > timing.Promise+retrySoon || !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
