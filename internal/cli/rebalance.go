package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

const (
	// The leader may need a second or two to look at a large fleet, so there is no point in asking more often.
	rebalancePoll = 200 * time.Millisecond
	// A dry run prints so many moves. With --json it has all that the answer names.
	movesShown = 20
)

type leaseRebalance struct {
	DryRun bool   `xor:"mode" help:"Show how uneven the leases are, and what would move."`
	Auto   bool   `xor:"mode" help:"Have the cluster rebalance whenever it is needed, from now on."`
	Stop   bool   `xor:"mode" env:"TENURE_REBALANCE_STOP" help:"Stop rebalancing, and turn --auto off."`
	Rate   uint32 `placeholder:"MOVES" help:"The most shards to move in a second. The default is 100, and the limit 2000."`
	NoWait bool   `help:"Return once the request is logged."`
}

func (c *leaseRebalance) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if c.DryRun {
		return c.dryRun(ctx, p, o)
	}
	request := &pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, Rate: c.Rate}
	if c.Auto {
		request.Mode = pb.RebalanceRequest_AUTOMATIC
	} else if c.Stop {
		request.Mode = pb.RebalanceRequest_OFF
	}
	if _, err := o.Leases.Rebalance(ctx, request); err != nil {
		return err
	}
	if request.Mode == pb.RebalanceRequest_ONCE && !c.NoWait {
		return c.await(ctx, p, o)
	}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	return p.print(status.Rebalancing, describeRebalancing(status.Rebalancing))
}

// await judges the outcome by a look of its own, since the run may have been stopped, or have ended under another leader.
func (c *leaseRebalance) await(ctx context.Context, p *program, o *operator.Operator) error {
	progress := narrator{program: p}
	for {
		status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
		r := status.GetRebalancing()
		if err == nil && r.GetOnceRate() == 0 {
			break
		}
		if err == nil {
			progress.update("rebalancing", describeProgress(r))
			err = operator.Pause(ctx, rebalancePoll)
		}
		if err != nil {
			return fmt.Errorf("rebalancing goes on without this command, until `tenure lease rebalance --stop`: %w", err)
		}
	}
	plan, err := freshPlan(ctx, p, o)
	switch {
	case err != nil:
		return err
	case plan.Balance.Even():
		return p.print(plan.Balance, describeBalance(plan.Balance))
	case plan.Balance.Resting > 0:
		return fmt.Errorf("%s\n%s could not be moved: the target is behind or declines, or the holder does not yield. `tenure lease rebalance --dry-run` names the nodes",
			describeBalance(plan.Balance), count(plan.Balance.Resting, "shard"))
	}
	return errors.New(describeBalance(plan.Balance) + "\nThe run was stopped, or the fleet has changed since it ended; run this again")
}

func (c *leaseRebalance) dryRun(ctx context.Context, p *program, o *operator.Operator) error {
	plan, err := freshPlan(ctx, p, o)
	switch {
	case err != nil:
		return err
	case plan.Balance.Even():
		return p.print(plan, describeBalance(plan.Balance), "nothing would move")
	}
	nodes, moves := newTable("NODE", "LEASES", "FAIR SHARE"), newTable("SHARD", "FROM", "TO")
	for _, n := range plan.Nodes {
		nodes.add(n.Name, n.Leases, n.Share)
	}
	for _, m := range plan.Moves[:min(len(plan.Moves), movesShown)] {
		moves.add(m.Shard, m.From, m.To)
	}
	summary := count(plan.Balance.Moves, "shard") + " would move"
	if plan.Balance.Resting > 0 {
		summary += fmt.Sprintf(", and %d that could not be moved before would be tried again", plan.Balance.Resting)
	}
	return p.print(plan, describeBalance(plan.Balance), "", nodes, "", moves, "", summary)
}

// freshPlan returns a plan that the leader began after this was called.
func freshPlan(ctx context.Context, p *program, o *operator.Operator) (*pb.PlanRebalanceResponse, error) {
	progress := narrator{program: p}
	for began := time.Now(); ; {
		plan, err := o.Leases.PlanRebalance(ctx, &pb.PlanRebalanceRequest{MaxAge: durationpb.New(time.Since(began))})
		if err != nil || plan.Balance != nil {
			return plan, err
		}
		if time.Since(began) > p.Timeout/2 {
			progress.update("the leader is still planning; it does not while many shards are changing hands, or it is busy", "")
		}
		if err := operator.Pause(ctx, rebalancePoll); err != nil {
			return nil, err
		}
	}
}

func describeBalance(b *pb.Balance) string {
	text := fmt.Sprintf("%s on %s, %.1f on average. A node holds from %d to %d, and a fair share is from %d to %d\n",
		count(b.Leases, "lease"), count(b.Nodes, "node"), float64(b.Leases)/float64(max(b.Nodes, 1)), b.Least, b.Most, b.LeastShare, b.MostShare)
	if b.Even() {
		return text + "every node is within a tenth of its fair share, and priorities are honoured"
	}
	return text + fmt.Sprintf("a tenth or more from the fair share: %s; held below the highest priority: %s", count(b.Uneven, "node"), count(b.Outranked, "shard"))
}

func describeRebalancing(r *pb.Rebalancing) string {
	switch {
	case r.GetOnceRate() > 0:
		return fmt.Sprintf("rebalancing once, at up to %s a second%s", count(r.OnceRate, "move"), describeProgress(r))
	case r.GetAutomaticRate() > 0:
		return fmt.Sprintf("rebalancing automatically, at up to %s a second%s", count(r.AutomaticRate, "move"), describeProgress(r))
	}
	return "rebalancing is off"
}

func describeProgress(r *pb.Rebalancing) string {
	switch {
	case r.Paused:
		return ": standing still, while many shards change hands or the leader is busy"
	case r.Remaining > 0:
		return ": " + count(r.Remaining, "shard") + " to move"
	}
	return ""
}
