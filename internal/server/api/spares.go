package api

import (
	"context"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
)

func (s clusterService) SetSpares(ctx context.Context, r *pb.SetSparesRequest) (*pb.SetSparesResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_SetSpares{SetSpares: r}}, empty[pb.SetSparesResponse])
}

// VetSpare looks at a named spare, and holds it to all that an operator's reshape would.
func (s *server) VetSpare(ctx context.Context, address string) membership.Sighting {
	seen := s.sight(ctx, address)
	if err := s.vet(ctx, seen, s.host.Description().Configuration); err != nil {
		seen.Trouble = pb.RefusalOf(err).GetMessage()
	}
	return seen
}
