package raftlog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// ErrTrimmed means that the entry asked for is at or before the base.
var ErrTrimmed = errors.New("the entry has been cut from the log")

// Contents is what a replica needs of its log in order to start.
type Contents struct {
	Hard *raftpb.HardState
	// Base is the last entry that was cut.
	Base *wire.EntryID
	// Terms is the first entry of each term, among the entries after the base.
	Terms []*wire.EntryID
	// Entries is every entry after the one that the state has applied.
	Entries []*raftpb.Entry
}

// Load reads the Contents, for a state that has applied the given index. Append must not be running.
func (l *Log) Load(applied uint64) (Contents, error) {
	l.cutting.RLock()
	defer l.cutting.RUnlock()
	base, last := l.ends()
	if applied < base.index || applied > last.index {
		return Contents{}, disk.Corruptf("the state is at entry %d, and the log runs from %d to %d", applied, base.index, last.index)
	}
	terms, err := l.terms(base, last)
	if err != nil {
		return Contents{}, fmt.Errorf("load the log's terms: %w", err)
	}
	entries, err := l.Read(applied+1, math.MaxInt)
	if err != nil {
		return Contents{}, err
	}
	return Contents{Hard: l.HardState(), Base: base.id(), Terms: terms, Entries: entries}, nil
}

// HardState returns the latest that was written.
func (l *Log) HardState() *raftpb.HardState {
	h := l.written().hard
	return &raftpb.HardState{Term: new(h.term), Vote: new(h.vote), Commit: new(h.commit)}
}

// terms finds where each term starts with a binary search, about twenty reads for 2 GB of log.
func (l *Log) terms(base, last position) ([]*wire.EntryID, error) {
	var terms []*wire.EntryID
	for index := base.index + 1; index <= last.index; {
		first, err := l.position(index)
		if err != nil {
			return nil, err
		}
		terms = append(terms, first.id())
		index, err = l.search(index+1, last.index+1, func(p position) bool { return p.term > first.term })
		if err != nil {
			return nil, err
		}
	}
	return terms, nil
}

// Read returns consecutive entries from the given index: as many as have maxBytes of data, but at
// least one if there is one. They may not be synced yet.
func (l *Log) Read(from uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	// The iterator sees the log at one moment, whatever is cut or replaced meanwhile.
	it, err := l.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() {
		if failed := it.Close(); failed != nil {
			entries = nil
			err = fmt.Errorf("read the log from entry %d: %w", from, disk.Judge(failed))
		}
	}()
	if !it.SeekLT(entryKey(from)) {
		return nil, ErrTrimmed
	}
	for it.Next() {
		index, write, err := decodeKey(it.Key())
		next := from + uint64(len(entries))
		switch {
		case err != nil:
			return nil, err
		case write != 0 && index < next:
			continue
		case write != 0 || index != next:
			return nil, disk.Corruptf("entry %d is missing from the log", next)
		}
		maxBytes -= len(it.Value()) - entryHeaderSize
		if maxBytes < 0 && len(entries) > 0 {
			break
		}
		e, err := decodeEntry(index, it.Value())
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Holds reports whether the log has this very entry, or has it as its base.
func (l *Log) Holds(id *wire.EntryID) (bool, error) {
	l.cutting.RLock()
	defer l.cutting.RUnlock()
	if base, last := l.ends(); id.GetIndex() < base.index || id.GetIndex() > last.index {
		return false, nil
	}
	p, err := l.position(id.GetIndex())
	return err == nil && p.term == id.GetTerm(), err
}

// position reads that of an entry which must be there.
func (l *Log) position(index uint64) (position, error) {
	value, closer, err := l.db.Get(entryKey(index))
	if errors.Is(err, pebble.ErrNotFound) {
		return position{}, disk.Corruptf("entry %d is missing from the log", index)
	} else if err != nil {
		return position{}, disk.Judge(err)
	}
	defer closer.Close()
	return decodePosition(index, value)
}

// search returns the first index in [from, to) that is reached, or max(from, to) if none is. Every
// entry after one that is reached must be so too.
func (l *Log) search(from, to uint64, reached func(position) bool) (uint64, error) {
	for from < to {
		p, err := l.position(from + (to-from)/2)
		switch {
		case err != nil:
			return 0, err
		case reached(p):
			to = p.index
		default:
			from = p.index + 1
		}
	}
	return from, nil
}

// findEnds reads the base from the first record and the tail from the last.
func (l *Log) findEnds() (err error) {
	it, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() {
		if failed := it.Close(); failed != nil {
			err = disk.Judge(failed)
		}
	}()
	if !it.First() {
		return disk.Corruptf("the log has no base")
	}
	first, _, err := decodeKey(it.Key())
	if err != nil {
		return err
	}
	if l.base, err = l.position(first); err != nil {
		return err
	}
	if !it.Last() {
		return disk.Corruptf("the log has no tail")
	}
	last, write, err := decodeKey(it.Key())
	if err != nil {
		return err
	} else if write == 0 {
		return disk.Corruptf("the log has no tail")
	}
	l.tail.write = write
	if l.tail.hard, err = decodeHardState(it.Value()); err != nil {
		return err
	}
	l.tail.last, err = l.position(last)
	return err
}
