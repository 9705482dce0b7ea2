package datadir

import (
	"math/rand/v2"
	"sync"

	"tenure/internal/core/hosting"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// A SyncMarker remembers how far a server's log had been synced, in a place that a rollback of the data's volume does not reach. What it remembers is
// a hosting.Testimony. Package hosting has the rules for comparing that with the disk, and this file applies them.
type SyncMarker interface {
	// Recall returns the zero Testimony if it has none for an id.
	Recall(id uint64) hosting.Testimony
	// Record replaces the testimony, or erases it if given the zero one. Unless it fails, no earlier one will be recalled.
	Record(id uint64, t hosting.Testimony) error
}

// ownMemory is the sync marker of a server that has been given none. It remembers only while the process runs.
type ownMemory map[uint64]hosting.Testimony

func (m ownMemory) Recall(id uint64) hosting.Testimony { return m[id] }

func (m ownMemory) Record(id uint64, t hosting.Testimony) error {
	m[id] = t
	return nil
}

// A watch keeps the sync marker up to date for the data's present id.
type watch struct {
	syncMarker SyncMarker

	mu        sync.Mutex // Never held while the disk works.
	id        uint64     // Zero once the data has been given up.
	testimony hosting.Testimony
	vouched   bool
}

// begin compares data that is being opened with what the sync marker remembers. The number of this start must be saved with the data before Testify is
// called.
func (w *watch) begin(file *wire.IdentityFile, writes uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.id = file.Identity.Id
	w.testimony, w.vouched = w.syncMarker.Recall(w.id).Begin(file.Start, writes, rand.Uint64)
	return w.syncMarker.Record(w.id, w.testimony)
}

// end erases what the sync marker remembers of data that is being given up.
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

// Run returns the number of the server's run, and whether the sync marker vouched for the disk when the data was opened.
func (d *Dir) Run() (run uint64, markerVouches bool) {
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	return d.watch.testimony.Run, d.watch.vouched
}

// BeginRun tells the sync marker that the last run has ended, and the number of the next. It waits for no disk.
func (d *Dir) BeginRun(run uint64) error {
	return d.watch.amend(func(t *hosting.Testimony) { t.Run = run })
}

// beginFirstRun is for an id that this process has drawn, and that has therefore promised nothing.
func (d *Dir) beginFirstRun() error { return d.BeginRun(membership.FirstRun) }

// Testify tells the sync marker how many writes the log has synced. The replica must not hear of a sync until Testify has returned.
func (d *Dir) Testify() error {
	return d.watch.amend(func(t *hosting.Testimony) { t.Synced(d.Log().SyncedWrites()) })
}
