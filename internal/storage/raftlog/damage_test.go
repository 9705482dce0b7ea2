package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

// A write is one call of Append, or of Reset if it has a snapshot.
type write struct {
	hard     *raftpb.HardState
	entries  []*raftpb.Entry
	snapshot *wire.EntryID
}

// history makes writes whose entries are all of one size, so that nothing but the links tells them apart. As in
// Raft an index and a term are never used twice, and entries may be replaced by those of an earlier term.
func history(random *rand.Rand, length int) (writes []write, end model) {
	m := model{hard(9, 0, 0), &wire.EntryID{}, nil}
	used := map[entryID]bool{}
	for len(writes) < length {
		term, commit, from := m.hard.GetTerm()+1, m.hard.GetCommit(), m.last()+1
		switch random.IntN(8) {
		case 0:
			m.hard = hard(term, random.Uint64(), commit)
			writes = append(writes, write{hard: m.hard})
			continue
		case 1:
			to := &wire.EntryID{Index: commit + 1 + random.Uint64N(4), Term: term}
			m = model{hard(term, 0, to.Index), to, nil}
			writes = append(writes, write{snapshot: to})
			continue
		case 2, 3, 4:
			from = commit + 1 + random.Uint64N(from-commit)
		}
		kept := m.entries[:from-1-m.base.Index]
		entryTerm := max(1, m.base.Term)
		if len(kept) > 0 {
			entryTerm = kept[len(kept)-1].GetTerm()
		}
		entries := run(from, from+random.Uint64N(4), entryTerm, 10)
		if random.IntN(2) == 0 || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return used[entryID{e.GetIndex(), entryTerm}] }) {
			entries = run(from, from+random.Uint64N(4), term, 10)
		}
		for _, e := range entries {
			used[entryID{e.GetIndex(), e.GetTerm()}] = true
		}
		m.entries = slices.Concat(kept, entries)
		m.hard = hard(term, random.Uint64(), commit+random.Uint64N(m.last()-commit)/2)
		writes = append(writes, write{hard: m.hard, entries: entries})
	}
	return writes, m
}

// batches makes the writes, and returns what each gave to Pebble. The first is the log's creation.
func batches(t *testing.T, writes []write) (all [][]byte) {
	fs := keptWriteAhead{vfs.NewMem()}
	l := create(t, disktest.On(fs))
	for _, w := range writes {
		if w.snapshot != nil {
			must(t, l.Reset(w.snapshot))
		} else {
			must(t, l.Append(w.hard, w.entries, true))
		}
	}
	must(t, l.Close())
	files, err := wal.Scan(wal.Dir{FS: fs, Dirname: "log"})
	must(t, err)
	for _, file := range files {
		reader := file.OpenForRead()
		for record, _, err := reader.NextRecord(); err == nil; record, _, err = reader.NextRecord() {
			batch, err := io.ReadAll(record)
			must(t, err)
			changes := batchrepr.Read(batch)
			if kind, _, _, _, _ := changes.Next(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindRangeDelete {
				all = append(all, batch)
			}
		}
		must(t, reader.Close())
	}
	if len(all) != 1+len(writes) {
		t.Fatalf("%d batches for %d writes", len(all), len(writes))
	}
	return all
}

// A keptWriteAhead is a file system on which Pebble can neither delete nor reuse a write-ahead file.
type keptWriteAhead struct{ vfs.FS }

func (keptWriteAhead) Remove(string) error { return nil }

func (fs keptWriteAhead) ReuseForWrite(_, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.Create(name, category)
}

// logOf makes a log's directory out of some of its batches.
func logOf(t *testing.T, batches [][]byte) disk.Disk {
	d, o := disktest.On(vfs.NewMem()), options()
	o.MemTableSize = 32 << 10
	db, err := d.OpenPebble("log", o.Clone())
	must(t, errors.Join(err, db.Close())) // A database's very first write-ahead file has an older form.
	db, err = d.OpenPebble("log", o)
	must(t, err)
	for _, repr := range batches {
		b := db.NewBatch()
		must(t, b.SetRepr(slices.Clone(repr)))
		must(t, b.Commit(pebble.NoSync))
	}
	must(t, db.Close())
	return d
}

// Whichever file Pebble forgets, it held some run of writes. Here each run is lost in turn, but never the last
// write, whose loss only SyncedWrites can show. Whatever the log then says without complaint must be true.
func TestNoLostRunOfWritesMakesTheLogLie(t *testing.T) {
	const length = 7
	for seed := range uint64(16) {
		writes, want := history(rand.New(rand.NewPCG(seed, 1)), length)
		all := batches(t, writes)
		for from := 1; from < length; from++ {
			for to := from; to <= length; to++ {
				l, err := tryOpenSmall(logOf(t, slices.Concat(all[:from], all[to:])))
				if errors.Is(err, disk.ErrCorrupt) && from < to {
					continue
				}
				must(t, err)
				if lie := firstLie(l, want); lie != "" {
					t.Fatalf("history %d, without writes %d to %d: %s", seed, from, to-1, lie)
				}
				must(t, l.Close())
			}
		}
	}
}

func firstLie(l *Log, want model) string {
	base, last := l.Bounds()
	if !proto.Equal(l.HardState(), want.hard) || last.Index != want.last() || !proto.Equal(base, want.base) {
		return fmt.Sprintf("it is {%v} after {%v} to %d, want %v", l.HardState(), base, last.Index, want)
	}
	for _, e := range want.entries {
		if got, err := l.Read(e.GetIndex(), 0); err == nil && !proto.Equal(got[0], e) {
			return fmt.Sprintf("entry %d is of term %d, want %d", e.GetIndex(), got[0].GetTerm(), e.GetTerm())
		}
		if held, err := l.Holds(&wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}); err == nil && !held {
			return fmt.Sprintf("it denies holding entry %d", e.GetIndex())
		}
	}
	return ""
}

// replaced returns a log in which entries 3 to 6 were replaced, by the write that is last in its manifest.
func replaced(t *testing.T) (*vfs.MemFS, model) {
	mem := vfs.NewCrashableMem()
	l := create(t, disktest.On(mem))
	for _, entries := range [][]*raftpb.Entry{run(1, 6, 1, 10), run(3, 6, 2, 10)} {
		must(t, l.Append(hard(2, 7, 2), entries, true))
		must(t, l.Close())
		l = openSmall(t, disktest.On(mem))
	}
	must(t, l.Append(hard(2, 7, 8), run(7, 8, 2, 10), true))
	want, err := load(l)
	must(t, errors.Join(err, l.Close()))
	return mem, want
}

func TestNoDamagedFileBringsReplacedEntriesBack(t *testing.T) {
	mem, want := replaced(t)
	for damage, d := range disktest.Rot(t, mem, "log", 15) {
		l, err := tryOpenSmall(d)
		if errors.Is(err, disk.ErrCorrupt) {
			continue
		}
		must(t, err)
		if lie := firstLie(l, want); lie != "" && l.SyncedWrites() == 4 {
			t.Errorf("%s: %s", damage, lie)
		}
		_ = l.Close()
	}
}

func TestSalvageOfASoundLogIsTheLog(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l, m, random := create(t, disktest.On(mem)), model{hard(0, 0, 0), &wire.EntryID{}, nil}, rand.New(rand.NewPCG(9, 10))
	for i := range 120 {
		if m, _ = step(t, random, l, m); i%3 != 0 {
			continue
		}
		must(t, l.Close())
		got, err := Salvage(disktest.On(mem), "log", m.base)
		must(t, err)
		if !m.equal(model{m.hard, m.base, got.Entries}) || got.Short != "" || got.Commit != m.hard.GetCommit() || got.Writes != l.written().write {
			t.Fatalf("after step %d the log is %v, and %d entries were salvaged, committed to %d: %s", i, m, len(got.Entries), got.Commit, got.Short)
		}
		l = openSmall(t, disktest.On(mem))
	}
	must(t, l.Close())
}

// The log has two tables and a write-ahead file, and only the last entries of that are wanted.
func TestSalvageNeedsNoMoreOfTheLogThanItReads(t *testing.T) {
	const applied, last, size = 30, 32, 4000
	mem := vfs.NewCrashableMem()
	must(t, Create(disktest.On(mem), "log"))
	for _, span := range [][2]uint64{{1, 2}, {3, 4}, {5, last}} {
		l, err := Open(disktest.On(mem), "log")
		must(t, err)
		for _, e := range run(span[0], span[1], 1, size) {
			must(t, l.Append(hard(1, 1, e.GetIndex()), []*raftpb.Entry{e}, true))
		}
		must(t, l.Close())
	}
	want := model{entries: run(applied+1, last, 1, size)}
	wanted := want.entries[0].Data
	for damage, d := range disktest.Rot(t, mem, "log", 8) {
		got, err := Salvage(d, "log", &wire.EntryID{Index: applied, Term: 1})
		must(t, err)
		if !(model{entries: got.Entries}).equal(model{entries: want.entries[:len(got.Entries)]}) {
			t.Fatalf("%s: the wrong entries were salvaged", damage)
		}
		file, _, _ := strings.Cut(damage, " ")
		before, _ := mem.UnsafeGetFileDataBuffer(file)
		after, _ := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(file)
		at := bytes.Index(before, wanted[:100]) - 100
		if spared := at < 0 || len(after) == len(before) && bytes.Equal(before[at:], after[at:]); spared && (len(got.Entries) < last-applied || got.Short != "") {
			t.Errorf("%s: %d entries were salvaged: %s", damage, len(got.Entries), got.Short)
		}
	}
}

func TestSalvageStopsWhereReplacedEntriesShowThrough(t *testing.T) {
	all := batches(t, []write{
		{hard: hard(1, 1, 2), entries: run(1, 6, 1, 10)},
		{hard: hard(2, 1, 2), entries: run(3, 4, 2, 10)},
		{hard: hard(2, 1, 6), entries: run(5, 6, 2, 10)},
	})
	got, err := Salvage(logOf(t, slices.Delete(all, 2, 3)), "log", &wire.EntryID{Index: 1, Term: 1})
	if err != nil || len(got.Entries) != 3 || got.Commit > 2 || got.Short == "" {
		t.Errorf("salvaged %+v (%v)", got, err)
	}
}

// format5 writes a log as that format did.
func format5(t *testing.T, h *raftpb.HardState, entries []*raftpb.Entry) disk.Disk {
	b, be, end := new(pebble.Batch), binary.BigEndian, 0
	for _, e := range slices.Concat([]*raftpb.Entry{{}}, entries) {
		if e.GetIndex() > 0 {
			end += unlinkedHeaderSize + len(e.Data)
		}
		value := append(be.AppendUint64(be.AppendUint64(nil, e.GetTerm()), uint64(end)), byte(e.GetType()))
		must(t, b.Set(entryKey(e.GetIndex()), append(value, e.Data...), nil))
	}
	must(t, b.Set(key(uint64(len(entries)), 2), tail{hard: hardStateOf(h)}.encode()[:unlinkedTailSize], nil))
	return logOf(t, [][]byte{b.Repr()})
}

func TestALogOfFormat5IsReadAndCarriedOn(t *testing.T) {
	for seed := range uint64(4) {
		m := model{hard(5, 7, 4), &wire.EntryID{}, slices.Concat(run(1, 3, 1, 10), run(4, 4, 2, 1), run(5, 9, 4, 10), run(10, 12, 5, 10))}
		d, random := format5(t, m.hard, m.entries), rand.New(rand.NewPCG(seed, 2))
		if got, err := Salvage(d, "log", m.base); err != nil || got.Short != "" || got.Commit != 4 || !m.equal(model{m.hard, m.base, got.Entries}) {
			t.Fatalf("salvaged %+v (%v)", got, err)
		}
		for i := range 10 {
			l := openSmall(t, d)
			if got, err := load(l); err != nil || !got.equal(m) {
				t.Fatalf("seed %d, step %d: the log is %v (%v), want %v", seed, i, got, err, m)
			}
			m, _ = step(t, random, l, m)
			must(t, l.Close())
		}
	}
}
