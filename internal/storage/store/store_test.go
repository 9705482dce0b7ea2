package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/verify/bubble"
)

var must = disktest.Must

const keys = 10

// advance gives every key a value that names the index, as applying that entry would.
func advance(t *testing.T, s *Store, index uint64) {
	t.Helper()
	must(t, s.Update(func(w state.Writer) error {
		for k := range keys {
			w.Set(fmt.Append(nil, "k", k), valueAt(index))
		}
		head, err := proto.Marshal(&wire.Head{Applied: &wire.EntryID{Index: index, Term: 1}})
		w.Set(state.HeadKey, head)
		return err
	}))
}

func valueAt(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 500) }

// indexOf returns the index that a state is at, and fails unless every key agrees with the Head.
func indexOf(t *testing.T, r state.Reader) uint64 {
	t.Helper()
	encoded, found, err := r.Get(state.HeadKey)
	must(t, err)
	head, err := decodeHead(encoded)
	must(t, err)
	index, seen := head.GetApplied().GetIndex(), 0
	must(t, r.Scan([]byte("k"), []byte("l"), func(key, value []byte) bool {
		if seen++; !bytes.Equal(value, valueAt(index)) {
			t.Fatalf("at entry %d, %s is from entry %d", index, key, value[0])
		}
		return true
	}))
	if found != (seen == keys) {
		t.Fatalf("at entry %d there are %d keys", index, seen)
	}
	return index
}

func create(t *testing.T) *Store {
	s, err := Create(disktest.On(vfs.NewMem()), "state")
	must(t, err)
	return s
}

func TestAnUpdateReadsItsOwnWritesAndIsAllOrNothing(t *testing.T) {
	s := create(t)
	defer s.Close()
	advance(t, s, 1)
	abandon := errors.New("abandon")
	err := s.Update(func(w state.Writer) error {
		w.Set([]byte("k0a"), []byte("new"))
		if value, _, _ := w.Get([]byte("k0a")); string(value) != "new" {
			t.Errorf("the update read %q for what it had set", value)
		}
		w.Delete([]byte("k1"))
		var seen []string
		must(t, w.Scan([]byte("k0"), []byte("k3"), func(key, _ []byte) bool {
			seen = append(seen, string(key))
			return true
		}))
		if !slices.Equal(seen, []string{"k0", "k0a", "k2"}) {
			t.Errorf("the update scanned %q", seen)
		}
		return abandon
	})
	if !errors.Is(err, abandon) || indexOf(t, s) != 1 {
		t.Errorf("an abandoned update gave %v", err)
	}
}

func TestAViewStaysStillAndOutlivesTheStoreHarmlessly(t *testing.T) {
	s := create(t)
	advance(t, s, 1)
	before := s.View()
	advance(t, s, 2)
	must(t, s.Flush())
	if got := indexOf(t, before); got != 1 {
		t.Errorf("the view moved to entry %d", got)
	}
	must(t, s.Close())
	for _, v := range []*View{before, s.View()} {
		if _, _, err := v.Get(state.HeadKey); !errors.Is(err, ErrClosed) {
			t.Errorf("a view of a closed store gave %v", err)
		}
		v.Close()
	}
}

// A watcher that is slow to take its opening list has its view closed under it.
func TestAClosedViewRefusesReads(t *testing.T) {
	s := create(t)
	defer s.Close()
	v := s.View()
	v.Close()
	_, _, got := v.Get(state.HeadKey)
	scanned := v.Scan(nil, nil, func(_, _ []byte) bool { return true })
	if !errors.Is(got, ErrClosed) || !errors.Is(scanned, ErrClosed) {
		t.Errorf("a closed view gave %v and %v", got, scanned)
	}
}

func TestAQuietStoreIsFlushedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := create(t)
		defer s.Close()
		advance(t, s, 7)
		before := s.Synced()
		time.Sleep(flushInterval + time.Second)
		if before != 0 || s.Synced() != 7 {
			t.Errorf("synced went from %d to %d, want from 0 to 7", before, s.Synced())
		}
	})
}

func TestACheckpointHasEveryUpdateAndNoLaterOne(t *testing.T) {
	s := create(t)
	defer s.Close()
	advance(t, s, 3)
	id, err := s.Checkpoint("checkpoint")
	must(t, err)
	advance(t, s, 4)
	c, err := Open(s.disk, "checkpoint")
	must(t, err)
	defer c.Close()
	if got := indexOf(t, c); got != 3 || id.Index != 3 {
		t.Errorf("the checkpoint is at entry %d, and said %d", got, id.Index)
	}
}

func TestACrashLeavesAWholeUpdateNoOlderThanSynced(t *testing.T) {
	t.Run("through memory tables", func(t *testing.T) { crashWithBuffer(t, 8<<10) })
	t.Run("in batches too large for those", func(t *testing.T) { crashWithBuffer(t, 64<<10) })
}

func crashWithBuffer(t *testing.T, bytes int) {
	var synced []uint64
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		o := options(disk.Disk{})
		o.MaxManifestFileSize = 1
		d.Budget = disk.UsualBudget
		d.Budget.MemTable = 32 << 10 // So that they fill and flush by themselves too.
		d.BufferBytes = bytes
		s, err := open(d, "state", o)
		must(t, err)
		for index := range uint64(40) {
			synced = append(synced, s.Synced())
			acknowledge()
			if advance(t, s, index+1); index%9 == 8 {
				must(t, s.Flush())
			}
		}
		must(t, s.Close())
	})
	if synced[39] < 36 {
		t.Fatalf("only entry %d was ever synced", synced[39])
	}
	for _, c := range crashes {
		if c.Acknowledged == 0 {
			continue // The store did not exist yet.
		}
		s, err := Open(c.Disk, "state")
		if err != nil {
			t.Fatalf("%s: %v", c.Name, err)
		}
		if got, want := indexOf(t, s), synced[c.Acknowledged-1]; got < want {
			t.Fatalf("%s: the state is at entry %d, and had synced %d", c.Name, got, want)
		}
		must(t, s.Close())
	}
	t.Logf("%d crashes", len(crashes))
}

// Pebble reports damage to a separated value only when the read is closed.
func TestADamagedValueIsCorruption(t *testing.T) {
	mem := vfs.NewMem()
	s, err := Create(disktest.On(mem), "state")
	must(t, err)
	advance(t, s, 1)
	must(t, s.Close())
	for _, path := range disktest.Files(t, mem, "state") {
		if strings.HasSuffix(path, ".blob") {
			data, err := mem.UnsafeGetFileDataBuffer(path)
			must(t, err)
			data[100] ^= 1
		}
	}
	s, err = Open(disktest.On(mem), "state")
	must(t, err)
	defer s.Close()
	if _, _, err := s.Get([]byte("k0")); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the read ended with %v, which would stop the server and not set its data aside", err)
	}
	if err := s.Bulk().Scan(nil, nil, func(_, _ []byte) bool { return true }); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a bulk scan ended with %v", err)
	}
}

func set(t *testing.T, s *Store, key string, value []byte) {
	must(t, s.Update(func(w state.Writer) error {
		w.Set([]byte(key), value)
		return nil
	}))
}

// mostlyGarbage makes a store whose oldest file of values Pebble will rewrite, and returns that file.
func mostlyGarbage(t *testing.T, mem *vfs.MemFS) string {
	s, err := Create(disktest.On(mem), "state")
	must(t, err)
	set(t, s, "a", valueAt(9))
	for index := range uint64(2) {
		advance(t, s, index+1)
		must(t, s.Flush())
	}
	must(t, s.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	must(t, s.Close())
	return slices.Min(slices.DeleteFunc(disktest.Files(t, mem, "state"), func(path string) bool { return !strings.HasSuffix(path, ".blob") }))
}

// compactUntil opens the store and has Pebble look for work, which each flush does.
func compactUntil(t *testing.T, d disk.Disk, told *atomic.Bool) {
	d.Budget = disk.UsualBudget
	d.Budget.GarbageAge = 0
	s, err := Open(d, "state")
	must(t, err)
	defer s.Close()
	for began := time.Now(); !told.Load(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("nobody has been told")
		}
		set(t, s, "k0", []byte("z"))
		must(t, s.Flush())
	}
}

// Pebble would panic at the damage, and again at every start.
func TestDamageThatARewriteOfValuesMeetsIsCorruption(t *testing.T) {
	mem := vfs.NewMem()
	data, err := mem.UnsafeGetFileDataBuffer(mostlyGarbage(t, mem))
	must(t, err)
	data[100] ^= 1
	var told atomic.Bool
	d := disktest.On(mem)
	d.Corrupt = func(error) { told.Store(true) }
	compactUntil(t, d, &told)
}

func TestABadSectorThatACompactionMeetsStopsNothing(t *testing.T) {
	for _, ext := range []string{".blob", ".sst"} {
		mem := vfs.NewMem()
		mostlyGarbage(t, mem)
		old := disktest.Files(t, mem, "state")
		var told atomic.Bool
		d := disktest.On(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			bad := op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ext) && slices.Contains(old, op.Path)
			if bad && inCompaction() {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		d.Unreadable = func(error) { told.Store(true) }
		compactUntil(t, d, &told)
	}
}

func inCompaction() bool { return bytes.Contains(debug.Stack(), []byte("(*DB).compact")) }

func TestWhatPebbleHasOnlyInMemoryIsNotSynced(t *testing.T) {
	s := create(t)
	defer s.Close()
	advance(t, s, 1)
	must(t, s.Flush())
	advance(t, s, 2)
	must(t, s.buffer.drain())
	must(t, s.findSynced())
	if got := s.Synced(); got != 1 {
		t.Errorf("entry 1 was flushed, and entry %d is said to be synced", got)
	}
}

func TestASmallValueIsReadWithoutItsLargeNeighbour(t *testing.T) {
	s := create(t)
	defer s.Close()
	large := make([]byte, 1<<20)
	must(t, s.Update(func(w state.Writer) error {
		w.Set([]byte("k1"), large[:minSeparatedValue])
		w.Set([]byte("k2"), large)
		return nil
	}))
	must(t, s.Flush())
	_, _, err := s.Get([]byte("k1"))
	must(t, err)
	if cached := s.db.Metrics().BlockCache.Size; cached >= int64(len(large)) {
		t.Errorf("%d bytes have been read", cached)
	}
}

// Pebble reads each table's figures after it has opened, and begins again at once for as long as one fails.
func TestATableThatCannotBeReadIsNotTriedWithoutAPause(t *testing.T) {
	mem := vfs.NewMem()
	mostlyGarbage(t, mem)
	d := disktest.On(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("scanReadStateTableStats")) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	const tries = 50
	failed := make(chan error, tries)
	d.Unreadable = func(err error) {
		select {
		case failed <- err:
		default:
		}
	}
	o := options(d)
	began := time.Now()
	db, err := d.OpenPebble("state", o)
	must(t, err)
	defer db.Close()
	for range tries {
		<-failed
	}
	if took := time.Since(began); took < tries*5*time.Millisecond {
		t.Errorf("%d tries took %v", tries, took)
	}
}

// A report takes the server down until it has another state, though the scrub would replace it while the server votes.
func TestDamageIsNotReportedUntilAnAnswerRestsOnIt(t *testing.T) {
	for ext, size := range map[string]int{".sst": 100, ".blob": 100_000} {
		mem, value := vfs.NewMem(), bytes.Repeat([]byte("v"), size)
		d := disktest.On(mem)
		s, err := Create(d, "state")
		must(t, err)
		advance(t, s, 1)
		must(t, s.Flush())
		for i := range 1_000_000 / size {
			set(t, s, fmt.Sprint("z", i), value)
		}
		must(t, s.Close())
		for _, path := range disktest.Files(t, mem, "state") {
			data, err := mem.UnsafeGetFileDataBuffer(path)
			must(t, err)
			if at := bytes.Index(data[len(data)/2:], value); at >= 0 && strings.HasSuffix(path, ext) {
				data[len(data)/2+at] ^= 1
			}
		}
		var told atomic.Bool
		d.Corrupt = func(error) { told.Store(true) }
		s, err = Open(d, "state")
		must(t, err)
		for i, open := range []func() *View{s.PrepareView(), s.View} {
			view := open()
			if err := view.Scan(nil, nil, func(_, _ []byte) bool { return true }); !errors.Is(err, disk.ErrCorrupt) || told.Load() != (i == 1) {
				t.Errorf("with damage in a %s file, view %d gives %v, and it is %v that the disk was told", ext, i, err, told.Load())
			}
			view.Close()
		}
		must(t, s.Close())
	}
}
