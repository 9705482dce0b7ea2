package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Pebble answers some failed writes with a panic that does not say what has failed: those that begin a write-ahead file, and those of a
// file of values. So we see to them before it hears.

// written takes the outcome of a write. One in a checkpoint, or as the database opens, has a caller to be told.
func (p *pebbleFS) written(path string, err error) error {
	switch {
	case err == nil:
	case p.opened.Load() && (path == p.dir || p.PathDir(path) == p.dir):
		p.disk.fatal(err)
	default:
		p.disk.Log.Error("the disk failed", "err", err)
	}
	return err
}

func (p *pebbleFS) watch(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, p.written(path, err)
	}
	return watchedFile{f, p, path}, nil
}

func (p *pebbleFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := p.FS.ReuseForWrite(from, to, category)
	return p.watch(to, f, err)
}

func (p *pebbleFS) OpenDir(path string) (vfs.File, error) {
	f, err := p.FS.OpenDir(path)
	if err != nil {
		return nil, err // Pebble looks for directories so.
	}
	return watchedFile{f, p, path}, nil
}

type watchedFile struct {
	vfs.File
	fs   *pebbleFS
	path string
}

func (f watchedFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	if wrote := f.fs.disk.Wrote; wrote != nil {
		wrote(n)
	}
	return n, f.fs.written(f.path, err)
}

func (f watchedFile) Sync() error     { return f.fs.written(f.path, f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.fs.written(f.path, f.File.SyncData()) }

func (f watchedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.written(f.path, err)
}

// A valuesFile names a sector that cannot be read. If a rewrite meets one that it has just verified, Pebble panics without doing so.
type valuesFile struct {
	vfs.File
	disk *Disk
}

func (f valuesFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if BadSector(err) != "" {
		f.disk.Log.Error("the disk failed", "err", err)
	}
	return n, err
}
