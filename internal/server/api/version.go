package api

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
)

func (s clusterService) Upgrade(ctx context.Context, r *pb.UpgradeRequest) (*pb.UpgradeResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Upgrade{Upgrade: r}}, (*pb.Answer).GetUpgrade)
}

// takeVersion gives a unary call the version that its header says it needs.
func takeVersion(ctx context.Context, call *pb.Call) *pb.Refusal {
	for _, text := range metadata.ValueFromIncomingContext(ctx, pb.VersionHeader) {
		version, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return pb.Refuse(pb.Reason_INVALID, "the header %s is not a version's number", pb.VersionHeader)
		}
		call.NeedsVersion = max(call.NeedsVersion, uint32(version))
	}
	return nil
}
