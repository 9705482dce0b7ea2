package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Pebble panics at some failed writes without saying what has failed: those that begin a write-ahead file, and those to a file of values. So this file
// handles such failures before Pebble hears of them.

// written handles the outcome of a write. A failure is fatal, unless it is in a checkpoint or the database is still opening. In those cases there is a
// caller to return it to.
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

// A valuesFile reports which file has a sector that cannot be read. If a rewrite meets such a sector just after the file was verified, Pebble panics
// without naming the file.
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
