// Package raftlog keeps a server's Raft log and HardState on disk, in a Pebble database of its own.
//
// Keys only rise (see record.go), so the tables that Pebble flushes do not overlap and are never
// compacted: Trim drops whole tables from the front. Every byte is written twice, once to Pebble's
// write-ahead log and once to a table, and nothing is kept in memory for each entry.
//
// Pebble can lose a file from the middle of its history without reporting an error. view.go says how this package finds that out.
//
// One goroutine calls Append and Reset. Any may call the rest. Errors that are disk.ErrCorrupt
// quarantine the directory; a failed write or sync ends the process, through disk.Disk.
package raftlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/hosting"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// maxMemTables lets a flush lag by two seconds of the heaviest traffic before Append waits.
const maxMemTables = 4

// A Log is the entries after a base. The base is the last entry that was cut, and is (0, 0) at first.
type Log struct {
	db   *pebble.DB
	disk disk.Disk
	dir  string
	mark uint64 // See notes.go.

	// cutting is locked while the base moves. Whatever needs the base to stay where it is takes a read lock.
	cutting sync.RWMutex

	mu     sync.Mutex // Guards the rest, and is never held while the disk works.
	base   position
	tail   tail // The tail that was last written.
	synced tail // The tail that has been synced. A loss of power leaves this one, or a later one.
}

func options() *pebble.Options {
	o := &pebble.Options{
		CacheSize:                   1 << 20, // Entries are read once, in order.
		MemTableStopWritesThreshold: maxMemTables,
		DisableAutomaticCompactions: true,
		DisableTableStats:           true,
		L0StopWritesThreshold:       math.MaxInt32,
		MaxManifestFileSize:         1 << 20,
		MaxOpenFiles:                74, // The least that Pebble allows. Tables are read one after another.
		FlushSplitBytes:             math.MaxInt32,
	}
	o.TargetFileSizes[0] = 2 * disk.UsualBudget.MemTable
	o.Levels[0].BlockSize = 32 << 10
	return o
}

// Create makes an empty log in a new directory.
func Create(d disk.Disk, dir string) error {
	o := options()
	o.ErrorIfExists = true
	db, err := d.OpenPebble(dir, o)
	if err != nil {
		return fmt.Errorf("create the log: %w", err)
	}
	l := &Log{db: db}
	return errors.Join(l.Reset(&wire.EntryID{}), db.Close())
}

// Open opens the log that Create made.
func Open(d disk.Disk, dir string) (*Log, error) { return open(d, dir, options()) }

// OpenReadOnly opens a log for Load and Read, and changes nothing in it.
func OpenReadOnly(d disk.Disk, dir string) (*Log, error) {
	o := options()
	o.ReadOnly = true
	return open(d, dir, o)
}

func open(d disk.Disk, dir string, o *pebble.Options) (*Log, error) {
	o.ErrorIfNotExists = true
	db, err := d.OpenPebble(dir, o)
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	l := &Log{db: db, disk: d, dir: dir}
	err = l.look(l.findEnds)
	if err == nil && !o.ReadOnly {
		err = l.look(l.checkNewest)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), db.Close())
	}
	// Pebble flushes what it recovers, so even what a killed process left unsynced is durable now.
	l.synced = l.tail
	return l, nil
}

// Close syncs the log and closes it. No other call may be running.
func (l *Log) Close() error { return l.db.Close() }

// Append stores the HardState, unless it is nil, and the entries, which replace any at or after the
// first one's index. A crash keeps all of that or none, and keeps it only if it keeps every earlier
// call's. With sync it returns once this call and all earlier ones are durable.
func (l *Log) Append(hard *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	t := l.written()
	if hard != nil {
		t.hard = hardStateOf(hard)
	}
	b := l.db.NewBatchWithSize(batchSize(entries))
	defer b.Close()
	if len(entries) > 0 && entries[0].GetIndex() <= t.last.index {
		from := entries[0].GetIndex()
		if err := b.DeleteRange(entryKey(from), entryKey(t.last.index+1), nil); err != nil {
			return err
		}
		var err error
		if t.last, err = l.trusted(from - 1); err != nil {
			return fmt.Errorf("replace the log from entry %d: %w", from, err)
		}
	}
	for _, e := range entries {
		if e.GetIndex() != t.last.index+1 {
			panic(fmt.Sprintf("entry %d appended after %d", e.GetIndex(), t.last.index))
		}
		t.last = t.last.next(e)
		if err := putEntry(b, t.last, e); err != nil {
			return err
		}
	}
	return l.commit(b, t, sync)
}

// batchSize is room for the entries, a tail and a note, so that a batch is not copied as it grows.
func batchSize(entries []*raftpb.Entry) int {
	const recordOverhead = 80
	size := 2*recordOverhead + noteSize
	for _, e := range entries {
		size += recordOverhead + len(e.Data)
	}
	return size
}

func putEntry(b *pebble.Batch, at position, e *raftpb.Entry) error {
	op := b.SetDeferred(keySize, entryHeaderSize+len(e.Data))
	copy(op.Key, entryKey(at.index))
	encodeEntry(op.Value, at, e)
	return op.Finish()
}

// commit finishes a batch with its tail, and writes it.
func (l *Log) commit(b *pebble.Batch, t tail, sync bool) error {
	t.write++
	if err := b.Set(key(t.last.index, t.write), t.encode(), nil); err != nil {
		return err
	}
	if l.mark != 0 {
		if err := b.LogData(note(l.mark, l.SyncedWrites()), nil); err != nil {
			return err
		}
	}
	if err := b.Commit(&pebble.WriteOptions{Sync: sync}); err != nil {
		return fmt.Errorf("write the log up to entry %d: %w", t.last.index, err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail = t
	if sync {
		l.synced = t
	}
	return nil
}

// Reset durably empties the log, and makes a snapshot's last entry its base and its commit index.
func (l *Log) Reset(to *wire.EntryID) error {
	l.cutting.Lock()
	defer l.cutting.Unlock()
	t := l.written()
	b := l.db.NewBatch()
	defer b.Close()
	if err := b.DeleteRange(entryKey(0), entryKey(t.last.index+1), nil); err != nil {
		return err
	}
	base := entryID{to.Index, to.Term}
	t.last = position{entryID: base, prior: base}
	t.hard = hardStateOf(hosting.AfterSnapshot(l.HardState(), to))
	if err := putEntry(b, t.last, &raftpb.Entry{}); err != nil {
		return err
	}
	if err := l.commit(b, t, true); err != nil {
		return err
	}
	return l.cut(t.last)
}

// Trim cuts from the front of the log the synced entries that the retention does not keep, and returns the new base. It does nothing if that would
// free less than an eighth of Keep.
func (l *Log) Trim(retention hosting.Retention) (*wire.EntryID, error) {
	l.cutting.Lock()
	defer l.cutting.Unlock()
	l.mu.Lock()
	base, t := l.base, l.synced
	l.mu.Unlock()

	// What the state has flushed is committed. Anything later may be in the middle of being replaced.
	firstKept, err := search(l.position, base.index+1, min(t.last.index, retention.Flushed)+1, func(p position) bool {
		return retention.Keeps(p.index, p.end-p.start, t.last.end-p.end)
	})
	if err != nil {
		return nil, fmt.Errorf("trim the log: %w", err)
	}
	next, err := l.trusted(firstKept - 1)
	if err != nil {
		return nil, fmt.Errorf("trim the log: %w", err)
	}
	if next.end-base.end <= retention.Keep/8 {
		return base.id(), nil
	}
	return next.id(), l.cut(next)
}

// cut drops every record before the new base, in one change to Pebble's manifest.
func (l *Log) cut(base position) error {
	if base.index > 0 {
		span := pebble.KeyRange{Start: entryKey(0), End: entryKey(base.index)}
		if err := l.db.Excise(context.Background(), span); err != nil {
			return fmt.Errorf("cut the log at entry %d: %w", base.index, err)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.base = base
	return nil
}

func (l *Log) written() tail {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail
}

func (l *Log) ends() (base, last position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base, l.tail.last
}

// Bounds returns the base and the last entry. They are the same if the log is empty.
func (l *Log) Bounds() (base, last *wire.EntryID) {
	b, e := l.ends()
	return b.id(), e.id()
}

// Size is the number of bytes in the entries after the base.
func (l *Log) Size() int64 {
	base, last := l.ends()
	return last.end - base.end
}

// SyncedWrites counts the durable writes in the log's life. It never falls, even across a conflict,
// a Reset or a crash, so a record of it kept elsewhere exposes a log that has lost its end.
func (l *Log) SyncedWrites() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.synced.write
}
