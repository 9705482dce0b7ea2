package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// These are the calls with which an operator runs a fleet. Only the store can tell a mistyped prefix or name, and the log cannot wait
// for it. So two of them read first.

func (s leaseService) Pause(ctx context.Context, r *pb.PauseRequest) (*pb.PauseResponse, error) {
	call := pb.CallOf(r)
	if r.Prefix != "" && call.Validate() == nil {
		if err := s.requireShards(ctx, r.Prefix); err != nil {
			return nil, err
		}
	}
	return unary(ctx, s.server, call, empty[pb.PauseResponse])
}

func (s leaseService) requireShards(ctx context.Context, prefix string) error {
	page, err := s.List(ctx, &pb.ListLeasesRequest{Prefix: prefix, Limit: 1})
	for err == nil && len(page.Leases) == 0 && page.Next != "" {
		page, err = s.List(ctx, &pb.ListLeasesRequest{Prefix: prefix, Limit: 1, After: page.Next})
	}
	if err == nil && len(page.Leases) == 0 {
		return s.refused(pb.Refuse(pb.Reason_NOT_FOUND, "no shard's name begins with %q; a prefix is not a pattern, and `tenure lease list` has the names", prefix))
	}
	return err
}

func (s leaseService) Resume(ctx context.Context, r *pb.ResumeRequest) (*pb.ResumeResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.ResumeResponse])
}

func (s leaseService) Retire(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	if !r.DryRun && !r.Undo && r.After == "" {
		trial := proto.CloneOf(r)
		trial.DryRun = true
		if _, err := s.Retire(ctx, trial); err != nil {
			return nil, err
		}
	}
	return unary(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetRetire)
}

func (s leaseService) Find(ctx context.Context, r *pb.FindLeasesRequest) (*pb.FindLeasesResponse, error) {
	return listed(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetFindLeases)
}

func (s leaseService) Failovers(ctx context.Context, r *pb.FailoversRequest) (*pb.FailoversResponse, error) {
	return listed(ctx, s.server, pb.CallOf(r), (*pb.Answer).GetFailovers)
}

func (s nodeService) Forget(ctx context.Context, r *pb.ForgetRequest) (*pb.ForgetResponse, error) {
	return unary(ctx, s.server, pb.CallOf(r), empty[pb.ForgetResponse])
}
