package disktest

import "github.com/cockroachdb/pebble/v2/vfs"

// BornAt gives every file of a file system in memory one birth time. A copy of the files has another, and an image of the blocks has not.
func BornAt(fs vfs.FS, ns int64) vfs.FS { return bornFS{fs, ns} }

type bornFS struct {
	vfs.FS
	ns int64
}

func (b bornFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return b.dated(b.FS.Create(path, category))
}

func (b bornFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return b.dated(b.FS.Open(path, options...))
}

func (b bornFS) dated(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return bornFile{f, b.ns}, nil
}

type bornFile struct {
	vfs.File
	ns int64
}

func (f bornFile) BornNs() int64 { return f.ns }
