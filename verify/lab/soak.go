package lab

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tenure/verify/lab/campaign"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

type soakCommand struct {
	Seed  uint64        `default:"1" help:"Draws the timeline."`
	For   time.Duration `default:"1h" help:"How long the run is to last."`
	Round time.Duration `default:"5m" help:"How long each reshape has, with the faults that follow it."`
	Share float64       `default:"1" help:"How much of Harrowgate's fleet, state and load it has."`
}

func (c *soakCommand) Run() error {
	text := campaign.DrawSoak(c.Seed, c.For, c.Round, c.Share)
	if _, err := workload.Parse(text); err != nil {
		return err
	}
	_, err := os.Stdout.Write(text)
	return err
}

// receiveVisitors returns when the context has ended.
func (t *trial) receiveVisitors(ctx context.Context) {
	visited, can := t.System.(system.Visited)
	if !can {
		t.Spoil("the workload has visitors, and this system's driver has none")
		return
	}
	var visits sync.WaitGroup
	var came, went atomic.Int32
	var spoiled sync.Once
	clock.Every(ctx, time.Duration(float64(time.Second)/t.Plan.VisitorsPerS), func() bool {
		visits.Go(func() {
			number := came.Add(1)
			switch err := visited.Visit(ctx, number); {
			case err == nil:
				went.Add(1)
			case ctx.Err() == nil:
				spoiled.Do(func() { t.Spoil("visitor %d: %v", number, err) })
			}
		})
		return true
	})
	visits.Wait()
	t.Remark("%d visitors came. By the end %d had been forgotten, and their shards retired.", came.Load(), went.Load())
}
