// Package disktest has disks that lose power, fill up and rot, for the tests of what is kept on them.
package disktest

import (
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tenure/internal/storage/disk"
)

// On returns a quiet disk on which a fatal error is a panic.
func On(fs vfs.FS) disk.Disk {
	return disk.Disk{FS: fs, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }}
}

// A Crash is what a disk held after losing power at some moment.
type Crash struct {
	disk.Disk
	// Acknowledged is how many steps the workload had finished by then.
	Acknowledged int
	Name         string
}

// Crashes runs a workload once, and returns what a crash just before each of its writes, syncs,
// renames and deletions would have left, and one after the last. The workload calls acknowledge after
// each step. Each moment comes three times: with nothing that was unsynced, with a random half of the
// unsynced blocks and names, and with all of them, as when only the process dies.
func Crashes(workload func(d disk.Disk, acknowledge func())) []Crash {
	var (
		mem          = vfs.NewCrashableMem()
		random       = rand.New(rand.NewPCG(1, 2))
		mu           sync.Mutex
		acknowledged int
		crashes      []Crash
	)
	crash := func(when string) {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50, 100} {
			left := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			name := fmt.Sprintf("crash %d, %s, keeping %d%% of the unsynced", len(crashes), when, percent)
			crashes = append(crashes, Crash{On(left), acknowledged, name})
		}
	}
	fs := errorfs.Wrap(guardedFS{mem, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crash("before a change to " + op.Path)
		}
		return nil
	}))
	workload(On(fs), func() {
		mu.Lock()
		acknowledged++
		mu.Unlock()
		crash("just after a step")
	})
	crash("at the end")
	return crashes
}

// A guardedFS keeps a crash out of the two calls in which MemFS takes its read lock twice, and would
// deadlock with CrashClone.
type guardedFS struct {
	*vfs.MemFS
	crashing *sync.Mutex
}

func (fs guardedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.crashing.Lock()
	defer fs.crashing.Unlock()
	return fs.MemFS.ReuseForWrite(from, to, category)
}

func (fs guardedFS) Lock(name string) (io.Closer, error) {
	fs.crashing.Lock()
	defer fs.crashing.Unlock()
	return fs.MemFS.Lock(name)
}

// Files lists every file under a directory, in order.
func Files(t testing.TB, fs vfs.FS, dir string) []string {
	t.Helper()
	names, err := fs.List(dir)
	Must(t, err)
	slices.Sort(names)
	var files []string
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		Must(t, err)
		if info.IsDir() {
			files = append(files, Files(t, fs, path)...)
		} else {
			files = append(files, path)
		}
	}
	return files
}

// Copy returns a separate file system with the same contents, synced or not.
func Copy(mem *vfs.MemFS) *vfs.MemFS {
	return mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// Rot yields copies of a crashable file system, each with one piece of damage, and its description.
// Each file under dir is deleted once and cut in half once, and has single bits flipped all along it.
func Rot(t testing.TB, mem *vfs.MemFS, dir string, flipsPerFile int) iter.Seq2[string, disk.Disk] {
	random := rand.New(rand.NewPCG(3, 4))
	return func(yield func(string, disk.Disk) bool) {
		for _, path := range Files(t, mem, dir) {
			data, err := mem.UnsafeGetFileDataBuffer(path)
			Must(t, err)
			damaged := map[string][]byte{"is gone": nil, "is cut in half": data[:len(data)/2]}
			for i := range min(flipsPerFile, len(data)) {
				flipped, at := slices.Clone(data), (i*len(data)+random.IntN(len(data)))/min(flipsPerFile, len(data))
				flipped[at] ^= 1 << random.IntN(8)
				damaged[fmt.Sprintf("has a bit flipped in byte %d of %d", at, len(data))] = flipped
			}
			for how, content := range damaged {
				if !yield(path+" "+how, On(replaced(t, mem, path, content))) {
					return
				}
			}
		}
	}
}

func replaced(t testing.TB, mem *vfs.MemFS, path string, content []byte) vfs.FS {
	fs := Copy(mem)
	Must(t, fs.Remove(path))
	if content != nil {
		f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		Must(t, err)
		_, err = f.Write(slices.Clone(content))
		Must(t, err)
		Must(t, f.Close())
	}
	return fs
}

// Must ends the test if there is an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
