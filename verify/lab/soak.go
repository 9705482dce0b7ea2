package lab

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/campaign"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// A harvest keeps two renewals of each lease, so longer gaps make a smaller record. At Harrowgate's load, this one lets
// a gigabyte of journals gather.
const harvestEvery = 3 * time.Minute

type soakCommand struct {
	Seed  uint64        `default:"1" help:"Draws the timeline."`
	For   time.Duration `default:"2h" help:"How long the run is to last."`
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

// unthinned is for how long, at most, requests gather in the journals as they were written. Only `run` harvests them.
func (f *trialFlags) unthinned(w *workload.Workload, cfg fleet.Config) time.Duration {
	if f.Sample > 0 && cfg.OwnAddresses {
		return min(w.Duration, 2*harvestEvery)
	}
	return w.Duration
}

// accompany starts what goes on beside the timeline of a long run: the visitors, and the harvests of the journals.
func (t *trial) accompany(ctx context.Context, nodes *fleet.Fleet) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	if thin := t.thinning(); thin != nil {
		running.Go(func() { t.harvest(ctx, *thin, nodes) })
	}
	if t.Plan.VisitorsPerS > 0 {
		running.Go(func() { t.receiveVisitors(ctx) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (t *trial) harvest(ctx context.Context, thin history.Thinning, nodes *fleet.Fleet) {
	for number := 1; t.Sleep(ctx, t.Now()+harvestEvery); number++ {
		if err := history.Harvest(t.Journals, number, thin, nodes.Changes()); err != nil {
			t.Spoil("thin the journals: %v", err)
			return
		}
	}
}

func (t *trial) receiveVisitors(ctx context.Context) {
	visited, can := t.System.(system.Visited)
	if !can {
		t.Remark("This system has no visitors.")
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
