package datadir

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HoldBallast takes up some of the disk, until the directory is next opened. A start needs room to write before it can
// give any back, and a disk that something else has filled has none but this.
func (d *Dir) HoldBallast(bytes int64) error {
	f, err := d.disk.FS.Create(d.path(ballastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Preallocate(0, bytes), f.Close())
}

func (d *Dir) dropBallast() error {
	if err := d.disk.FS.Remove(d.path(ballastFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
