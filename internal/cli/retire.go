package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
)

// askAgainEvery is how often a command repeats a call that goes in the log, while it waits for leases to run out.
const askAgainEvery = 200 * time.Millisecond

type leaseRetire struct {
	Shards       []string `arg:"" name:"shard" sep:"none"`
	Force        bool     `env:"-" xor:"how" help:"Revoke the leases of those that are held, and wait them out."`
	KeepMetadata bool     `xor:"how" help:"Only end the grants. A holder keeps its lease."`
	Undo         bool     `xor:"how" help:"Let the names be used again. Their metadata does not come back."`
	DryRun       bool     `help:"Only check the names."`
}

// Run checks every name before it changes anything. All of its calls have one date, so none of them overrides an undo.
func (c *leaseRetire) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	r := retirement{Operator: o, progress: narrator{program: p}, date: status.Revision, shards: slices.Compact(slices.Sorted(slices.Values(c.Shards)))}
	all := count(len(r.shards), "shard")
	if err := r.tell(ctx, "checking", &pb.RetireRequest{DryRun: true, Undo: c.Undo, KeepMetadata: c.Force || c.KeepMetadata, BeforeDeleting: c.Force}); err != nil {
		return err
	}
	total := &pb.RetireResponse{Done: uint32(len(r.shards))}
	switch {
	case c.DryRun:
		return p.print(&pb.RetireResponse{}, "checked "+all+", and changed nothing")
	case c.Undo:
		if err := r.tell(ctx, "undoing", &pb.RetireRequest{Undo: true}); err != nil {
			return err
		}
		return p.print(total, all+" may be granted again")
	case c.KeepMetadata:
		if err := r.tell(ctx, "ending grants", &pb.RetireRequest{KeepMetadata: true}); err != nil {
			return err
		}
		return p.print(total, all+" will be granted no more; no metadata was deleted")
	case c.Force:
		err = r.oust(ctx)
	}
	if err == nil {
		total.Deleted, err = r.erase(ctx, c.Force)
	}
	if err != nil {
		advice := "The same command finishes that"
		if reason := pb.RefusalOf(err).GetReason(); reason == pb.Reason_TOO_OLD || reason == pb.Reason_HELD {
			advice = "Look at `tenure meta list` before you run this again: that would delete whatever has been written or kept since this began"
		}
		return fmt.Errorf("%w\nSome of the shards may have been retired, and some of their metadata deleted. %s", err, advice)
	}
	return p.print(total, fmt.Sprintf("retired %s, and deleted %s of metadata", all, count(total.Deleted, "key")))
}

type retirement struct {
	*operator.Operator
	progress narrator
	date     uint64
	shards   []string
}

// tell makes a request for all of the shards, as many at a time as one may name.
func (r *retirement) tell(ctx context.Context, stage string, request *pb.RetireRequest) error {
	request.IfNoneSince = &r.date
	for done := 0; done < len(r.shards); done += len(request.Shards) {
		if done > 0 {
			r.progress.update(stage, fmt.Sprintf(": %d of %d shards", done, len(r.shards)))
		}
		request.Shards = r.batch(done)
		if _, err := r.Leases.Retire(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *retirement) batch(from int) []string {
	return r.shards[from:min(from+pb.MaxRetired, len(r.shards))]
}

// oust has the shards granted no more, and only then revokes their leases. Otherwise each would pass to its next candidate.
func (r *retirement) oust(ctx context.Context) error {
	if err := r.tell(ctx, "ending grants", &pb.RetireRequest{KeepMetadata: true, BeforeDeleting: true}); err != nil {
		return err
	}
	for done := 0; done < len(r.shards); done += pb.MaxRetired { // No lease is revoked for a deletion that is too old.
		_, err := r.Leases.Retire(ctx, &pb.RetireRequest{Shards: r.batch(done), DryRun: true, IfNoneSince: &r.date})
		if err != nil && pb.RefusalOf(err).GetReason() != pb.Reason_HELD {
			return err
		}
	}
	revoking, ctx := errgroup.WithContext(ctx)
	revoking.SetLimit(callsAtOnce)
	for i := 0; i < len(r.shards) && ctx.Err() == nil; i++ {
		if i >= pb.MaxRetired {
			r.progress.update("revoking", fmt.Sprintf(": %d of %d shards", i, len(r.shards)))
		}
		revoking.Go(func() error { return r.revoke(ctx, r.shards[i]) })
	}
	return revoking.Wait()
}

func (r *retirement) revoke(ctx context.Context, shard string) error {
	lease, err := r.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: shard})
	if lease.GetToken() != 0 && lease.Retired {
		_, err = r.Leases.Revoke(ctx, &pb.RevokeRequest{Shard: shard, Token: lease.Token})
	}
	if pb.RefusalOf(err).GetReason() == pb.Reason_STALE_TOKEN {
		return nil // It has ended by itself.
	}
	return err
}

func (r *retirement) erase(ctx context.Context, revoked bool) (deleted uint32, err error) {
	began, after := time.Now(), ""
	for done := 0; done < len(r.shards); {
		response, err := r.Leases.Retire(ctx, &pb.RetireRequest{Shards: r.batch(done), After: after, IfNoneSince: &r.date})
		if revoked && pb.RefusalOf(err).GetReason() == pb.Reason_HELD && time.Since(began) < 2*pb.MaxTTL {
			r.progress.update("waiting for the revoked leases to run out", "")
			err = operator.Pause(ctx, askAgainEvery)
		}
		if err != nil {
			return deleted, err
		}
		if response == nil {
			continue
		}
		done += int(response.Done)
		deleted += response.Deleted
		after = response.Next
		if done < len(r.shards) {
			r.progress.update("retiring", fmt.Sprintf(": %d of %d shards, %s deleted", done, len(r.shards), count(deleted, "key")))
		}
	}
	return deleted, nil
}

type nodeForget struct {
	Node string `arg:""`
}

// Run waits for a node that has only just been stopped: for its silence to be noticed, and then for its leases to run out.
func (c *nodeForget) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	progress := narrator{program: p}
	for began := time.Now(); ; {
		_, err := o.Nodes.Forget(ctx, &pb.ForgetRequest{Node: c.Node, IfNoneSince: &status.Revision})
		switch reason := pb.RefusalOf(err).GetReason(); {
		case err == nil, reason == pb.Reason_NOT_FOUND && errors.Is(err, client.ErrOutcomeUnknown): // The first copy has done it.
			return p.print(&pb.ForgetResponse{}, "forgot "+c.Node)
		case reason == pb.Reason_RESERVED && time.Since(began) < p.Timeout:
			progress.update("waiting for "+c.Node+" to fall silent", "")
		case reason == pb.Reason_HELD && time.Since(began) < pb.MaxTTL+2*p.Timeout:
			progress.update("waiting for the leases of "+c.Node+" to run out", "")
		default:
			return err
		}
		if err := operator.Pause(ctx, askAgainEvery); err != nil {
			return fmt.Errorf("%s has not been forgotten: %w", c.Node, err)
		}
	}
}
