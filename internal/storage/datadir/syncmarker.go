package datadir

import (
	"math/rand/v2"
	"sync"

	"tenure/internal/core/hosting"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// A SyncMarker keeps testimonies where a rollback of the volume does not reach. This file keeps the rules of package hosting for it.
type SyncMarker interface {
	// Recall returns the zero Testimony if it has none for an id.
	Recall(id uint64) hosting.Testimony
	// Record replaces the testimony, or erases it if given the zero one. Unless it fails, no earlier one will be recalled.
	Record(id uint64, t hosting.Testimony) error
}

// ownMemory stands in for a sync marker, for as long as the process runs.
type ownMemory map[uint64]hosting.Testimony

func (m ownMemory) Recall(id uint64) hosting.Testimony { return m[id] }

func (m ownMemory) Record(id uint64, t hosting.Testimony) error {
	m[id] = t
	return nil
}

// A watch is a sync marker's view of the data under its present id.
type watch struct {
	syncMarker SyncMarker

	mu        sync.Mutex // Never held while the disk works.
	id        uint64     // Zero once the data has been given up.
	testimony hosting.Testimony
	vouched   bool
}

// begin is for data that is being opened. The number of this start must be saved with it before Testify.
func (w *watch) begin(file *wire.IdentityFile, writes uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.id = file.Identity.Id
	w.testimony, w.vouched = w.syncMarker.Recall(w.id).Begin(file.Start, writes, rand.Uint64)
	return w.syncMarker.Record(w.id, w.testimony)
}

// end is for data that is being given up.
func (w *watch) end(id uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.id = 0
	return w.syncMarker.Record(id, hosting.Testimony{})
}

func (w *watch) start() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.testimony.NextStart
}

func (w *watch) amend(change func(*hosting.Testimony)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.id == 0 {
		return nil
	}
	change(&w.testimony)
	return w.syncMarker.Record(w.id, w.testimony)
}

// Run returns the server's run, and whether a sync marker vouched for that when the data was opened.
func (d *Dir) Run() (run uint64, markerVouches bool) {
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	return d.watch.testimony.Run, d.watch.vouched
}

// BeginRun tells the sync marker that the run has ended, and of the next. It waits for no disk.
func (d *Dir) BeginRun(run uint64) error {
	return d.watch.amend(func(t *hosting.Testimony) { t.Run = run })
}

// beginFirstRun is for an id that this process has drawn, and that has therefore promised nothing.
func (d *Dir) beginFirstRun() error { return d.BeginRun(membership.FirstRun) }

// Testify tells the sync marker of all that the log has synced. Nothing may be said of a sync until it has returned.
func (d *Dir) Testify() error {
	return d.watch.amend(func(t *hosting.Testimony) { t.Synced(d.Log().SyncedWrites()) })
}
