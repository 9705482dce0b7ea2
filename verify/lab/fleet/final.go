package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
)

const (
	// The final reads go over a few connections with many open on each, so that they share messages.
	// A small fleet has one open for each node, since its cluster may be too small to bear more.
	finalReaders, maxFinalReadsOpen = 8, 2048
	// A final read that is given up is tried again. After this many for each that is open, the cluster is gone.
	finalTries = 3
)

// Finish follows the timed period. It lets open requests end, reads every key that this machine's
// nodes wrote and its share of the leases, and counts what was skipped. The nodes go on renewing.
func (f *Fleet) Finish(ctx context.Context) error {
	// A renewal that is still open after this long has broken the limit anyway.
	f.rig.Sleep(ctx, f.orders.End+min(f.rig.Plan.Pass.WaitMax, f.rig.Plan.LeaseTTL)+2*pollEvery)
	settling, cancel := context.WithTimeout(ctx, f.rig.Plan.LeaseTTL+time.Second)
	defer cancel()
	clock.Every(settling, pollEvery, func() bool { p, _ := f.progress(); return p.Open > 0 })

	written := make([]bool, f.rig.Plan.Shards*f.rig.Plan.Keys)
	var sent []history.Time // A request is known by the nanosecond in which it was due.
	err := history.Scan(f.cfg.Journals, func(op history.Op) {
		if op.Kind == history.Write {
			written[int(op.Shard)*f.rig.Plan.Keys+int(op.Key)] = true
		}
		if op.Kind > history.Acquire && op.Kind < history.Probe {
			sent = append(sent, op.Due)
		}
	})
	if err != nil {
		return err
	}
	f.countSkips(sent)
	reads := f.finalReads(written)
	began := time.Now()
	if err := f.read(ctx, reads); err != nil {
		return err
	}
	f.rig.Say("%d final reads in %.1f s", len(reads), time.Since(began).Seconds())
	return nil
}

type place struct{ shard, key int32 }

// lease stands for a shard's lease where a key is expected.
const lease = -1

func (f *Fleet) finalReads(written []bool) (reads []place) {
	for shard := f.cfg.Part; shard < f.rig.Plan.Shards; shard += f.cfg.Parts {
		reads = append(reads, place{int32(shard), lease})
	}
	for i, was := range written {
		if was {
			reads = append(reads, place{int32(i / f.rig.Plan.Keys), int32(i % f.rig.Plan.Keys)})
		}
	}
	return reads
}

func (f *Fleet) read(ctx context.Context, reads []place) error {
	c := &crew{Rig: f.rig, assignment: assignment{Config: f.cfg}}
	readers := max(1, finalReaders/f.cfg.Parts)
	open := max(1, min(maxFinalReadsOpen, f.rig.Plan.Nodes*density(f.rig.Plan))/f.cfg.Parts/readers) // The same in all, however many machines ask.
	maxFailures := int64(finalTries * readers * open)
	dropped, drop := context.WithCancel(ctx)
	drop()
	var next, failures atomic.Int64
	var reading sync.WaitGroup
	for range readers {
		n, err := c.connect(system.Reader, nil)
		if err != nil {
			return err
		}
		defer n.driver.Close(dropped)
		for range open {
			reading.Go(func() {
				going := func() bool { return ctx.Err() == nil && failures.Load() < maxFailures }
				for i := next.Add(1) - 1; i < int64(len(reads)) && going(); i = next.Add(1) - 1 {
					for !n.readFinal(reads[i]) && going() {
						failures.Add(1)
					}
				}
			})
		}
	}
	reading.Wait()
	if failures.Load() >= maxFailures {
		return errors.Join(fmt.Errorf("%d final reads got no answer", failures.Load()), ctx.Err())
	}
	return ctx.Err()
}

func (n *node) readFinal(p place) bool {
	op := history.Op{Kind: history.Read, Flags: history.Final, Shard: p.shard, Key: p.key, Due: n.Now()}
	if p.key == lease {
		op.Kind, op.Key = history.Lookup, 0
	}
	outcome := make(chan history.Outcome, 1)
	n.sendThen(func(o history.Outcome) { outcome <- o }, op)
	return <-outcome == history.OK
}

// countSkips holds the plan against the record. No worker can tell that a request was skipped, only
// that it was not its own to send. Each machine answers for an even share of what fell due and takes
// off what it sent, so one machine's count may be negative, but their sum is exact.
func (f *Fleet) countSkips(sent []history.Time) {
	slices.Sort(sent)
	kinds := []history.Kind{plan.Write: history.Write, plan.Read: history.Read, plan.Lookup: history.Lookup, plan.Handover: history.Release, plan.Stale: history.Write}
	skips, due := map[history.Skip]int{}, 0
	for i, load := range f.loads {
		end := f.orders.End
		if i+1 < len(f.loads) {
			end = min(end, f.loads[i+1].From)
		}
		for a := f.rig.Plan.Arrivals(load); a.Next.Due < end; due++ {
			r := a.Take()
			for len(sent) > 0 && sent[0] < r.Due {
				sent = sent[1:]
			}
			skip := history.Skip{At: f.orders.End, Kind: kinds[r.Kind], Stale: r.Kind == plan.Stale}
			if due%f.cfg.Parts == f.cfg.Part {
				skips[skip]++
			}
			if len(sent) > 0 && sent[0] == r.Due {
				skips[skip]--
			}
		}
	}
	for skip, count := range skips {
		if skip.Count = count; count != 0 {
			f.rig.Note(skip)
		}
	}
}
