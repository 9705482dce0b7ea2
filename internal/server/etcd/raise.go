package etcd

import (
	"context"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
)

// raiseIfAsked obeys pb.LeastRevisionHeader. Anybody who may write may ask, since a gap in the revisions harms nobody.
// But a restore counts on from the wall clock, so the revision must never get ahead of that.
func (d *Door) raiseIfAsked(ctx context.Context) error {
	asked := metadata.ValueFromIncomingContext(ctx, pb.LeastRevisionHeader)
	if len(asked) == 0 {
		return nil
	}
	least, err := strconv.ParseInt(asked[0], 10, 64)
	switch {
	case !guestOf(ctx).access.mayLease():
		return rpctypes.ErrGRPCPermissionDenied
	case err != nil, least > time.Now().UnixMicro():
		return status.Error(codes.InvalidArgument, "tenure: the revision can be raised only to a number below the wall clock in microseconds")
	}
	_, err = d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_RAISE, FromRevision: least})
	return err
}
