package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// Salvaged is what can still be read of a log, from some entry on.
type Salvaged struct {
	// Entries are consecutive, and follow the one asked for.
	Entries []*raftpb.Entry
	// Commit is the last of them that is known to be committed, or else the one asked for.
	Commit uint64
	// Writes is how many the log is known to have had.
	Writes uint64
	// Short says why the entries end before the log did, and is empty if nothing shows that they do.
	Short string
}

// Salvage reads the entries after the given one from a log that is not open, and changes nothing. It needs no more of
// the log than those entries, so damage to the rest costs nothing. Its errors are the system's refusals to read
// some file, and come with what could be had from the others.
func Salvage(d disk.Disk, dir string, after *wire.EntryID) (Salvaged, error) {
	f := finds{from: after.GetIndex(), entries: map[uint64]find{}, commits: map[entryID]uint64{}}
	if exists, err := d.Exists(dir); !exists {
		return Salvaged{Commit: f.from, Short: "it is missing"}, err
	}
	refused := d.Sift(dir, [][]byte{entryKey(f.from), entryKey(f.from + 1)}, f.add)
	s := Salvaged{Commit: f.from, Writes: f.newest.write}
	last := f.entries[f.from]
	if given := (entryID{f.from, after.GetTerm()}); last.entryID != given {
		last = find{position: position{entryID: given}}
	}
	for {
		// A commit index is true only of the log that it was written with, so it counts only if its tail names this entry.
		s.Commit = max(s.Commit, min(last.index, max(f.commits[last.entryID], f.commits[entryID{index: last.index}])))
		next, found := f.entries[last.index+1]
		if !found || !next.follows(last) {
			break
		}
		s.Entries = append(s.Entries, next.entry)
		last = next
	}
	switch end := f.newest.last; {
	case f.newest.write == 0:
		s.Short = fmt.Sprintf("its end cannot be read, or comes before entry %d", f.from)
	case end.index != last.index, !end.unlinked && end.term != last.term:
		s.Short = fmt.Sprintf("it went on to entry %d, and cannot be followed beyond %d", end.index, last.index)
	}
	return s, refused
}

// finds are the records of a log, from an index on, gathered without regard to what was deleted.
type finds struct {
	from    uint64
	entries map[uint64]find    // The last that was written at each index.
	commits map[entryID]uint64 // The highest commit index of the tails that name each entry. One of format 5 names no term.
	newest  tail
}

type find struct {
	position
	entry *raftpb.Entry
	order uint64
}

func (f *finds) add(record disk.Sifted) {
	index, write, err := decodeKey(record.Key)
	if err != nil || index < f.from {
		return
	}
	if write == 0 {
		if p, err := decodePosition(index, record.Value); err == nil && record.Order >= f.entries[index].order {
			f.entries[index] = find{p, p.entry(record.Value), record.Order}
		}
	} else if t, err := decodeTail(index, write, record.Value); err == nil {
		f.commits[t.last.entryID] = max(f.commits[t.last.entryID], t.hard.commit)
		if write > f.newest.write {
			f.newest = t
		}
	}
}

// follows reports whether an entry was appended after the given one. If it was written earlier than that one, then it belongs to a replaced part of
// the log.
func (f find) follows(before find) bool {
	switch {
	case f.order <= before.order:
		return false
	case f.term == before.term:
		return true
	case f.unlinked:
		return before.entry != nil && f.start == before.end
	}
	return f.prior == before.entryID
}
