package server

import (
	"cmp"
	"time"

	"github.com/dustin/go-humanize"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/storage/disk"
)

const (
	tidyEvery    = time.Second
	reclaimEvery = 500 * time.Millisecond
)

// planSpace shares out the disk, before anything on it is opened.
func (s *server) planSpace() {
	size, _ := s.disk.Space(s.DataDir)
	s.budget = disk.BudgetFor(size, s.Quota)
	s.disk.Budget = s.budget
	if fits := disk.BudgetFor(size, 0).Quota; s.Quota > fits {
		s.Log.Warn("the quota is more than fits this disk, which may be left with no room for a snapshot", "quota", bytesOf(s.Quota), "fits", bytesOf(fits))
	}
}

func bytesOf(n int64) string { return humanize.IBytes(uint64(n)) }

// every calls f until the replica ends or f fails, with a rest before each call.
func (h *host) every(rest time.Duration, doing string, f func() error) {
	for {
		select {
		case <-time.After(rest):
		case <-h.ctx.Done():
			return
		}
		if err := f(); err != nil && h.ctx.Err() == nil {
			h.fail(doing, err)
			return
		}
	}
}

// measure looks at the disk. Only one goroutine calls it at a time.
func (s *server) measure() error {
	size, free := s.disk.Space(s.DataDir)
	now := &pb.Space{Quota: s.budget.Quota, DiskBytes: size, FreeBytes: free, ReserveBytes: s.budget.Reserve}
	if was := s.space.Swap(now); now.Short() && !was.Short() {
		s.Log.Warn("the disk is down to its reserve; make room on it, or this server will stop when it is full",
			"directory", s.DataDir, "free", bytesOf(free), "reserve", bytesOf(now.ReserveBytes))
	}
	if !s.ballasted && free > now.ReserveBytes+2*s.budget.Ballast {
		s.ballasted = true
		if err := s.dir.HoldBallast(s.budget.Ballast); err != nil {
			s.Log.Warn("no room is held back for starting on a full disk", "error", err)
		}
	}
	return nil
}

func (h *host) count() {
	usage, err := state.Count(func(visit func([]byte, int)) error { return h.store.Sizes(h.ctx, visit) })
	if err != nil {
		h.fail("count the state", err)
		return
	}
	h.post(func(r *replica.Replica, now mono.Instant) { r.Counted(now, usage) })
}

// tidy trims the log, and deletes data that was set aside once this server votes in a cluster that holds it. It does so
// sooner if the log is growing fast: a second of large values would fill a small disk.
func (h *host) tidy() {
	tidiedAt, left := time.Now(), h.log.Size()
	h.every(timing.Gossip, "tidy the directory", func() error {
		if time.Since(tidiedAt) < tidyEvery && h.log.Size()-left < h.budget.KeptLog/4 {
			return nil
		}
		err := h.trim()
		if d := h.status.Load().Description; err == nil && d.Server.Role == pb.Voter && !d.Configuration.Joint {
			err = h.dir.DropAsides()
		}
		tidiedAt, left = time.Now(), h.log.Size()
		return err
	})
}

func (h *host) trim() error {
	limit, most := cmp.Or(h.LogLimit, h.budget.LogLimit), max(h.LogLimit, h.budget.LogLimit)
	if h.space.Load().Short() {
		limit = min(limit, h.budget.MemTable)
		most = limit
	}
	// The log is kept until the state is flushed, and overwrites of a few keys never fill a memory table.
	if h.log.Size() > most {
		if err := h.store.Flush(); err != nil {
			return err
		}
	}
	base, err := h.log.Trim(hosting.Retention{Flushed: h.store.Synced(), Needed: h.status.Load().Needed, Keep: min(h.budget.KeptLog, limit), Limit: limit})
	if err == nil {
		h.post(func(r *replica.Replica, _ mono.Instant) { r.Trimmed(base) })
	}
	return err
}

// reclaim compacts the state of a server whose disk is short, if that would give much back and there is room to do it in.
// Puts may have been stopped by then, and with them Pebble's own reasons to compact.
func (h *host) reclaim() {
	var futile int64 // The last compaction left this much that should not be there.
	h.every(reclaimEvery, "compact the state", func() error {
		space := h.space.Load()
		if !space.Short() {
			futile = 0
			return nil
		}
		waste, needs := h.waste()
		if waste < futile+h.budget.MemTable || space.FreeBytes < needs+h.budget.MemTable {
			return nil
		}
		err := h.store.Compact(h.ctx)
		futile, _ = h.waste()
		return err
	})
}

// waste returns how much more of the disk the state takes than was last counted in it, and the room needed to compact it.
func (h *host) waste() (bytes, toCompact int64) {
	footprint, toCompact := h.store.Footprint()
	return footprint - h.status.Load().Usage.GetBytes(), toCompact
}
