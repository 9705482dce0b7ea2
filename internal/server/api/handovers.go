package api

import (
	"context"

	pb "tenure/api/tenure/v1"
)

func (s leaseService) ReleaseMany(ctx context.Context, r *pb.ReleaseManyRequest) (*pb.ReleaseManyResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_ReleaseMany{ReleaseMany: r}}, (*pb.Answer).GetReleaseMany)
}

func (s leaseService) Rebalance(ctx context.Context, r *pb.RebalanceRequest) (*pb.RebalanceResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Rebalance{Rebalance: r}}, (*pb.Answer).GetRebalance)
}

func (s nodeService) Leave(ctx context.Context, r *pb.LeaveRequest) (*pb.LeaveResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Leave{Leave: r}}, (*pb.Answer).GetLeave)
}
