package api

import (
	"context"

	pb "tenure/api/tenure/v1"
)

func (s nodeService) Sponsor(ctx context.Context, r *pb.SponsorRequest) (*pb.SponsorResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetSponsor)
}

func (s nodeService) Retract(ctx context.Context, r *pb.RetractRequest) (*pb.RetractResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.RetractResponse])
}

func (s clusterService) OldNodesStopped(ctx context.Context, r *pb.OldNodesStoppedRequest) (*pb.OldNodesStoppedResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.OldNodesStoppedResponse])
}
