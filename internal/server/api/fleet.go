package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
)

// These are the calls with which an operator runs a fleet. Only the store can tell that a prefix or a name is mistyped, and applying the log cannot
// wait for the store. So Pause and Retire read first, and then write.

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

// Retire lists the keys to delete only once the shards are retired and vacant, since nobody can then write more.
func (s leaseService) Retire(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	r.Erase = nil
	switch {
	case r.Undo:
		return s.unretire(ctx, r)
	case r.DryRun:
		return s.checkRetire(ctx, r)
	case r.After != "" && !r.KeepMetadata:
		return s.erase(ctx, r)
	}
	if err := s.beginRetire(ctx, r); err != nil {
		return nil, err
	}
	if r.KeepMetadata {
		return &pb.RetireResponse{Done: uint32(len(r.Shards))}, nil
	}
	response, err := s.erase(ctx, r)
	if refusal := pb.RefusalOf(err); refusal != nil {
		return nil, refusal.AfterAnEffect().After(policy.RetryHint())
	}
	return response, err
}

// unretire undoes a retirement. If the request names no revision, unretire gives it one from before its own check. The log then refuses it if any of
// the shard's keys are deleted after that check.
func (s leaseService) unretire(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	dated := r.IfNoneSince != nil
	if !dated {
		status, err := unary(ctx, s.server, pb.CallOf(&pb.StatusRequest{}), (*pb.Answer).GetStatus)
		if err != nil {
			return nil, err
		}
		r.IfNoneSince = &status.Revision
	}
	r.After = ""
	page, err := s.checkRetire(ctx, r)
	// This may be a repeat of a request that took effect, which only the log can tell.
	mayBeCopy := dated && pb.RefusalOf(err).GetReason() == pb.Reason_NOT_FOUND
	if r.DryRun || err != nil && !mayBeCopy {
		return page, err
	}
	return unary(ctx, s.server, pb.CallOf(r), func(*pb.Answer) *pb.RetireResponse { return &pb.RetireResponse{Done: uint32(len(r.Shards))} })
}

// checkRetire follows a dry run through all the pages that it must read to know whether the request would be refused.
func (s leaseService) checkRetire(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	rest := proto.CloneOf(r)
	page, err := s.tryRetire(ctx, rest)
	// A leader of an earlier release returns the cursor unchanged.
	for page.GetNext() != "" && len(page.Erase) == 0 && (page.Done > 0 || page.Next != rest.After) {
		rest.Shards, rest.After = rest.Shards[page.Done:], page.Next
		page, err = s.tryRetire(ctx, rest)
	}
	return page, err
}

func (s leaseService) tryRetire(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	trial := proto.CloneOf(r)
	trial.DryRun = true
	return unary(ctx, s.server, pb.CallOf(trial), (*pb.Answer).GetRetire)
}

func (s leaseService) beginRetire(ctx context.Context, r *pb.RetireRequest) error {
	if _, err := s.checkRetire(ctx, r); err != nil {
		return err
	}
	_, err := s.ask(ctx, replica.Request{Call: pb.CallOf(proto.CloneOf(r))})
	return err
}

func (s leaseService) erase(ctx context.Context, r *pb.RetireRequest) (*pb.RetireResponse, error) {
	page, err := s.tryRetire(ctx, &pb.RetireRequest{Shards: r.Shards, After: r.After}) // It lists only retired shards, which the log dates.
	if err != nil {
		return nil, err
	}
	if len(page.Erase) == 0 {
		return nil, s.refused(pb.Refuse(pb.Reason_TOO_OLD, "shard %s is not retired, or no longer; start again with no cursor", r.Shards[0]))
	}
	r.Shards, r.Erase = r.Shards[:len(page.Erase)], page.Erase
	if r.Erased() > 0 {
		if _, err := s.ask(ctx, replica.Request{Call: pb.CallOf(r)}); err != nil {
			return nil, err
		}
	}
	return &pb.RetireResponse{Done: page.Done, Next: page.Next, Deleted: uint32(r.Erased())}, nil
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
