package raftlog

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/storage/disk"
)

// The log has two kinds of record. All numbers are big-endian.
//
//	        key                      value
//	entry   index (8) | 0 (8)        term (8) | end (8) | type (1) | data
//	tail    index (8) | write (8)    term (8) | vote (8) | commit (8)
//
// An entry's end is the size of every entry up to and including it, so the size of any stretch of the
// log is a subtraction. Every write finishes with a tail, keyed by the last index and by the number of
// the write, which counts from 1. The first record is therefore the base and the last is the newest
// HardState, and no write but a conflict touches a key below an earlier write's.
const (
	keySize         = 16
	entryHeaderSize = 17
	tailSize        = 24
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

// A position is where an entry stands in the log.
type position struct {
	index, term uint64
	start, end  int64
}

func (p position) next(e *raftpb.Entry) position {
	return position{e.GetIndex(), e.GetTerm(), p.end, p.end + int64(entryHeaderSize+len(e.Data))}
}

// encodeEntry fills a value of entryHeaderSize+len(e.Data) bytes.
func encodeEntry(value []byte, at position, e *raftpb.Entry) {
	binary.BigEndian.PutUint64(value, at.term)
	binary.BigEndian.PutUint64(value[8:], uint64(at.end))
	value[16] = byte(e.GetType())
	copy(value[entryHeaderSize:], e.Data)
}

func decodePosition(index uint64, value []byte) (position, error) {
	if len(value) < entryHeaderSize {
		return position{}, disk.Corruptf("entry %d has only %d bytes", index, len(value))
	}
	end := int64(binary.BigEndian.Uint64(value[8:]))
	return position{index, binary.BigEndian.Uint64(value), end - int64(len(value)), end}, nil
}

func decodeEntry(index uint64, value []byte) (*raftpb.Entry, error) {
	at, err := decodePosition(index, value)
	if err != nil {
		return nil, err
	}
	e := &raftpb.Entry{Index: new(index), Term: new(at.term), Type: raftpb.EntryType(value[16]).Enum()}
	if len(value) > entryHeaderSize {
		e.Data = slices.Clone(value[entryHeaderSize:])
	}
	return e, nil
}

type hardState struct{ term, vote, commit uint64 }

func hardStateOf(h *raftpb.HardState) hardState {
	return hardState{h.GetTerm(), h.GetVote(), h.GetCommit()}
}

func (h hardState) encode() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, tailSize), h.term)
	value = binary.BigEndian.AppendUint64(value, h.vote)
	return binary.BigEndian.AppendUint64(value, h.commit)
}

func decodeHardState(value []byte) (hardState, error) {
	if len(value) != tailSize {
		return hardState{}, disk.Corruptf("the log's tail has %d bytes", len(value))
	}
	be := binary.BigEndian
	return hardState{be.Uint64(value), be.Uint64(value[8:]), be.Uint64(value[16:])}, nil
}
