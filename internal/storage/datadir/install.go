package datadir

import (
	"errors"
	"fmt"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

// ErrUnusable means that Install refused a snapshot and deleted it. Nothing else has changed.
var ErrUnusable = errors.New("the snapshot is unusable")

// Install moves a synced store from the staged directory into the place of the state, and fits the
// log to it. A crash leaves the old state with the old log, or the new with the new.
func (d *Dir) Install(staged string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.install(staged); err != nil {
		return fmt.Errorf("install a state: %w", err)
	}
	return nil
}

func (d *Dir) install(staged string) error {
	if objection := d.vet(staged); errors.Is(objection, disk.ErrCorrupt) {
		// The fault is the snapshot's, so the error must not pass for a verdict on this directory.
		return errors.Join(fmt.Errorf("%w: %v", ErrUnusable, objection), d.remove(staged))
	} else if objection != nil {
		return objection
	}
	if err := d.closeStore(); err != nil {
		return err
	}
	// From here on, Open finishes whatever a crash interrupts.
	if err := d.disk.Move(staged, d.path(dataDir, incomingDir)); err != nil {
		return err
	}
	if err := d.finishInstall(); err != nil {
		return err
	}
	return d.openState()
}

// vet refuses a store that is damaged, or that is older than the log's base: the entries between the
// two would be lost, though this server may have acknowledged them.
func (d *Dir) vet(staged string) error {
	head, err := store.Inspect(d.disk, staged)
	if err != nil {
		return err
	}
	if base, _ := d.Log().Bounds(); head.Applied.GetIndex() < base.Index {
		return disk.Corruptf("it is at entry %d, and the log starts after %d", head.Applied.GetIndex(), base.Index)
	}
	return nil
}

// finishInstall makes incoming/ the state, if it is there. Each step may be repeated.
func (d *Dir) finishInstall() error {
	incoming := d.path(dataDir, incomingDir)
	if exists, err := d.disk.Exists(incoming); !exists {
		return err
	}
	head, err := store.Inspect(d.disk, incoming)
	if err != nil {
		return err
	}
	// A log that holds the snapshot's last entry may go on with entries that this server has
	// acknowledged. One that does not holds nothing beyond it that can ever commit.
	if held, err := d.Log().Holds(head.Applied); err != nil {
		return err
	} else if !held {
		if err := d.Log().Reset(head.Applied); err != nil {
			return err
		}
	}
	// The entry may have been written and not yet synced, and the state must never be ahead of the log.
	if err := d.Log().Append(nil, nil, true); err != nil {
		return err
	}
	if err := d.remove(d.path(dataDir, stateDir)); err != nil {
		return err
	}
	if err := d.remove(d.DownloadDir()); err != nil {
		return err
	}
	return d.disk.Move(incoming, d.path(dataDir, stateDir))
}

// Found installs the first state of a new cluster: what write makes of the seed, or of nothing if
// there is no seed. The log starts after the entry that its Head names.
func (d *Dir) Found(write func(state.Writer) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Store() != nil {
		return errors.New("found a cluster: this server already has a state")
	}
	staged := d.scratch()
	s, err := d.sprout(staged)
	if err == nil {
		err = errors.Join(s.Update(write), s.Close())
	}
	if err == nil {
		err = d.install(staged)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("found a cluster: %w", err), d.remove(staged))
	}
	return nil
}

// sprout opens a new store that holds the seed, which stays as it is in case of a crash.
func (d *Dir) sprout(dir string) (*store.Store, error) {
	if d.Backup() == "" {
		return store.Create(d.disk, dir)
	}
	seed, err := store.Open(d.disk, d.path(seedDir, stateDir))
	if err != nil {
		return nil, err
	}
	_, err = seed.Checkpoint(dir)
	if err := errors.Join(err, seed.Close()); err != nil {
		return nil, err
	}
	return store.Open(d.disk, dir)
}
