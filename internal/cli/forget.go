package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
)

const (
	// A node that has just been stopped is given up after two heartbeats, which is a second as a rule.
	silenceNoticed = 3 * time.Second
	// Each try is an entry in the log, so they come less often than reads would.
	tryEvery = 250 * time.Millisecond
)

type nodeForget struct {
	Nodes  []string `arg:"" name:"node"`
	NoWait bool     `help:"Fail at once if a node still has leases, or has only just stopped."`
}

func (c *nodeForget) Run(ctx context.Context, p *program, o *operator.Operator) error {
	var lines []any
	for _, node := range c.Nodes {
		if err := c.forget(ctx, p, o, node); err != nil {
			return err
		}
		lines = append(lines, node+" is forgotten")
	}
	return p.print(&pb.ForgetResponse{}, lines...)
}

func (c *nodeForget) forget(ctx context.Context, p *program, o *operator.Operator, node string) error {
	progress := narrator{program: p}
	for began := time.Now(); ; {
		_, err := o.Nodes.Forget(ctx, &pb.ForgetRequest{Node: node})
		switch {
		case errors.Is(err, client.ErrNotFound) && errors.Is(err, client.ErrOutcomeUnknown): // An earlier copy has done it.
			return nil
		case errors.Is(err, client.ErrNotFound):
			return fmt.Errorf("%w; see `tenure node list`", err)
		case c.NoWait:
			return err
		case errors.Is(err, client.ErrHeld):
			progress.update("waiting for the leases of "+node+" to run out", "")
		case !errors.Is(err, client.ErrReserved), time.Since(began) > silenceNoticed:
			return err
		}
		if err := operator.Pause(ctx, tryEvery); err != nil {
			return fmt.Errorf("%s is not forgotten: %w", node, err)
		}
	}
}

type leaseRetire struct {
	Shards []string `arg:"" name:"shard"`
	Force  bool     `env:"TENURE_RETIRE_FORCE" help:"Even if nodes still stand for a shard or hold it. Its lease is revoked, and waited out."`
}

func (c *leaseRetire) Run(ctx context.Context, p *program, o *operator.Operator) error {
	shards, err := c.existing(ctx, p, o)
	if err != nil {
		return err
	}
	progress := narrator{program: p}
	for left := shards; len(left) > 0; {
		held, err := c.retire(ctx, o, left)
		if err != nil {
			return err
		}
		left = held
		if len(left) > 0 {
			progress.update("waiting for revoked leases to run out", ": "+count(len(left), "shard")+" left")
			if err := operator.Pause(ctx, tryEvery); err != nil {
				return fmt.Errorf("%s is not retired yet; run this again: %w", left[0], err)
			}
		}
	}
	return p.print(&pb.RetireResponse{}, "retired "+count(len(shards), "shard"))
}

// existing leaves out, with a warning, the shards of which the cluster has nothing. That is no error, so that the command can be run again.
func (c *leaseRetire) existing(ctx context.Context, p *program, o *operator.Operator) (shards []string, err error) {
	for _, shard := range c.Shards {
		switch found, err := shardExists(ctx, o, shard); {
		case err != nil:
			return nil, err
		case found:
			shards = append(shards, shard)
		default:
			p.say("warning: there is no shard %s; see `tenure lease list` and `tenure meta shards`", shard)
		}
	}
	return shards, nil
}

func shardExists(ctx context.Context, o *operator.Operator, shard string) (bool, error) {
	lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: shard, Explain: true})
	if err != nil {
		return false, err
	}
	if lease.Token != 0 || len(lease.Candidates) > 0 {
		return true, nil
	}
	return hasKeys(ctx, o, shard, "")
}

// retire returns the shards that have a lease, which it has revoked.
func (c *leaseRetire) retire(ctx context.Context, o *operator.Operator, shards []string) (held []string, err error) {
	for some := range slices.Chunk(shards, pb.MaxRetired) {
		left, err := o.Leases.Retire(ctx, &pb.RetireRequest{Shards: some, Force: c.Force})
		if errors.Is(err, client.ErrHeld) || errors.Is(err, client.ErrReserved) {
			return nil, fmt.Errorf("%w; have its nodes withdraw and release it, or give --force", err)
		} else if err != nil {
			return nil, err
		}
		for _, l := range left.Leases {
			held = append(held, l.Shard)
			if err := revokeUnlessDone(ctx, o, l); err != nil {
				return nil, err
			}
		}
	}
	return held, nil
}

func revokeUnlessDone(ctx context.Context, o *operator.Operator, l *pb.Lease) error {
	if l.Revoked {
		return nil
	}
	if _, err := o.Leases.Revoke(ctx, &pb.RevokeRequest{Shard: l.Shard, Token: l.Token}); !errors.Is(err, client.ErrStaleToken) {
		return err
	}
	return nil
}

type metaShards struct {
	prefixFlag
	Abandoned bool `help:"Only those that have no holder and no candidate."`
}

func (c *metaShards) Run(ctx context.Context, p *program, o *operator.Operator) error {
	shards, err := allPages((*pb.ListShardsResponse).GetShards, func(after string) (*pb.ListShardsResponse, error) {
		return o.Meta.Shards(ctx, &pb.ListShardsRequest{Prefix: c.Prefix, After: after})
	})
	if err != nil {
		return err
	}
	shards = slices.DeleteFunc(shards, func(s *pb.ListShardsResponse_Shard) bool { return c.Abandoned && !s.Abandoned })
	t := newTable("SHARD", "STATE")
	for _, s := range shards {
		if s.Abandoned {
			t.add(s.Name, "abandoned")
		} else {
			t.add(s.Name, "in use")
		}
	}
	return p.print(&pb.ListShardsResponse{Shards: shards}, t)
}
