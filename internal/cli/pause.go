package cli

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type leasePause struct {
	Prefix string        `arg:"" help:"How the shards' names begin. An empty one is for all shards."`
	For    time.Duration `required:"" placeholder:"DURATION" help:"When the pause ends by itself, such as 90s or 10m. It replaces the time of an earlier pause of the prefix."`
}

func (c *leasePause) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if _, err := o.Leases.Pause(ctx, &pb.PauseRequest{Prefix: c.Prefix, Duration: durationpb.New(c.For)}); err != nil {
		return err
	}
	pause := &pb.Pause{Prefix: c.Prefix, Left: durationpb.New(c.For)}
	return p.print(pause, describePause(pause), fmt.Sprintf("`tenure lease resume %q` ends that sooner", c.Prefix))
}

func describePause(p *pb.Pause) string {
	return fmt.Sprintf("paused for %v: %s go to no node but their last holders", p.Left.AsDuration().Round(time.Second), shardsWith(p.Prefix))
}

func shardsWith(prefix string) string {
	if prefix == "" {
		return "all shards"
	}
	return "shards that start with " + prefix
}

type leaseResume struct {
	Prefix string `arg:"" help:"Exactly as it was paused."`
}

func (c *leaseResume) Run(ctx context.Context, p *program, o *operator.Operator) error {
	response, err := o.Leases.Resume(ctx, &pb.ResumeRequest{Prefix: c.Prefix})
	if err != nil {
		return err
	}
	return p.print(response, "ended the pause of "+shardsWith(c.Prefix))
}
