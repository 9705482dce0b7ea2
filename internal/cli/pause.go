package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/timing"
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
	// NoWait gains a failover up to a minute sooner. It is off because that would undo a restart which is still under way. Turn it on if the holder
	// will not come back. See journal/bugs/resume-as-typed-fails-over.md.
	NoWait bool `env:"-" help:"End the pause at once, even if holders are about to take their shards back."`
}

func (c *leaseResume) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if !c.NoWait {
		if err := c.awaitHolders(ctx, p, o); err != nil {
			return fmt.Errorf("the pause has not been ended: %w", err)
		}
	}
	response, err := o.Leases.Resume(ctx, &pb.ResumeRequest{Prefix: c.Prefix})
	if err != nil {
		return err
	}
	return p.print(response, "ended the pause of "+shardsWith(c.Prefix))
}

// awaitHolders gives holders that are restarting their time. A restart returns when the process has started, which is before it has its shards back.
func (c *leaseResume) awaitHolders(ctx context.Context, p *program, o *operator.Operator) error {
	progress := narrator{program: p}
	for began := time.Now(); time.Since(began) < timing.HolderWait; {
		unled, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Prefix: c.Prefix, Unled: true})
		unled = slices.DeleteFunc(unled, func(l *pb.Lease) bool { return !l.HolderExpected })
		if err != nil || len(unled) == 0 {
			return err
		}
		progress.update("waiting for holders to take back", " "+count(len(unled), "shard")+"; --no-wait fails over now")
		if err := operator.Pause(ctx, zonePoll); err != nil {
			return err
		}
	}
	return nil
}
