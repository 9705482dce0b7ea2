package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/hosting"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

var must = disktest.Must

func create(t testing.TB, d disk.Disk) *Log {
	t.Helper()
	must(t, Create(d, "log"))
	return openSmall(t, d)
}

// openSmall opens a log that flushes every few entries, so that a short test has tables to cut.
func openSmall(t testing.TB, d disk.Disk) *Log {
	t.Helper()
	l, err := tryOpenSmall(d)
	must(t, err)
	return l
}

func tryOpenSmall(d disk.Disk) (*Log, error) {
	o := options()
	o.MemTableSize = 32 << 10
	return open(d, "log", o)
}

// run makes entries from..to of a term, each with size bytes that depend on its index and term.
func run(from, to, term uint64, size int) (entries []*raftpb.Entry) {
	for i := from; i <= to; i++ {
		data := bytes.Repeat([]byte{byte(i*31 + term)}, size)
		entries = append(entries, &raftpb.Entry{Index: new(i), Term: new(term), Type: raftpb.EntryType(i % 3).Enum(), Data: data})
	}
	return entries
}

func hard(term, vote, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
}

// A model is a log in memory.
type model struct {
	hard    *raftpb.HardState
	base    *wire.EntryID
	entries []*raftpb.Entry
}

func (m model) last() uint64 { return m.base.Index + uint64(len(m.entries)) }

func (m model) cutAt(base *wire.EntryID) model {
	if base.Index <= m.base.Index || base.Index > m.last() {
		return m
	}
	return model{m.hard, base, m.entries[base.Index-m.base.Index:]}
}

func (m model) equal(o model) bool {
	return proto.Equal(m.hard, o.hard) && proto.Equal(m.base, o.base) &&
		slices.EqualFunc(m.entries, o.entries, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) })
}

func (m model) String() string { return fmt.Sprintf("{%v} after {%v} to %d", m.hard, m.base, m.last()) }

func load(l *Log) (model, error) {
	base, _ := l.Bounds()
	c, err := l.Load(base.Index)
	return model{c.Hard, c.Base, c.Entries}, err
}

// step does something random to the log, and returns what it should then hold and if that is durable.
func step(t *testing.T, random *rand.Rand, l *Log, m model) (_ model, durable bool) {
	term, vote, commit, from := m.hard.GetTerm(), m.hard.GetVote(), m.hard.GetCommit(), m.last()+1
	switch random.IntN(12) {
	case 0:
		base, err := l.Trim(hosting.Retention{Flushed: commit, Needed: commit})
		must(t, err)
		return m.cutAt(base), false
	case 1:
		to := &wire.EntryID{Index: commit + 1 + random.Uint64N(12), Term: term + 1}
		must(t, l.Append(hard(term+1, 7, commit), nil, false))
		must(t, l.Reset(to))
		return model{hard(term+1, 7, to.Index), to, nil}, true
	case 2, 3:
		term, vote, from = term+1, random.Uint64(), commit+1+random.Uint64N(from-commit)
	}
	entries := run(from, from+random.Uint64N(4), term, 1+random.IntN(5000))
	m.entries = slices.Concat(m.entries[:from-1-m.base.Index], entries)
	m.hard = hard(term, vote, commit+random.Uint64N(m.last()-commit))
	durable = random.IntN(3) > 0
	must(t, l.Append(m.hard, entries, durable))
	return m, durable
}

func TestTheLogAgreesWithAModelAcrossRestarts(t *testing.T) {
	d := disktest.On(vfs.NewMem())
	l, m, random := create(t, d), model{hard(0, 0, 0), &wire.EntryID{}, nil}, rand.New(rand.NewPCG(5, 6))
	for i := range 1000 {
		if m, _ = step(t, random, l, m); i%37 == 0 {
			must(t, l.Close())
			l = openSmall(t, d)
		}
		if got, err := load(l); err != nil || !got.equal(m) {
			t.Fatalf("after step %d the log is %v (%v), want %v", i, got, err, m)
		}
	}
	must(t, l.Close())
}

func TestACrashKeepsEverySyncedWriteAndNoHalfOfOne(t *testing.T) {
	history := []model{{hard(0, 0, 0), &wire.EntryID{}, nil}}
	floor := []int{0} // For each step, the last that was durable by its end.
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		l, random := create(t, d), rand.New(rand.NewPCG(7, 8))
		for i := 1; i <= 70; i++ {
			acknowledge()
			m, durable := step(t, random, l, history[i-1])
			history, floor = append(history, m), append(floor, floor[i-1])
			if durable {
				floor[i] = i
			}
		}
		must(t, l.Close())
	})
	for _, c := range crashes {
		if c.Acknowledged == 0 {
			continue // The log did not exist yet.
		}
		l, err := tryOpenSmall(c.Disk)
		if err != nil {
			t.Fatalf("%s: %v", c.Name, err)
		}
		got, err := load(l)
		must(t, errors.Join(err, l.Close()))
		// A cut is durable by itself, so it may outlive an unsynced write that came before it.
		lawful := func(m model) bool {
			votedForReset := model{hard(m.hard.GetTerm()+1, 7, m.hard.GetCommit()), m.base, m.entries}
			return got.equal(m.cutAt(got.base)) || got.equal(votedForReset)
		}
		if !slices.ContainsFunc(history[floor[c.Acknowledged-1]:c.Acknowledged+1], lawful) {
			t.Fatalf("%s: the log is %v, and had synced %v", c.Name, got, history[floor[c.Acknowledged-1]])
		}
	}
	t.Logf("%d crashes", len(crashes))
}

func TestLoadFindsEachTermAndTheUnappliedEntries(t *testing.T) {
	l := create(t, disktest.On(vfs.NewMem()))
	defer l.Close()
	must(t, l.Append(hard(9, 2, 300), slices.Concat(run(1, 100, 1, 100), run(101, 101, 4, 100), run(102, 400, 9, 100)), true))
	_, err := l.Trim(hosting.Retention{Flushed: 50, Needed: 50})
	must(t, err)
	c, err := l.Load(398)
	must(t, err)
	var terms []string
	for _, id := range c.Terms {
		terms = append(terms, fmt.Sprint(id.Index, "@", id.Term))
	}
	if got := strings.Join(terms, " "); got != "51@1 101@4 102@9" || len(c.Entries) != 2 || c.Entries[0].GetIndex() != 399 {
		t.Errorf("terms start at %s, and %d entries were loaded", got, len(c.Entries))
	}
	for _, applied := range []uint64{49, 401} {
		if _, err := l.Load(applied); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("a state at %d gave %v, want corruption", applied, err)
		}
	}
}

func TestTrimObeysEachBound(t *testing.T) {
	const entry = 1000 // Bytes on disk; the log has 100 of them.
	for _, c := range []struct {
		why            string
		synced, needed uint64
		keep, limit    int64
		want           uint64
	}{
		{"the state still needs the rest", 30, 100, 0, 0, 30},
		{"some is always kept", 100, 100, 25 * entry, 0, 75},
		{"a learner needs the rest", 100, 20, 0, 80 * entry, 20},
		{"a learner needs more than the limit", 100, 20, 0, 50 * entry, 50},
		{"the limit gives way to the state", 10, 0, 0, 50 * entry, 10},
		{"too little to be worth it", 5, 100, 80 * entry, 0, 0},
		{"everything may go", 500, 500, 0, 0, 100},
	} {
		l := create(t, disktest.On(vfs.NewMem()))
		must(t, l.Append(nil, run(1, 100, 3, entry-entryHeaderSize), true))
		base, err := l.Trim(hosting.Retention{Flushed: c.synced, Needed: c.needed, Keep: c.keep, Limit: c.limit})
		must(t, err)
		if base.Index != c.want || l.Size() != int64(100-c.want)*entry {
			t.Errorf("%s: cut at %d leaving %d bytes, want at %d", c.why, base.Index, l.Size(), c.want)
		}
		if _, err := l.Read(base.Index, 1); !errors.Is(err, ErrTrimmed) {
			t.Errorf("%s: reading the base gave %v", c.why, err)
		}
		must(t, l.Close())
	}
}

func TestReadStopsAtItsLimitButReturnsOneEntry(t *testing.T) {
	l := create(t, disktest.On(vfs.NewMem()))
	defer l.Close()
	must(t, l.Append(nil, slices.Concat(run(1, 10, 1, 100), run(11, 11, 1, 4<<20)), false))
	for _, c := range []struct {
		from           uint64
		maxBytes, want int
	}{{1, 300, 3}, {1, 299, 2}, {1, 0, 1}, {9, 1 << 20, 2}, {11, 1, 1}, {12, 1, 0}, {99, 1, 0}} {
		if entries, err := l.Read(c.from, c.maxBytes); err != nil || len(entries) != c.want {
			t.Errorf("Read(%d, %d) gave %d entries (%v), want %d", c.from, c.maxBytes, len(entries), err, c.want)
		}
	}
}

func TestReadersAndTheTrimmerRunBesideTheWriter(t *testing.T) {
	l := create(t, disktest.On(vfs.NewMem()))
	defer l.Close()
	var done atomic.Bool
	var others sync.WaitGroup
	others.Go(func() {
		for !done.Load() {
			if _, err := l.Trim(hosting.Retention{Flushed: math.MaxInt64, Needed: math.MaxInt64, Keep: 20_000}); err != nil {
				t.Error(err)
			}
		}
	})
	others.Go(func() {
		for !done.Load() {
			base, _ := l.Bounds()
			if _, err := l.Read(base.Index+1, 10_000); err != nil && !errors.Is(err, ErrTrimmed) {
				t.Error(err)
			}
		}
	})
	for i := uint64(1); i <= 2000; i++ {
		must(t, l.Append(hard(1, 1, i-1), run(i, i, 1, 500), i%2 == 0))
	}
	done.Store(true)
	others.Wait()
}

func TestAFailedSyncIsNeverAcknowledged(t *testing.T) {
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			return syscall.ENOSPC
		}
		return nil
	})}
	l := create(t, disktest.On(errorfs.Wrap(vfs.NewMem(), full)))
	full.On()
	defer func() {
		if reason, _ := recover().(error); reason == nil || !strings.Contains(reason.Error(), "no space") {
			t.Errorf("the process would have gone on, or stopped with %v", reason)
		}
	}()
	_ = l.Append(nil, run(1, 1, 1, 10), true)
}

// Pebble shows a write before it is synced, and the log's own record of its end moves only afterwards.
func TestATrimWhileTheTailIsBeingReplacedFindsNoDamage(t *testing.T) {
	var l *Log
	var trimErr error
	trimmed := false
	trimInSync := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData || trimmed {
			return nil
		}
		for _, err := l.position(50); err == nil; _, err = l.position(50) {
			runtime.Gosched()
		}
		_, trimErr = l.Trim(hosting.Retention{Flushed: 4, Needed: 4, Keep: 1 << 20, Limit: 1 << 20})
		trimmed = true
		return nil
	})}
	l = create(t, disktest.On(errorfs.Wrap(vfs.NewMem(), trimInSync)))
	defer l.Close()
	must(t, l.Append(nil, run(1, 100, 1, 10), true))
	trimInSync.On()
	must(t, l.Append(nil, run(5, 6, 2, 10), true))
	if !trimmed || trimErr != nil {
		t.Errorf("trimmed: %t, with %v", trimmed, trimErr)
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(key(1, 2), tail{hard: hardState{1, 2, 3}}.encode())
	f.Fuzz(func(t *testing.T, k, value []byte) {
		index, write, err := decodeKey(k)
		if err == nil && !bytes.Equal(key(index, write), k) {
			t.Errorf("key %x does not survive a round trip", k)
		}
		if end, err := decodeTail(index, write, value); err == nil && !bytes.HasPrefix(end.encode(), value) {
			t.Errorf("tail %x does not survive a round trip", value)
		}
		if at, err := decodePosition(index, value); err == nil {
			e, again := at.entry(value), make([]byte, len(value))
			if at.unlinked {
				return // Format 5 is only read.
			}
			if encodeEntry(again, at, e); !bytes.Equal(again, value) {
				t.Errorf("entry %x does not survive a round trip", value)
			}
		}
	})
}
