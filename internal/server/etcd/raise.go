package etcd

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
)

// raiseIfAsked obeys pb.LeastRevisionHeader. Anybody who may write may ask, since a gap in the revisions harms nobody.
// But a restore counts on from the wall clock, so the revision must never get ahead of that.
func (g *Gateway) raiseIfAsked(ctx context.Context) error {
	asked := metadata.ValueFromIncomingContext(ctx, pb.LeastRevisionHeader)
	if len(asked) == 0 {
		return nil
	}
	least, err := strconv.ParseInt(asked[0], 10, 64)
	prefix, allowed := importPrefix(ctx)
	switch {
	case !allowed:
		return rpctypes.ErrGRPCPermissionDenied
	case err != nil, least > time.Now().UnixMicro():
		return status.Error(codes.InvalidArgument, "tenure: the revision can be raised only to a number below the wall clock in microseconds")
	}
	_, err = g.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_RAISE, FromRevision: least, Txn: prefix})
	return err
}

// tellImportsIfAsked obeys pb.ImportedSinceHeader.
func (g *Gateway) tellImportsIfAsked(ctx context.Context) error {
	asked := metadata.ValueFromIncomingContext(ctx, pb.ImportedSinceHeader)
	if len(asked) == 0 {
		return nil
	}
	since, err := strconv.ParseInt(asked[0], 10, 64)
	prefix, allowed := importPrefix(ctx)
	switch {
	case !allowed:
		return rpctypes.ErrGRPCPermissionDenied
	case err != nil, since < 1:
		return status.Error(codes.InvalidArgument, "tenure: "+pb.ImportedSinceHeader+" must be a revision")
	}
	imports, err := g.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, FromRevision: since})
	if err != nil {
		return err
	}
	answer := metadata.MD{}
	for _, other := range imports.Keys {
		if keyspace.Under(prefix).Meets(other) {
			answer.Append(pb.ImportPrefixHeader, string(other))
		}
	}
	return grpc.SetHeader(ctx, answer)
}

// importPrefix returns the one that a call names, or else the first that its caller may use.
func importPrefix(ctx context.Context) (prefix []byte, allowed bool) {
	a := connectionOf(ctx).access
	prefix = []byte(cmp.Or(slices.Concat(metadata.ValueFromIncomingContext(ctx, pb.ImportPrefixHeader), a.prefixes)...))
	return prefix, a.covers(keyspace.Under(prefix))
}
