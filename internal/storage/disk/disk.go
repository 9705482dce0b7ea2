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
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks data that is damaged, missing or at odds with itself.
var ErrCorrupt = errors.New("corrupt data")

// Corruptf returns an error that is ErrCorrupt.
func Corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, args...))
}

// Judge marks an error from reading data as ErrCorrupt, unless the operating system refused the read. A missing file counts as corruption. Pebble has
// a mark of its own for corruption, but does not put it on a manifest that fails to parse.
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

// BadSector returns the file in which an error has met a sector that cannot be read, or "".
func BadSector(err error) (path string) {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "read" && errors.Is(failed, syscall.EIO) {
		return failed.Path
	}
	return ""
}

// A Disk is a file system, with the functions to call when it fails, and the settings of the stores on it.
type Disk struct {
	FS  vfs.FS
	Log *slog.Logger
	// Corrupt, if set, hears of damage that Pebble finds, even in work for which nobody waits.
	Corrupt func(error)
	// Unreadable, if set, hears of a bad sector that a compaction has met, or of damage on which no answer depends. Such a failure then does not stop
	// the server, and the work is tried again.
	Unreadable func(error)
	// Fatal, if set, takes the place of ending the process. It must not return.
	Fatal func(error)
	// Wrote, if set, hears of each write to one of Pebble's files.
	Wrote func(bytes int)
	// FlushEvery, if set, is how often a store on it flushes when it has no other reason to.
	FlushEvery time.Duration
	// BufferBytes, if set, is how much a store on it gathers before Pebble is given any.
	BufferBytes int
	// Budget, if set, is what the stores and logs on it keep to in place of UsualBudget.
	Budget Budget
	// OpenFiles, if set, is how many files a store on it may keep open, in place of store.DefaultOpenFiles.
	OpenFiles int
}

// Real is the operating system's file system.
func Real(log *slog.Logger) Disk { return Disk{FS: realFS{vfs.Default}, Log: log} }

type realFS struct{ vfs.FS }

func (r realFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := r.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return hinted(f), nil
}
