package powercut

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk"
)

// A volume is a machine's disk, and what its kernel has yet to write there.
type volume struct {
	// born is the birth time of every file on it: a copy of the files has another, and one of the blocks has not.
	born int64
	// forgetful is the id under which it has lost what it had synced, or zero.
	forgetful uint64
	// mustWait is an id under which it has lost something, for as long as nobody who could tell it so is in reach.
	mustWait atomic.Uint64

	mu  sync.Mutex // Held for each change, so that a process dies between two of them.
	mem *vfs.MemFS
}

func newVolume() *volume { return &volume{born: 1 + rand.Int64N(1<<62), mem: vfs.NewCrashableMem()} }

// afterPowerCut returns what would be left if the power failed now, and so much of what is unsynced survived.
func (v *volume) afterPowerCut(percent int) *volume {
	v.mu.Lock()
	defer v.mu.Unlock()
	left := v.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	return &volume{born: v.born, forgetful: v.forgetful, mem: left}
}

// rot flips a bit in the first block of each of Pebble's tables and files of values in a directory.
func (v *volume) rot(dir string) (files int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	names, _ := v.mem.List(dir)
	for _, name := range names {
		if disk.Immutable(name) && flipBit(v.mem, v.mem.PathJoin(dir, name)) == nil {
			files++
		}
	}
	return files
}

func flipBit(fs vfs.FS, path string) error {
	const at = 10
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	b := make([]byte, 1)
	if _, err := f.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1
	_, err = f.WriteAt(b, at)
	return errors.Join(err, f.Sync())
}

// A change is one call that writes to a disk.
type change struct{ call, path string }

const syncCall = "sync"

// A mount is a volume as one process sees it.
type mount struct {
	vfs.FS
	volume *volume
	// before is called ahead of each change, and may take its time. An error fails the change.
	before func(change) error
	// dead reports whether the process has died. It then never gets another call through.
	dead func() bool
}

// mount returns the volume for a process that nothing disturbs.
func (v *volume) mount() *mount {
	return &mount{FS: v.mem, volume: v, before: func(change) error { return nil }, dead: func() bool { return false }}
}

func (m *mount) change(call, path string, do func() error) error {
	if err := m.before(change{call, path}); err != nil {
		return &os.PathError{Op: call, Path: path, Err: err}
	}
	return m.ifAlive(do)
}

// ifAlive parks the goroutines of a dead process for good, since Go cannot kill them.
func (m *mount) ifAlive(do func() error) error {
	m.volume.mu.Lock()
	if m.dead() {
		m.volume.mu.Unlock()
		select {}
	}
	defer m.volume.mu.Unlock()
	return do()
}

func (m *mount) create(call, path string, open func() (vfs.File, error)) (f vfs.File, err error) {
	if err := m.change(call, path, func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &file{f, m, path}, nil
}

func (m *mount) open(path string, open func() (vfs.File, error)) (f vfs.File, err error) {
	if err := m.ifAlive(func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &file{f, m, path}, nil
}

func (m *mount) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.create("create", path, func() (vfs.File, error) { return m.FS.Create(path, c) })
}

func (m *mount) OpenReadWrite(path string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	return m.create("create", path, func() (vfs.File, error) { return m.FS.OpenReadWrite(path, c, o...) })
}

func (m *mount) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.create("reuse", to, func() (vfs.File, error) { return m.FS.ReuseForWrite(from, to, c) })
}

func (m *mount) Open(path string, o ...vfs.OpenOption) (vfs.File, error) {
	return m.open(path, func() (vfs.File, error) { return m.FS.Open(path, o...) })
}

func (m *mount) OpenDir(path string) (vfs.File, error) {
	return m.open(path, func() (vfs.File, error) { return m.FS.OpenDir(path) })
}

func (m *mount) Link(from, to string) error {
	return m.change("link", to, func() error { return m.FS.Link(from, to) })
}

func (m *mount) Rename(from, to string) error {
	return m.change("rename", from+" to "+to, func() error { return m.FS.Rename(from, to) })
}

func (m *mount) Remove(path string) error {
	return m.change("remove", path, func() error { return m.FS.Remove(path) })
}

func (m *mount) RemoveAll(path string) error {
	return m.change("remove", path, func() error { return m.FS.RemoveAll(path) })
}

func (m *mount) MkdirAll(path string, mode os.FileMode) error {
	return m.change("mkdir", path, func() error { return m.FS.MkdirAll(path, mode) })
}

// Lock excludes nobody. A machine runs one process at a time, and a dead one would never unlock.
func (m *mount) Lock(path string) (io.Closer, error) {
	return m.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

type file struct {
	vfs.File
	mount *mount
	path  string
}

// BornNs is for the data directory's seal.
func (f *file) BornNs() int64 { return f.mount.volume.born }

func (f *file) Write(b []byte) (n int, err error) {
	err = f.mount.change("write", f.path, func() error { n, err = f.File.Write(b); return err })
	return n, err
}

func (f *file) WriteAt(b []byte, at int64) (n int, err error) {
	err = f.mount.change("write", f.path, func() error { n, err = f.File.WriteAt(b, at); return err })
	return n, err
}

func (f *file) Sync() error     { return f.mount.change(syncCall, f.path, f.File.Sync) }
func (f *file) SyncData() error { return f.Sync() }
