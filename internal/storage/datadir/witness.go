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
	earlier []uint64 // The runs before this one.
	sure    bool
	heard   hosting.Heard
}

// begin draws the run for data that is being opened, and brings the file up to date. That must be saved before Testify.
func (w *watch) begin(file *wire.IdentityFile, writes uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.id = file.Identity.Id
	w.run = rand.Uint64() | 1
	w.earlier = hosting.WithRun(file.EarlierRuns, file.Run)
	recalled := w.witness.Recall(w.id)
	w.sure = recalled.Vouches(file.Run, writes)
	if !w.sure {
		w.heard = hosting.HeardIn(file.Identity)
		return w.witness.Record(w.id, hosting.Testimony{})
	}
	w.heard = recalled.Heard
	file.Identity = w.heard.Restore(file.Identity)
	return w.witness.Record(w.id, hosting.Testimony{Run: file.Run, NextRun: w.run, Writes: writes, Heard: w.heard})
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

// Runs returns the last runs that the data has had, which end with this one.
func (d *Dir) Runs() []uint64 {
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	return hosting.WithRun(d.watch.earlier, d.watch.run)
}

// CaughtUp takes word that the data is sure, and begins a testimony.
func (d *Dir) CaughtUp() error {
	d.watch.mu.Lock()
	d.watch.sure = true
	d.watch.mu.Unlock()
	return d.Testify()
}

// Hear tells the witness of the runs in an identity that has yet to be saved. It waits for no disk.
func (d *Dir) Hear(identity *wire.Identity) error {
	heard := hosting.HeardIn(identity)
	d.watch.mu.Lock()
	news := heard != d.watch.heard
	d.watch.heard = heard
	d.watch.mu.Unlock()
	if !news {
		return nil
	}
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
	return w.witness.Record(w.id, hosting.Testimony{Run: w.run, NextRun: w.run, Writes: d.Log().SyncedWrites(), Heard: w.heard})
}
