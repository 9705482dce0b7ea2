package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
)

// This file has the calls about bans, and the check of a certificate against them. It also keeps the ban of a server from stopping the cluster. The
// log cannot judge that, since it does not know which server has which certificate.

func bansAServer(r *pb.BanRequest) bool { return r.GetRole() == string(certs.Server) && !r.Undo }

var errBanInSession = pb.Refuse(pb.Reason_INVALID, "a server cannot be banned in a session; call ClusterService.Ban")

// vetServerBan refuses a ban unless a majority of the voters answers with certificates that would not be banned.
func (s clusterService) vetServerBan(ctx context.Context, r *pb.BanRequest) error {
	if _, err := s.require(ctx, certs.Caller.MayOperate); err != nil {
		return err
	}
	list, err := s.Bans(ctx, &pb.BansRequest{}) // This is the leader's list, in case this server has yet to hear of the last ban.
	if err != nil {
		return err
	}
	view := s.host.Status.Load().View
	if s.Certs == nil {
		return nil
	}
	next, _ := bans.List{Bans: &wire.Bans{Bans: list.Bans}}.Apply(r, nil, 0) // If the ban is invalid, the log will refuse it.
	shown := s.certificatesOfMembers(ctx, view)
	if refusal := cmp.Or(bans.RefuseShared(r, view.Configuration, shown), bans.KeepMajority(next, view.Configuration, shown)); refusal != nil {
		return s.refusedAt(connOf(ctx), refusal)
	}
	return nil
}

// certificatesOfMembers returns, by id, what each member that answers shows to a new connection.
func (s *server) certificatesOfMembers(ctx context.Context, view *pb.View) map[uint64]*pb.Certificate {
	shown := map[uint64]*pb.Certificate{view.Server: s.Certs.Owner().Certificate}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, other := range othersIn(view) {
		asking.Go(func() {
			var peer grpcpeer.Peer
			found := s.sight(ctx, other.Address, grpc.Peer(&peer)).Found
			info, _ := peer.AuthInfo.(credentials.TLSInfo)
			if owner := certs.Proven(&info.State); owner != nil && found.GetServer().GetId() == other.Id && found.Stage == pb.Description_MEMBER {
				mu.Lock()
				defer mu.Unlock()
				shown[other.Id] = owner.Certificate
			}
		})
	}
	asking.Wait()
	return shown
}

func (s clusterService) Ban(ctx context.Context, r *pb.BanRequest) (*pb.BanResponse, error) {
	if bansAServer(r) {
		if err := s.vetServerBan(ctx, r); err != nil {
			return nil, err
		}
	}
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Ban{Ban: r}}, empty[pb.BanResponse])
}

func (s clusterService) Bans(ctx context.Context, r *pb.BansRequest) (*pb.BansResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Bans{Bans: r}}, (*pb.Answer).GetBans)
}

func (s clusterService) Seen(ctx context.Context, r *pb.SeenRequest) (*pb.SeenResponse, error) {
	if _, err := s.require(ctx, certs.Caller.MayOperate); err != nil {
		return nil, err
	}
	return &pb.SeenResponse{Seen: s.callers.Seen(certs.Role(r.Role), r.Name)}, nil
}

// refuseCertificate is what every port asks of a certificate that the handshake has verified.
func (s *server) refuseCertificate(caller certs.Caller) *pb.Refusal {
	switch {
	case time.Now().After(caller.Expires):
		return errExpired
	case s.host.Banned(caller.Certificate):
		return bans.Refusal(caller.Certificate)
	case caller.Unscoped:
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "the certificate of %v does not say which shards or keys it is for; "+
			"issue it with the alternative name URI:tenure://prefix/PREFIX, or URI:%s", caller, certs.AllShardsURI)
	}
	return nil
}
