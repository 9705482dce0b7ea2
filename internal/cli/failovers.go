package cli

import (
	"context"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type leaseFailovers struct{}

func (leaseFailovers) Run(ctx context.Context, p *program, o *operator.Operator) error {
	view, err := o.Cluster.Overview(ctx, &pb.OverviewRequest{})
	if err != nil {
		return err
	}
	t := newTable("AT", "CAUSE", "FIRST NODE", "NODES", "SHARDS", "LED AGAIN", "VACANT AFTER", "TOOK")
	for _, f := range view.Failovers {
		took := ""
		if f.LedAgain > 0 {
			took = brief(f.Took.AsDuration())
		}
		t.add(clockTime(f.Time), words(f.Cause), f.Node, f.Nodes, f.Shards, f.LedAgain, brief(f.VacantAfter.AsDuration()), took)
	}
	return p.print(&pb.Overview{Failovers: view.Failovers, InOfficeSince: view.InOfficeSince},
		fmt.Sprintf("since the leader took office, at %s; each is timed from the last renewal\n", clockTime(view.InOfficeSince)), t)
}
