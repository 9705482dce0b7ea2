package disktest

import (
	"fmt"
	"io/fs"
	"iter"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk"
)

const sectorSize = 4 << 10

// BadSectors yields copies of a crashable file system, each with one sector under dir that cannot be read, and its description.
// It tries the first and last of each file, and every so many between.
func BadSectors(t testing.TB, mem *vfs.MemFS, dir string, every int64) iter.Seq2[string, disk.Disk] {
	return func(yield func(string, disk.Disk) bool) {
		for _, path := range Files(t, mem, dir) {
			info, err := mem.Stat(path)
			Must(t, err)
			sectors := (info.Size() + sectorSize - 1) / sectorSize
			for i := range sectors {
				if i%every != 0 && i != sectors-1 {
					continue
				}
				bad := &badFS{FS: Copy(mem), at: i * sectorSize}
				bad.paths.Store(path, nil)
				if !yield(fmt.Sprintf("%s cannot be read in sector %d of %d", path, i, sectors), On(bad)) {
					return
				}
			}
		}
	}
}

// A badFS has a bad sector in one file, under whatever names that comes to have.
type badFS struct {
	vfs.FS
	at    int64
	paths sync.Map
}

func (b *badFS) Link(from, to string) error {
	if _, bad := b.paths.Load(from); bad {
		b.paths.Store(to, nil)
	}
	return b.FS.Link(from, to)
}

func (b *badFS) Rename(from, to string) error {
	b.paths.Delete(to)
	for path := range b.paths.Range {
		if rest, moved := strings.CutPrefix(path.(string), from); moved && (rest == "" || rest[0] == '/') {
			b.paths.Delete(path)
			b.paths.Store(to+rest, nil)
		}
	}
	return b.FS.Rename(from, to)
}

func (b *badFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.Open(path, options...)
	if _, bad := b.paths.Load(path); err != nil || !bad {
		return f, err
	}
	return &badFile{File: f, path: path, at: b.at}, nil
}

type badFile struct {
	vfs.File
	path         string
	at, position int64
}

// ReadAt gives what comes before the sector, as the kernel does.
func (f *badFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= f.at+sectorSize || offset+int64(len(p)) <= f.at {
		return f.File.ReadAt(p, offset)
	}
	n, _ := f.File.ReadAt(p[:max(0, f.at-offset)], offset)
	return n, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
}

func (f *badFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}
