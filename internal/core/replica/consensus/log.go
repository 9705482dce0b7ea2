package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

const (
	defaultLogCache = 16 << 20 // Two seconds of Harrowgate's writes. A follower further behind is served from disk.
	maxPages        = 8        // One for each server that could be catching up at once.
	entryOverhead   = 128      // Bytes of memory beside an entry's data.
)

// memoryLog is the raft.Storage. It has the term of every entry on disk, but the entries only of the
// tail, which includes all that are not yet applied. Raft asks for older ones only to send them to a
// follower. It is told that they are gone, while they are fetched for the next time that it asks.
type memoryLog struct {
	hard    *raftpb.HardState
	initial *raftpb.ConfState
	base    *wire.EntryID   // The last entry cut from the disk.
	terms   []*wire.EntryID // Where each term starts.
	steps   []step          // The configuration entries.
	last    uint64

	tail      []*raftpb.Entry // Ends at last.
	tailBytes int
	pages     [][]*raftpb.Entry // Fetched entries. They are applied, so they cannot change.
	fetching  []uint64
	wanted    []uint64
}

func newMemoryLog(disk Log, applied *wire.EntryID, config *pb.Configuration) *memoryLog {
	l := &memoryLog{
		initial: membership.ConfState(config),
		base:    disk.Base, terms: slices.Clone(disk.Terms), last: applied.Index,
	}
	term, vote := disk.Hard.GetTerm(), disk.Hard.GetVote()
	if term < applied.Term { // A snapshot came from a term that we had not seen.
		term = applied.Term
		vote = raft.None
	}
	commit := max(disk.Hard.GetCommit(), applied.Index, l.provenBy(disk.Entries))
	l.hard = &raftpb.HardState{Term: new(term), Vote: new(vote), Commit: new(commit)}
	l.append(disk.Entries)
	return l
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hard, l.initial, nil
}
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.last, nil }

// Snapshot never has one. A server that needs a snapshot hears so in gossip, and fetches it itself.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	}
	after := sort.Search(len(l.terms), func(i int) bool { return l.terms[i].Index > index })
	if index == l.base.Index || after == 0 {
		return l.base.Term, nil
	}
	return l.terms[after-1].Term, nil
}

func (l *memoryLog) idAt(index uint64) *wire.EntryID {
	term, _ := l.Term(index)
	return &wire.EntryID{Index: index, Term: term}
}

func (l *memoryLog) holds(id *wire.EntryID) bool {
	term, err := l.Term(id.GetIndex())
	return err == nil && term == id.GetTerm()
}

func (l *memoryLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if entries := cut(l.tail, lo, hi, maxSize); entries != nil {
		return entries, nil
	}
	for _, page := range l.pages {
		if entries := cut(page, lo, hi, maxSize); entries != nil {
			return entries, nil
		}
	}
	if !slices.Contains(l.fetching, lo) && len(l.fetching) < maxPages {
		l.fetching = append(l.fetching, lo)
		l.wanted = append(l.wanted, lo)
	}
	return nil, raft.ErrCompacted
}

// cut returns the entries from lo, at least one if it is there, and no more than hi and maxSize allow.
func cut(entries []*raftpb.Entry, lo, hi, maxSize uint64) []*raftpb.Entry {
	from, found := slices.BinarySearchFunc(entries, lo, func(e *raftpb.Entry, index uint64) int { return cmp.Compare(e.GetIndex(), index) })
	if !found {
		return nil
	}
	to := from + 1
	for size := uint64(SizeOf(entries[from])); to < len(entries) && entries[to].GetIndex() < hi; to++ {
		size += uint64(SizeOf(entries[to]))
		if size > maxSize {
			break
		}
	}
	return entries[from:to:to]
}

// SizeOf is the memory that entries take.
func SizeOf(entries ...*raftpb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + entryOverhead
	}
	return size
}

// append adds entries, in place of any that it had from their first index on.
func (l *memoryLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	if first > l.last+1 {
		panic(fmt.Sprintf("entry %d appended after %d", first, l.last))
	}
	l.noteSteps(entries)
	if first <= l.last {
		keep := len(l.tail) - int(l.last+1-first)
		l.tailBytes -= SizeOf(l.tail[keep:]...)
		l.tail = slices.Clone(l.tail[:keep]) // Raft may still hold the old slice.
	}
	l.terms = slices.DeleteFunc(l.terms, func(t *wire.EntryID) bool { return t.Index >= first })
	for _, e := range entries {
		if len(l.terms) == 0 || l.terms[len(l.terms)-1].Term != e.GetTerm() {
			l.terms = append(l.terms, &wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()})
		}
	}
	l.tail = append(l.tail, entries...)
	l.tailBytes += SizeOf(entries...)
	l.last = entries[len(entries)-1].GetIndex()
}

// evict drops applied entries from memory while the tail is over its size.
func (l *memoryLog) evict(applied uint64, size int) {
	for l.tailBytes > size && l.tail[0].GetIndex() <= applied {
		l.tailBytes -= SizeOf(l.tail[0])
		l.tail = l.tail[1:]
	}
}

// TakeFetches asks the host for the entries that Raft has wanted and not found.
func (n *nodeLog) TakeFetches() {
	if len(n.log.wanted) == len(n.log.fetching) {
		n.fetchedAt = n.env.Now // None was under way before.
	}
	n.env.Out.Fetches = n.log.wanted
	n.log.wanted = nil
}

// Fetched takes entries read from the log, or none if they have been trimmed.
//
// The read saw the log as it was when it began, and any entry that was not committed then may have been replaced since. One that has our
// term for its index is ours, and if that is applied it stays so.
func (n *nodeLog) Fetched(from uint64, entries []*raftpb.Entry) {
	l := n.log
	n.fetchedAt = n.env.Now
	l.fetching = slices.DeleteFunc(l.fetching, func(index uint64) bool { return index == from })
	unsure := func(e *raftpb.Entry) bool {
		return e.GetIndex() > n.applied || !l.holds(&wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()})
	}
	if i := slices.IndexFunc(entries, unsure); i >= 0 {
		entries = entries[:i]
	}
	if len(entries) > 0 {
		l.pages = append(l.pages[max(0, len(l.pages)+1-maxPages):], entries)
	}
}

// Trimmed notes that the log on disk now starts after base.
func (n *nodeLog) Trimmed(base *wire.EntryID) {
	l := n.log
	if base.Index <= l.base.Index {
		return
	}
	if base.Index > n.applied {
		panic(fmt.Sprintf("the log is trimmed through entry %d, and only %d is applied", base.Index, n.applied))
	}
	l.base = base
	l.pages = nil
	l.terms = slices.DeleteFunc(l.terms, func(t *wire.EntryID) bool { return t.Index <= base.Index })
}

// Unapplied returns the next entries from an index that has not been applied, up to about so many bytes.
func (n *nodeLog) Unapplied(from uint64, bytes uint64) []*raftpb.Entry {
	return cut(n.log.tail, from, n.log.last+1, bytes)
}

func (n *nodeLog) Base() uint64                    { return n.log.base.Index }
func (n *nodeLog) Last() uint64                    { return n.log.last }
func (n *nodeLog) End() *wire.EntryID              { return n.log.idAt(n.log.last) }
func (n *nodeLog) Holds(id *wire.EntryID) bool     { return n.log.holds(id) }
func (n *nodeLog) IDAt(index uint64) *wire.EntryID { return n.log.idAt(index) }
