// Package disk is what the log, the store and the data directory agree on: what counts as
// corruption, what happens when a disk fails, and how a small file is replaced.
//
// The difference between the two kinds of failure matters. Corrupt data is given up, and the server
// starts afresh under a new id. Any other failure, such as a full disk or a wrong permission, only
// stops the server: it may strike every server at once, and their data must still be there after it.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks data that is damaged, missing or at odds with itself.
var ErrCorrupt = errors.New("corrupt data")

// Corruptf returns an error that is ErrCorrupt.
func Corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
}

// Judge marks an error from reading data as ErrCorrupt, unless the operating system refused
// something. Pebble's own mark will not do: a manifest that does not parse goes without it.
func Judge(err error) error {
	var errno syscall.Errno
	switch {
	case err == nil, errors.Is(err, ErrCorrupt):
		return err
	case errors.As(err, &errno) && errno != syscall.ENOENT, errors.Is(err, fs.ErrPermission):
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// A Disk is a file system, and those who must hear when it fails.
type Disk struct {
	FS  vfs.FS
	Log *slog.Logger
	// Corrupt, if set, hears of damage that Pebble finds, even in work for which nobody waits.
	Corrupt func(error)
	// Fatal, if set, takes the place of ending the process. It must not return.
	Fatal func(error)
}

// Real is the operating system's file system.
func Real(log *slog.Logger) Disk { return Disk{FS: vfs.Default, Log: log} }

// OpenPebble opens a database with the given tuning, and with the format and the handling of
// failures that all of ours share.
func (d Disk) OpenPebble(dir string, o *pebble.Options) (*pebble.DB, error) {
	o.FS = orderedFS{d.FS}
	o.Logger = pebbleLogger{d}
	o.FormatMajorVersion = pebble.FormatValueSeparation
	o.BytesPerSync = WritebackBytes
	o.TargetByteDeletionRate = deletionRate
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.AddEventListener(pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { d.corrupt(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		BackgroundError: d.backgroundError,
	})
	db, err := pebble.Open(dir, o)
	return db, Judge(err)
}

const (
	// WritebackBytes is how much of a large file may be dirty before the kernel is told to start
	// writing it. What is left dirty goes out in a burst, with the log's next sync behind it.
	WritebackBytes = 512 << 10

	// deletionRate, in bytes a second, spreads out the freeing of blocks, which shares the file
	// system's journal with the log. Pebble goes faster if it falls behind.
	deletionRate = 256 << 20
)

// backgroundError stops the server where Pebble would try a failed flush again for ever.
func (d Disk) backgroundError(err error) {
	if pebble.IsCorruptionError(err) {
		d.corrupt(err)
		return
	}
	d.fatal(err)
}

func (d Disk) corrupt(err error) {
	if d.Corrupt != nil {
		d.Corrupt(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
}

func (d Disk) fatal(err error) {
	if d.Fatal != nil {
		d.Fatal(err)
	}
	d.Log.Error("stopping: the disk failed", "err", err)
	os.Exit(1)
}

// An orderedFS syncs a directory before Pebble creates a marker in it. A marker names the current
// manifest, which Pebble has just created, and it syncs the two names together. A file system that
// kept only the second would leave a database that cannot be opened.
type orderedFS struct{ vfs.FS }

func (o orderedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(path), "marker.") {
		if err := (Disk{FS: o.FS}).SyncDir(o.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return o.FS.Create(path, category)
}

type pebbleLogger struct{ Disk }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.Log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

// Fatalf is how Pebble reports a failed sync. If it returned, the write would be acknowledged.
func (l pebbleLogger) Fatalf(format string, args ...any) { l.fatal(fmt.Errorf(format, args...)) }
