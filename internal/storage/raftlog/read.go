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

// BatchBytes is how much of a log to hold in memory at once, when all of it is verified, copied or replayed.
const BatchBytes = 32 << 20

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

// terms returns the first entry of each term, among those after the base.
func (l *Log) terms(base, last position) (terms []*wire.EntryID, err error) {
	if base.index == last.index {
		return nil, nil
	}
	err = l.look(func(v view) error {
		ends, err := v.termEnds(base.index + 1)
		start := base.index + 1
		for _, end := range ends {
			terms = append(terms, &wire.EntryID{Index: start, Term: end.term})
			start = end.index + 1
		}
		return err
	})
	return terms, err
}

// Read returns consecutive entries from the given index: as many as have maxBytes of data, but at
// least one if there is one. They may not be synced yet.
func (l *Log) Read(from uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	err = l.look(func(v view) error {
		entries, err = v.read(from, maxBytes)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the log from entry %d: %w", from, err)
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
	p, err := l.trusted(id.GetIndex())
	return err == nil && p.term == id.GetTerm(), err
}

// trusted returns the position of an entry which must be there, and must belong to the log.
func (l *Log) trusted(index uint64) (p position, err error) {
	err = l.look(func(v view) error {
		p, err = v.trusted(index)
		return err
	})
	return p, err
}

// position reads the position of an entry which must be there. It does not check that the entry belongs to the log; trusted does.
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

// search returns the first index in [from, to) for which reached is true, or max(from, to) if there is none. Once reached is true of an entry, it must
// be true of every later one.
func search(at func(uint64) (position, error), from, to uint64, reached func(position) bool) (uint64, error) {
	for from < to {
		p, err := at(from + (to-from)/2)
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

// findEnds reads the base from the first record and the tail from the last, and checks the links between them.
func (l *Log) findEnds(v view) error {
	first, err := v.first()
	if err != nil {
		return err
	}
	if l.base, err = v.trusted(first); err != nil {
		return err
	}
	if l.tail, err = v.tail(); err != nil {
		return err
	}
	l.tail.last, err = v.trusted(l.tail.last.index)
	return err
}

func (l *Log) checkNewest(v view) error { return v.checkNewest(l.written()) }

// Verify reads the whole of a log that is not being written, and checks all that any other call would.
func (l *Log) Verify() error {
	base, last := l.ends()
	for next := base.index + 1; next <= last.index; {
		entries, err := l.Read(next, BatchBytes)
		if err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return l.look(l.checkNewest)
}
