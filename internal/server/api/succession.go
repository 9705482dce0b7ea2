package api

import (
	"context"

	pb "tenure/api/tenure/v1"
)

// These calls bear on which replica may lead a shard next.

func (s leaseService) Quorum(ctx context.Context, r *pb.QuorumRequest) (*pb.QuorumResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.QuorumResponse])
}

func (s leaseService) Policy(ctx context.Context, r *pb.PolicyRequest) (*pb.PolicyResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.PolicyResponse])
}

func (s leaseService) AcceptLoss(ctx context.Context, r *pb.AcceptShardLossRequest) (*pb.AcceptShardLossResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetAcceptShardLoss)
}

func (s nodeService) Rebuilt(ctx context.Context, r *pb.RebuiltRequest) (*pb.RebuiltResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetRebuilt)
}

func (s nodeService) Follows(ctx context.Context, r *pb.FollowsRequest) (*pb.FollowsResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.FollowsResponse])
}
