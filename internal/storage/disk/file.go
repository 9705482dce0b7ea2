package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tenure/internal/network/frame"
)

// Exists reports whether there is anything at the path.
func (d Disk) Exists(path string) (bool, error) {
	_, err := d.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// SyncDir makes the names in a directory durable.
func (d Disk) SyncDir(dir string) error {
	f, err := d.FS.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncTree makes durable everything in a directory, and the names that lead to it.
func (d Disk) SyncTree(dir string) error {
	err := d.syncBelow(dir)
	for ; err == nil && d.FS.PathDir(dir) != dir; dir = d.FS.PathDir(dir) {
		err = unlessForeign(d.SyncDir(d.FS.PathDir(dir)))
	}
	return err
}

// syncBelow skips empty files, which have nothing to sync. One of them is the directory's lock, and opening and closing that would release it.
func (d Disk) syncBelow(dir string) error {
	names, err := d.FS.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := d.FS.PathJoin(dir, name)
		info, err := d.FS.Stat(path)
		switch {
		case err != nil, name == "lost+found":
		case info.IsDir():
			err = d.syncBelow(path)
		case info.Size() > 0:
			err = d.syncFile(path)
		}
		if err != nil {
			return err
		}
	}
	return d.SyncDir(dir)
}

func (d Disk) syncFile(path string) error {
	f, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeDir durably creates a directory, and any of its parents that are missing.
func (d Disk) MakeDir(dir string) error {
	parent := d.FS.PathDir(dir)
	if exists, err := d.Exists(dir); err != nil {
		return err
	} else if exists {
		// Whoever made it may have been killed before the sync, and a power cut would take all that is put in it.
		return unlessForeign(d.SyncDir(parent))
	}
	if err := d.MakeDir(parent); err != nil {
		return err
	}
	if err := d.FS.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return d.SyncDir(parent)
}

// unlessForeign ignores the error from syncing a directory that we may not read, or that is mounted read-only. We cannot have created anything there.
func unlessForeign(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// Move is a durable rename.
func (d Disk) Move(from, to string) error {
	if err := d.FS.Rename(from, to); err != nil {
		return err
	}
	if err := d.SyncDir(d.FS.PathDir(to)); err != nil {
		return err
	}
	if d.FS.PathDir(from) == d.FS.PathDir(to) {
		return nil
	}
	return d.SyncDir(d.FS.PathDir(from))
}

// Replace gives the path a new file, filled by write. A crash leaves the old file or the new. The caller must be the
// only one to write the path, as under a data directory's lock.
func (d Disk) Replace(path string, write func(vfs.File) error) error {
	next := path + ".next"
	f, err := d.FS.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, d.FS.Remove(next))
	}
	return d.Move(next, path)
}

// WriteMessage replaces the file with one that holds a checksummed message.
func (d Disk) WriteMessage(path string, m proto.Message) error {
	return d.Replace(path, func(f vfs.File) error { return frame.WriteMessage(f, m) })
}

// ReadMessage reads what WriteMessage wrote. A missing file is both ErrCorrupt and fs.ErrNotExist.
func (d Disk) ReadMessage(path string, m proto.Message) error {
	f, err := d.FS.Open(path)
	if err != nil {
		return Judge(err)
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	if err := frame.ReadMessage(bytes.NewReader(data), m); err != nil {
		return Corruptf("%s: %w", path, err)
	}
	return nil
}
