package datadir

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

// Quarantined says why the data must not be used under its id again, or is empty. The server must then call SetAside, or Mend if OnlyStateDamaged.
func (d *Dir) Quarantined() string {
	if reason := d.verdict.Load(); reason != nil {
		return *reason
	}
	return ""
}

// Damaged signals when Quarantined stops being empty in a directory that is open, as when Pebble meets
// a bad block in a compaction.
func (d *Dir) Damaged() <-chan struct{} { return d.damaged }

// Quarantine records a verdict against the data, so that it holds even if the process dies before
// SetAside. It is safe while the log and the store are in use. The first reason is the one kept, unless
// that was against the state alone, or only a doubt.
func (d *Dir) Quarantine(reason string) {
	d.quarantining.Lock()
	defer d.quarantining.Unlock()
	if d.onlyState.Swap(false) || d.onlyDoubted {
		d.onlyDoubted = false
		d.verdict.Store(&reason)
	} else if !d.verdict.CompareAndSwap(nil, &reason) {
		return
	}
	if err := d.disk.WriteMessage(d.path(dataDir, quarantinedFile), &wrapperspb.StringValue{Value: printable(reason)}); err != nil {
		d.disk.Log.Error("cannot record that the data is quarantined", "reason", reason, "err", err)
	}
	d.signalDamage()
}

func (d *Dir) signalDamage() {
	select {
	case d.damaged <- struct{}{}:
	default:
	}
}

// OnlyStateDamaged reports whether the verdict is against the state alone. The log and the identity, which hold
// all that the server has promised, are then as good as ever, and Mend can save the id.
func (d *Dir) OnlyStateDamaged() bool { return d.onlyState.Load() }

// condemnState is Quarantine for damage that is known to be in the state's files. The verdict is recorded among those files, so it goes when the state
// is replaced. If it cannot be recorded, it counts against all of the data.
func (d *Dir) condemnState(damage error) {
	d.quarantining.Lock()
	defer d.quarantining.Unlock()
	if d.verdict.Load() != nil {
		return
	}
	path := d.path(dataDir, stateDir, quarantinedFile)
	recorded, err := d.disk.Exists(path)
	if !recorded {
		err = d.disk.WriteMessage(path, wrapperspb.String(printable(damage.Error())))
	}
	if err != nil {
		d.disk.Log.Error("cannot record that the state is damaged", "reason", damage, "err", err)
	}
	d.onlyState.Store(err == nil)
	d.verdict.Store(new(damage.Error()))
	d.signalDamage()
}

// Doubt reports whether an error comes from a bad sector in the data, which a second read finds too. If so, the error becomes the verdict, so that
// Mend can be tried if the sector is in the state. But this verdict is not written to disk, and is not reason enough for SetAside, because volumes may
// fail for a time under every server at once.
func (d *Dir) Doubt(err error) bool {
	path := disk.BadSector(err)
	if !strings.HasPrefix(path, d.path(dataDir)+"/") || disk.BadSector(d.readThrough(path)) == "" {
		return false
	}
	d.quarantining.Lock()
	defer d.quarantining.Unlock()
	if d.verdict.CompareAndSwap(nil, new(err.Error())) {
		d.onlyState.Store(d.disk.FS.PathDir(path) == d.path(dataDir, stateDir))
		d.onlyDoubted = true
	}
	return d.onlyDoubted
}

// OnlyDoubted reports whether the verdict is Doubt's.
func (d *Dir) OnlyDoubted() bool {
	d.quarantining.Lock()
	defer d.quarantining.Unlock()
	return d.onlyDoubted
}

// LastKnown returns the configuration that the server last heard of, or nil. If its identity cannot be read it goes by the state,
// which is then not open.
func (d *Dir) LastKnown() *pb.Configuration {
	if identity := d.Identity(); identity.Id != 0 {
		return identity.Configuration
	}
	s, err := store.OpenReadOnly(d.disk, d.path(dataDir, stateDir))
	if err != nil {
		return nil
	}
	defer s.Close()
	config, _ := state.Config(s)
	return config
}

func (d *dirFiles) readThrough(path string) error {
	f, err := d.disk.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64))
	return err
}

// printable makes a reason fit a protobuf string, though it may quote a damaged file.
func printable(reason string) string { return fmt.Sprintf("%.1000s", string([]rune(reason))) }

// Discard deletes the data, and leaves a spare with a new id. It is for a learner whose change has ended
// without it, which has only what a live cluster gave it. What was set aside earlier stays.
func (d *Dir) Discard() error {
	return d.startAfresh(func() error { return d.remove(d.path(dataDir)) })
}

func (d *Dir) startAfresh(dispose func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	// The data is being given up, perhaps for the very error that closing it would repeat.
	_ = d.closeData()
	if err := d.watch.end(d.identity.Load().Id); err != nil {
		return err
	}
	if err := dispose(); err != nil {
		return fmt.Errorf("give up the data: %w", err)
	}
	if err := d.findAsides(); err != nil {
		return err
	}
	d.verdict.Store(nil)
	d.onlyCopied = false
	d.onlyState.Store(false)
	select {
	case <-d.damaged:
	default:
	}
	if err := d.becomeSpare(); err != nil {
		return errors.Join(fmt.Errorf("become a spare: %w", err), d.closeData())
	}
	return nil
}
