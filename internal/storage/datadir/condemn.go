package datadir

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Condemned says why the data must not be used under its id again, or is empty. The way on from
// there is SetAside.
func (d *Dir) Condemned() string {
	if reason := d.verdict.Load(); reason != nil {
		return *reason
	}
	return ""
}

// Damaged signals when Condemned stops being empty in a directory that is open, as when Pebble meets
// a bad block in a compaction.
func (d *Dir) Damaged() <-chan struct{} { return d.damaged }

// Condemn records a verdict against the data, so that it holds even if the process dies before
// SetAside. It is safe while the log and the store are in use. The first reason is the one kept.
func (d *Dir) Condemn(reason string) {
	d.condemning.Lock()
	defer d.condemning.Unlock()
	if !d.verdict.CompareAndSwap(nil, &reason) {
		return
	}
	if err := d.disk.WriteMessage(d.path(dataDir, condemnedFile), &wrapperspb.StringValue{Value: printable(reason)}); err != nil {
		d.disk.Log.Error("cannot record that the data is condemned", "reason", reason, "err", err)
	}
	select {
	case d.damaged <- struct{}{}:
	default:
	}
}

// printable makes a reason fit a protobuf string, though it may quote a damaged file.
func printable(reason string) string { return fmt.Sprintf("%.1000s", string([]rune(reason))) }

// SetAside moves the data out of the way, and leaves a spare with a new id.
//
// If a state is already aside then this id never came to vote. The older data is then the last that
// any majority counted on, so that is what stays, and this is deleted.
func (d *Dir) SetAside(reason string) error {
	d.Condemn(reason)
	d.disk.Log.Warn("setting the data aside", "reason", reason, "to", d.path(asideDir))
	return d.startAfresh(func() error {
		if occupied, err := d.disk.Exists(d.path(asideDir, stateDir)); err != nil {
			return err
		} else if occupied {
			return d.remove(d.path(dataDir))
		}
		if err := d.remove(d.path(asideDir)); err != nil {
			return err
		}
		return d.disk.Move(d.path(dataDir), d.path(asideDir))
	})
}

// Discard deletes the data, and leaves a spare with a new id. What was set aside earlier stays.
func (d *Dir) Discard() error {
	return d.startAfresh(func() error { return d.remove(d.path(dataDir)) })
}

func (d *Dir) startAfresh(dispose func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	// The data is being given up, perhaps for the very error that closing it would repeat.
	_ = d.closeData()
	if err := dispose(); err != nil {
		return fmt.Errorf("give up the data: %w", err)
	}
	d.verdict.Store(nil)
	select {
	case <-d.damaged:
	default:
	}
	if err := d.becomeSpare(); err != nil {
		return errors.Join(fmt.Errorf("become a spare: %w", err), d.closeData())
	}
	return nil
}

// DropSetAside deletes what was set aside, if anything was. A server calls it once it votes again.
func (d *Dir) DropSetAside() error { return d.remove(d.path(asideDir)) }
