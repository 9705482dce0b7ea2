package raftlog

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// The log has two kinds of record. All numbers are big-endian.
//
//	        key                      value
//	entry   index (8) | 0 (8)        term (8) | end (8) | type (1) | prior index (8) | prior term (8) | data
//	tail    index (8) | write (8)    term (8) | vote (8) | commit (8) | last term (8)
//
// An entry's end is the size of every entry up to and including it, so the size of any stretch of the
// log is a subtraction. Every write finishes with a tail, keyed by the last index and by the number of
// the write, which counts from 1. The first record is therefore the base and the last is the newest
// HardState, and no write but a conflict touches a key below an earlier write's.
//
// The last term and the priors are the links that view.go follows. Format 5 had neither, and its records are
// still read: such a tail is shorter, and such an entry lacks linkedBit in its type.
const (
	keySize         = 16
	entryHeaderSize = 33
	tailSize        = 32

	linkedBit          = 0x80
	unlinkedHeaderSize = 17
	unlinkedTailSize   = 24
)

func key(index, write uint64) []byte {
	k := binary.BigEndian.AppendUint64(make([]byte, 0, keySize), index)
	return binary.BigEndian.AppendUint64(k, write)
}

func entryKey(index uint64) []byte { return key(index, 0) }

func decodeKey(k []byte) (index, write uint64, err error) {
	if len(k) != keySize {
		return 0, 0, disk.Corruptf("the log has a key of %d bytes", len(k))
	}
	return binary.BigEndian.Uint64(k), binary.BigEndian.Uint64(k[8:]), nil
}

// An entryID names an entry. In Raft two entries with one index and one term are the same entry, and
// follow the same entries.
type entryID struct{ index, term uint64 }

func (e entryID) id() *wire.EntryID { return &wire.EntryID{Index: e.index, Term: e.term} }

// A position is where an entry stands in the log.
type position struct {
	entryID
	start, end int64
	// prior is the last entry of the term before. If the log was reset in this entry's term, it is the base that
	// it was reset to, and it is zero if the log was begun in that term in format 5.
	prior    entryID
	unlinked bool // The record is of format 5, and so has no prior.
}

func (p position) next(e *raftpb.Entry) position {
	n := position{entryID: entryID{e.GetIndex(), e.GetTerm()}, start: p.end, end: p.end + int64(entryHeaderSize+len(e.Data)), prior: p.prior}
	if n.term != p.term {
		n.prior = p.entryID
	}
	return n
}

// encodeEntry fills a value of entryHeaderSize+len(e.Data) bytes.
func encodeEntry(value []byte, at position, e *raftpb.Entry) {
	binary.BigEndian.PutUint64(value, at.term)
	binary.BigEndian.PutUint64(value[8:], uint64(at.end))
	value[16] = byte(e.GetType()) | linkedBit
	binary.BigEndian.PutUint64(value[17:], at.prior.index)
	binary.BigEndian.PutUint64(value[25:], at.prior.term)
	copy(value[entryHeaderSize:], e.Data)
}

func decodePosition(index uint64, value []byte) (position, error) {
	unlinked := len(value) >= unlinkedHeaderSize && value[16]&linkedBit == 0
	if !unlinked && len(value) < entryHeaderSize {
		return position{}, disk.Corruptf("entry %d has only %d bytes", index, len(value))
	}
	be := binary.BigEndian
	end := int64(be.Uint64(value[8:]))
	p := position{entryID: entryID{index, be.Uint64(value)}, start: end - int64(len(value)), end: end, unlinked: unlinked}
	if !unlinked {
		p.prior = entryID{be.Uint64(value[17:]), be.Uint64(value[25:])}
	}
	return p, nil
}

// data is the part of the value, at this position, that is the entry's own.
func (p position) data(value []byte) []byte {
	if p.unlinked {
		return value[unlinkedHeaderSize:]
	}
	return value[entryHeaderSize:]
}

// entry copies the entry out of the value that the position was decoded from.
func (p position) entry(value []byte) *raftpb.Entry {
	e := &raftpb.Entry{Index: new(p.index), Term: new(p.term), Type: raftpb.EntryType(value[16] &^ linkedBit).Enum()}
	if data := p.data(value); len(data) > 0 {
		e.Data = slices.Clone(data)
	}
	return e
}

type hardState struct{ term, vote, commit uint64 }

func hardStateOf(h *raftpb.HardState) hardState {
	return hardState{h.GetTerm(), h.GetVote(), h.GetCommit()}
}

// A tail is the end of the log after some write.
type tail struct {
	last  position
	hard  hardState
	write uint64
}

func (t tail) encode() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, tailSize), t.hard.term)
	value = binary.BigEndian.AppendUint64(value, t.hard.vote)
	value = binary.BigEndian.AppendUint64(value, t.hard.commit)
	return binary.BigEndian.AppendUint64(value, t.last.term)
}

// decodeTail fills in only the index and the term of the last entry's position. A tail of format 5 does not have the term either.
func decodeTail(index, write uint64, value []byte) (tail, error) {
	if len(value) != tailSize && len(value) != unlinkedTailSize {
		return tail{}, disk.Corruptf("the log's tail has %d bytes", len(value))
	}
	be := binary.BigEndian
	t := tail{hard: hardState{be.Uint64(value), be.Uint64(value[8:]), be.Uint64(value[16:])}, write: write}
	t.last = position{entryID: entryID{index: index}, unlinked: len(value) == unlinkedTailSize}
	if !t.last.unlinked {
		t.last.term = be.Uint64(value[24:])
	}
	return t, nil
}
