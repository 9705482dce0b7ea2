package server

import (
	"context"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
)

func (s clusterService) SetSpares(ctx context.Context, r *pb.SetSparesRequest) (*pb.SetSparesResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_SetSpares{SetSpares: r}}, empty[pb.SetSparesResponse])
}

// lookAtSpare holds a named spare to all that an operator's reshape would.
func (h *host) lookAtSpare(address string) {
	seen := h.sight(h.ctx, address)
	if err := h.vet(h.ctx, seen, h.description().Configuration); err != nil {
		seen.Trouble = pb.RefusalOf(err).GetMessage()
	}
	h.post(func(r *replica.Replica, now mono.Instant) { r.Sighted(now, seen) })
}
