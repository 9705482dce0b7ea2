package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"tenure/internal/storage/disk"
)

const (
	// scrubRate, in bytes a second, goes through 2 GB in about a quarter of an hour.
	scrubRate = 2 << 20
	// scrubRest comes before each pass, so that a small state is not read all the time.
	scrubRest = 10 * time.Second
	// checkpointEvery is how often a scrub proves that the state has all its files, which costs a dozen syncs.
	checkpointEvery = 10 * time.Minute
)

// Scrub reads the state's files over and over, slowly, and returns the first damage that it finds, or nil when ctx ends.
// It is a use of the store.
//
// Damage that the scrub finds quarantines nothing. No answer has depended on it, and the log and the votes are whole, so the server may go on while it
// fetches another state. If it gave up its id instead, a scrub could stop a cluster that has already lost a voter. The log is not scrubbed for the
// same reason, and most of it will be cut without ever being read.
func (d *Dir) Scrub(ctx context.Context) error {
	hurried := false
	pause := func(length time.Duration) bool {
		if hurried {
			length = 0
		}
		select {
		case <-ctx.Done():
		case <-d.unreadable:
			hurried = true
		case <-time.After(length):
		}
		return ctx.Err() == nil
	}
	for proved := time.Now(); pause(scrubRest); {
		err := d.scrubFiles(pause)
		hurried = false
		if err == nil && ctx.Err() == nil && time.Since(proved) >= checkpointEvery {
			proved = time.Now()
			err = d.scrubCheckpoint("")
		}
		if isRot(err) {
			return err
		} else if err != nil {
			d.disk.Log.Warn("cannot check the state's files", "error", err)
		}
	}
	return nil
}

// hurryScrub is told that a compaction could not read the state. It only starts the scrub early, and leaves the verdict to that. Volumes may fail for
// a moment under every server, and no server should give up its state for that.
func (d *Dir) hurryScrub(err error) {
	select {
	case d.unreadable <- struct{}{}:
		d.disk.Log.Warn("part of the state cannot be read", "error", err.Error()) // Without its stack.
	default:
	}
}

// isRot reports whether an error shows damage, including a sector that cannot be read. Such a sector would not justify a quarantine, but replacing the
// state costs only a download.
func isRot(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, syscall.EIO) }

// scrubFiles makes one pass, unless pause reports false.
func (d *Dir) scrubFiles(pause func(time.Duration) bool) error {
	names, err := d.disk.FS.List(d.path(dataDir, stateDir))
	if err != nil {
		return err
	}
	for _, name := range names {
		path := d.path(dataDir, stateDir, name)
		info, err := d.disk.FS.Stat(path)
		if err != nil || !disk.Immutable(name) {
			continue
		}
		// A file that Pebble is still writing fails too. Most are finished in a second, and no checkpoint has one.
		if isRot(d.disk.Verify(path)) && pause(time.Second) && isRot(d.disk.Verify(path)) {
			if err := d.scrubCheckpoint(name); err != nil {
				return err
			}
		}
		if !pause(time.Duration(info.Size()) * (time.Second / scrubRate)) {
			break
		}
	}
	return nil
}

// scrubCheckpoint makes a checkpoint, which fails unless the manifest can be read and each file that it names is there,
// at its size. If the checkpoint has a file of the suspect's name, it verifies that.
func (d *Dir) scrubCheckpoint(suspect string) error {
	dir := d.scratch()
	defer d.disk.FS.RemoveAll(dir) // If this fails, the next start does it.
	if _, err := d.Store().Checkpoint(dir); err != nil || suspect == "" {
		return disk.Judge(err)
	}
	if err := d.disk.Verify(d.disk.FS.PathJoin(dir, suspect)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the state's file %s: %w", suspect, err)
	}
	return nil
}
