package store

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

// A countingFS counts the tables and files of values that are open for reading.
type countingFS struct {
	vfs.FS
	open *atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (fs countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !disk.Immutable(name) {
		return f, err
	}
	fs.open.Add(1)
	return countedFile{f, fs.open}, nil
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

// Each flush leaves another file of values, so a server that has run for hours has thousands.
func TestAStateWithManyFilesKeepsFewOpen(t *testing.T) {
	const files, allowed = 300, 100
	fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
	d := disktest.On(fs)
	d.OpenFiles = allowed
	s, err := Create(d, "state")
	must(t, err)
	defer s.Close()
	for i := range uint64(files) {
		must(t, s.Update(func(w state.Writer) error { w.Set(fmt.Append(nil, "k", i), valueAt(i)); return nil }))
		must(t, s.Flush())
	}
	if live := s.db.Metrics().BlobFiles.LiveCount; live < 2*allowed {
		t.Fatalf("there are only %d files of values, which shows little", live)
	}
	must(t, s.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { return true }))
	// Pebble closes what it has evicted in the background, and rounds its limit up for each core.
	for deadline := time.Now().Add(20 * time.Second); fs.open.Load() > allowed+int64(runtime.GOMAXPROCS(0)); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d files stay open", fs.open.Load())
		}
	}
}
