package datadir

import (
	"math/rand/v2"
	"sync"

	"tenure/internal/core/hosting"
	"tenure/internal/core/wire"
)

// A Witness keeps testimonies where a rollback of the volume does not reach. This file keeps the rules of package hosting for it.
type Witness interface {
	// Recall returns the zero Testimony if it has none for an id.
	Recall(id uint64) hosting.Testimony
	// Record replaces the testimony, or erases it if given the zero one. Unless it fails, no earlier one will be recalled.
	Record(id uint64, t hosting.Testimony) error
}

type noWitness struct{}

func (noWitness) Recall(uint64) hosting.Testimony        { return hosting.Testimony{} }
func (noWitness) Record(uint64, hosting.Testimony) error { return nil }

// A watch is a witness's view of the data under its present id.
type watch struct {
	witness Witness

	mu      sync.Mutex // Never held while the disk works.
	id, run uint64
	sure    bool
}

// begin draws the run for data that is being opened. It must be saved before Testify.
func (w *watch) begin(file *wire.IdentityFile, writes uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.id = file.Identity.Id
	w.run = rand.Uint64() | 1
	w.sure = w.witness.Recall(w.id).Vouches(file.Run, writes)
	if !w.sure {
		return w.witness.Record(w.id, hosting.Testimony{})
	}
	return w.witness.Record(w.id, hosting.Testimony{Run: file.Run, NextRun: w.run, Writes: writes})
}

// end is for data that is being given up.
func (w *watch) end(id uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sure = false
	return w.witness.Record(id, hosting.Testimony{})
}

// Sure reports whether the data is known to hold all that has been promised under its id: because this process drew the id,
// because a witness vouched for it, or since CaughtUp.
func (d *Dir) Sure() bool {
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	return d.watch.sure
}

// CaughtUp takes word that the data is sure, and begins a testimony.
func (d *Dir) CaughtUp() error {
	d.watch.mu.Lock()
	d.watch.sure = true
	d.watch.mu.Unlock()
	return d.Testify()
}

// Testify tells the witness of all that the log has synced. Nothing may be said of a sync until it has returned.
func (d *Dir) Testify() error {
	w := &d.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.sure {
		return nil
	}
	return w.witness.Record(w.id, hosting.Testimony{Run: w.run, NextRun: w.run, Writes: d.Log().SyncedWrites()})
}
