package host

import (
	"cmp"
	"math"
	"time"

	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
)

// This file keeps the disk from filling. The leader paces puts by the room that servers report (leader/room.go), and a
// server that has none left gives back what it can.

const (
	reclaimEvery = 500 * time.Millisecond
	// After a compaction the store rests for this many times as long.
	reclaimRest = 4
)

// every calls f until the replica ends or f fails, with a rest before each call.
func (h *host) every(rest time.Duration, doing string, f func() error) {
	h.while(func() bool { return delay.Sleep(h.ctx, rest) }, doing, f)
}

func (h *host) while(due func() bool, doing string, f func() error) {
	for due() {
		if err := f(); err != nil && h.ctx.Err() == nil {
			h.fail(doing, err)
			return
		}
	}
}

// await reports false if the replica has ended.
func (h *host) await(bell mailbox.Bell) bool {
	select {
	case <-bell:
		return true
	case <-h.ctx.Done():
		return false
	}
}

// room is how much more may be written to the disk, or nil if the disk does not report its size. Besides the reserve, it leaves free as much as the
// state takes, because a server that has been away must fetch a whole snapshot before it can delete its own state.
func (h *host) room() *int64 {
	size, free := h.disk.Space(h.DataDir)
	if size == 0 || h.store == nil {
		return nil
	}
	reserve, state := h.disk.Shares().Reserve, h.store.Footprint().Bytes
	room := free - reserve - state
	was := h.short.Load()
	if was && room < reserve/8 { // Without this margin, puts would be accepted and refused by turns as files come and go.
		room = min(room, 0)
	}
	h.short.Store(room <= 0)
	h.lastRoom.Store(&room)
	if room <= 0 && !was {
		h.Log.Warn("the disk is down to its reserve; delete metadata or enlarge it", "directory", h.DataDir, "free", free, "reserve", reserve, "state", state)
	}
	return &room
}

func (h *host) watchRoom() {
	for h.await(h.roomDue) {
		if room := h.room(); room != nil {
			h.report(true, func(r *replica.Replica, _ mono.Instant) { r.Measured(room) })
		}
	}
}

// trim cuts the start of the log. It never cuts beyond what the store has flushed, since a power cut takes the state back to there.
func (h *host) trim() error {
	budget := h.disk.Shares()
	limit := h.patience.Limit(hosting.Backlog{
		Downloading: h.Status.Load().Downloading || h.refetchFrom.Load() != 0,
		Size:        h.log.Size(), Keep: budget.KeptLog, Slack: cmp.Or(h.LogLimit, budget.LogSlack),
		Room: *cmp.Or(h.lastRoom.Load(), new(int64(math.MaxInt64))),
	})
	// The log is kept until the state is flushed, and overwrites of a few keys never fill a memory table.
	if h.log.Size() > max(limit, budget.KeptLog)+budget.KeptLog/2 {
		if err := h.store.Flush(); err != nil {
			return err
		}
	}
	most := cmp.Or(h.LogLimit, math.MaxInt64)
	base, err := h.log.Trim(hosting.Retention{Flushed: h.store.Synced(), Needed: h.needed(), Keep: min(budget.KeptLog, most), Limit: min(limit, most)})
	if err == nil {
		h.post(func(r *replica.Replica, _ mono.Instant) { r.Trimmed(base) })
	}
	return err
}

// reclaim compacts the state of a server that is short of room, so that deleting keys frees space. Puts are being refused by then, and without them
// Pebble has no reason of its own to compact.
func (h *host) reclaim() {
	h.littered.Store(true) // Keys may have been deleted before this replica started.
	h.every(reclaimEvery, "compact the state", func() error {
		if !h.short.Load() {
			return nil
		}
		state := h.store.Footprint()
		_, free := h.disk.Space(h.DataDir)
		if free < state.Tables+h.disk.Shares().Reserve/2 { // Something else is filling the disk, and a compaction would use up the rest.
			return nil
		}
		littered := h.littered.Swap(false)
		if !littered && state.Garbage <= state.Bytes/4 {
			return nil
		}
		began := time.Now()
		err := h.store.Compact(h.ctx)
		delay.Sleep(h.ctx, reclaimRest*time.Since(began))
		return err
	})
}
