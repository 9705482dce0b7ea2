package disk

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const gatheredBytes = 64 << 10 // With more, a store that keeps in step with a slow disk would move in jerks.

// A gatheredFile is a table, or a file of values, that is being written. Pebble would make a system call for each block of 4 KB.
type gatheredFile struct {
	vfs.File
	gathered *bufio.Writer
}

func (f gatheredFile) Write(b []byte) (int, error) { return f.gathered.Write(b) }

func (f gatheredFile) Sync() error     { return errors.Join(f.gathered.Flush(), f.File.Sync()) }
func (f gatheredFile) SyncData() error { return errors.Join(f.gathered.Flush(), f.File.SyncData()) }
func (f gatheredFile) Close() error    { return errors.Join(f.gathered.Flush(), f.File.Close()) }

// SyncTo may sync the whole file, and Pebble would then take all that it has written for durable.
func (f gatheredFile) SyncTo(length int64) (whole bool, err error) {
	if err := f.gathered.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
