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

// A dry run prints so many moves. With --json it has all that the answer names.
const movesShown = 20

type leaseRebalance struct {
	DryRun bool `xor:"mode" help:"Show how uneven the leases are, and what would move."`
	// Auto gains a fleet that evens itself out after every restart. It is off because each move is a failover of a database. Turn it on if
	// the databases and their clients bear those at any hour. See journal/leases/rebalancing.md.
	Auto       bool    `xor:"mode" help:"Have the cluster rebalance whenever it is needed, from now on."`
	Stop       bool    `xor:"mode" env:"TENURE_REBALANCE_STOP" help:"Stop rebalancing, and turn --auto off."`
	Rate       *uint32 `placeholder:"N" help:"The most shards to move in a second, up to 50000. The default is a sixtieth of the leases, and at least 100."`
	PreferZone string  `placeholder:"ZONE" help:"Among a shard's candidates of the highest priority, prefer those in this zone."`
}

func (c *leaseRebalance) Run(ctx context.Context, p *program, o *operator.Operator) error {
	request := &pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, PreferZone: c.PreferZone}
	if c.Rate != nil {
		if request.Rate = *c.Rate; request.Rate == 0 {
			return errors.New("--rate must be at least 1; to stop rebalancing, use --stop")
		}
	}
	switch {
	case c.DryRun:
		request.Mode = pb.RebalanceRequest_DRY_RUN
		return dryRun(ctx, p, o, request)
	case c.Auto:
		request.Mode = pb.RebalanceRequest_AUTOMATIC
	case c.Stop:
		request.Mode = pb.RebalanceRequest_STOP
	}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	request.IfNoneSince = &status.Revision
	if _, err := o.Leases.Rebalance(ctx, request); err != nil {
		return err
	}
	if request.Mode == pb.RebalanceRequest_ONCE {
		return c.await(ctx, p, o)
	}
	if status, err = o.Cluster.Status(ctx, &pb.StatusRequest{}); err != nil {
		return err
	}
	return p.print(status.Rebalancing, describeRebalancing(status.Rebalancing))
}

// await judges the outcome by a look of its own, since the run may have been stopped, or have ended under another leader.
func (c *leaseRebalance) await(ctx context.Context, p *program, o *operator.Operator) error {
	for progress := (narrator{program: p}); ; {
		status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
		if err == nil && status.Rebalancing.GetOnce() == nil {
			break
		}
		if err == nil {
			progress.update("rebalancing", describeProgress(status.Rebalancing))
			err = operator.Pause(ctx, operator.PollEvery)
		}
		if err != nil {
			return fmt.Errorf("rebalancing goes on without this command, until `tenure lease rebalance --stop`: %w", err)
		}
	}
	plan, err := freshPlan(ctx, p, o, "checking the result", &pb.RebalanceRequest{Mode: pb.RebalanceRequest_DRY_RUN, PreferZone: c.PreferZone})
	switch {
	case err != nil:
		return err
	case plan.Balance.Even():
		return p.print(plan.Balance, describeBalance(plan.Balance))
	case plan.Balance.Stuck > 0:
		return fmt.Errorf("%s\n%s\nRun this again once that is mended", describeBalance(plan.Balance), moveTable(plan.Moves))
	}
	return errors.New(describeBalance(plan.Balance) + "\nThe run was stopped, or the fleet has changed since it ended; run this again")
}

func dryRun(ctx context.Context, p *program, o *operator.Operator, request *pb.RebalanceRequest) error {
	plan, err := freshPlan(ctx, p, o, "waiting for a plan", request)
	switch {
	case err != nil:
		return err
	case len(plan.Moves) == 0:
		return p.print(plan, describeBalance(plan.Balance), "nothing would move")
	}
	nodes, moves := newTable("NODE", "LEASES", "SHARE"), moveTable(plan.Moves)
	for _, n := range plan.Nodes {
		nodes.add(n.Name, n.Leases, n.Share)
	}
	summary := count(plan.Balance.Moves, "shard") + " would move"
	if plan.Balance.Moves == 0 {
		summary = count(plan.Balance.Stuck, "shard") + " would be tried again"
	}
	return p.print(plan, describeBalance(plan.Balance), "", nodes, "", moves, "", summary)
}

// moveTable takes moves that are planned, or else those that are stuck.
func moveTable(moves []*pb.RebalanceResponse_Move) *table {
	t, stuck := newTable("SHARD", "FROM", "TO"), len(moves) > 0 && moves[0].Why != ""
	if stuck {
		t = newTable("SHARD", "FROM", "TO", "WHY ITS LAST MOVE FAILED")
	}
	for _, m := range moves[:min(len(moves), movesShown)] {
		if stuck {
			t.add(m.Shard, m.From, m.To, m.Why)
		} else {
			t.add(m.Shard, m.From, m.To)
		}
	}
	return t
}

// freshPlan returns a plan that the leader began after this was called.
func freshPlan(ctx context.Context, p *program, o *operator.Operator, stage string, request *pb.RebalanceRequest) (*pb.RebalanceResponse, error) {
	progress := narrator{program: p}
	for began := time.Now(); ; {
		request.MaxAge = durationpb.New(time.Since(began))
		plan, err := o.Leases.Rebalance(ctx, request)
		if err != nil || plan.Balance != nil {
			return plan, err
		}
		if time.Since(began) > time.Second/2 {
			progress.update(stage, ": "+plan.Progress)
		}
		if err := operator.Pause(ctx, operator.PollEvery); err != nil {
			return nil, err
		}
	}
}

func describeBalance(b *pb.Balance) string {
	text := fmt.Sprintf("%s on %s. A node holds from %d to %d, and its share is from %d to %d",
		count(b.Leases, "lease"), count(b.Nodes, "node"), b.Least, b.Most, b.LeastShare, b.MostShare)
	if b.Even() {
		text += "\nevery node is within a tenth of its share, and no holder is outranked"
	}
	if b.Uneven > 0 {
		text += "\na tenth or more from the share: " + count(b.Uneven, "node")
	}
	if b.Outranked > 0 {
		text += "\nheld below the highest priority, or outside the preferred zone: " + count(b.Outranked, "shard")
	}
	if b.Paused > 0 {
		text += "\nleft alone because of a pause: " + count(b.Paused, "shard")
	}
	if b.Stuck > 0 {
		text += "\n" + count(b.Stuck, "shard") + " could not be moved"
	}
	return text
}

func describeRebalancing(r *pb.Rebalancing) string {
	text, policy := "rebalancing once", r.GetOnce()
	if policy == nil {
		text, policy = "rebalancing automatically", r.GetAutomatic()
	}
	if policy == nil {
		return "rebalancing is off"
	}
	if policy.Rate > 0 {
		text += ", at up to " + count(policy.Rate, "move") + " a second"
	}
	if policy.PreferZone != "" {
		text += ", preferring zone " + policy.PreferZone
	}
	return text + describeProgress(r)
}

func describeProgress(r *pb.Rebalancing) string {
	switch {
	case r.Remaining > 0 && r.Progress != "":
		return ": " + count(r.Remaining, "shard") + " to move; " + r.Progress
	case r.Remaining > 0:
		return ": " + count(r.Remaining, "shard") + " to move"
	case r.Progress != "":
		return ": " + r.Progress
	}
	return ""
}
