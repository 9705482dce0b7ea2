package server

import (
	"context"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/bans"
)

func (s *server) banned(caller certs.Caller) bool {
	covers := func(list *bans.List) bool { return list != nil && list.Covers(caller.Certificate()) }
	return covers(s.bans.Load()) || covers(s.heardBans.Load())
}

// enforce puts a list in force, if it is new. None slips through: a connection shows the ledger its certificate before
// that is checked against the list, and the list changes before the ledger is searched.
func (s *server) enforce(list bans.List) {
	if old := s.bans.Swap(&list); old == nil || !slices.Equal(*old, list) {
		go s.callers.Expel(s.banned)
	}
}

func (s clusterService) Ban(ctx context.Context, r *pb.BanRequest) (*pb.BanResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Ban{Ban: r}}, empty[pb.BanResponse])
}

func (s clusterService) Bans(ctx context.Context, r *pb.BansRequest) (*pb.BansResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Bans{Bans: r}}, (*pb.Answer).GetBans)
}
