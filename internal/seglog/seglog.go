// Package seglog is a second Raft log, on the append-only segments of hashicorp/raft-wal, to be
// measured against raftlog.
//
// The library commits a batch of entries atomically, with one sync, but has no place in a batch for a
// HardState and does not check what it reads. So each entry carries, as its extension,
//
//	CRC-32C (4) | end (8) | commit index (8) | type (1)
//
// and the term, the vote and the base go to the library's stable store, in a transaction of their
// own, before any entry that depends on them. A conflict is likewise cut before its replacement is
// written. A crash between the two steps leaves a log that Raft accepts, though not one that any
// single Append would have left.
package seglog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/disk"
	"tenure/internal/raftlog"
	"tenure/internal/wire"
)

const extensionSize = 21

var (
	stableKey  = []byte("stable")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

type stable struct{ Term, Vote, Commit, BaseIndex, BaseTerm, BaseEnd uint64 }

// A Log has raftlog.Log's methods, and the same rules for who calls them.
type Log struct {
	wal *wal.WAL

	// The library syncs at every write, so entries wait here for an Append that asks for that.
	pending   []*raft.Log
	last, end uint64

	mu     sync.Mutex
	stable stable
}

// Open opens a log, or creates one.
func Open(dir string) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	w, err := wal.Open(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{wal: w}
	encoded, err := w.Get(stableKey)
	if err == nil && len(encoded) > 0 {
		_, err = binary.Decode(encoded, be, &l.stable)
	}
	if err == nil {
		l.last, err = w.LastIndex()
	}
	if err == nil {
		err = l.endAt(max(l.last, l.stable.BaseIndex))
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) endAt(index uint64) error {
	if l.last, l.end = index, l.stable.BaseEnd; index == l.stable.BaseIndex {
		return nil
	}
	e, err := l.get(index)
	if err == nil {
		l.end, l.stable.Commit = endOf(e), max(l.stable.Commit, be.Uint64(e.Extensions[12:]))
	}
	return err
}

func (l *Log) Close() error { return errors.Join(l.flush(), l.wal.Close()) }

func (l *Log) Append(hard *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	commit, err := l.note(hard, entries, sync)
	if err != nil {
		return err
	}
	for _, e := range entries {
		l.last, l.end = e.GetIndex(), l.end+uint64(len(e.Data))
		extension := be.AppendUint64(be.AppendUint64(make([]byte, 4, extensionSize), l.end), commit)
		record := &raft.Log{Index: l.last, Term: e.GetTerm(), Data: e.Data, Extensions: append(extension, byte(e.GetType()))}
		be.PutUint32(record.Extensions, checksum(record))
		l.pending = append(l.pending, record)
	}
	if !sync {
		return nil
	}
	return l.flush()
}

// note stores what cannot ride on the entries, and cuts a conflict.
func (l *Log) note(hard *raftpb.HardState, entries []*raftpb.Entry, sync bool) (commit uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	conflict := len(entries) > 0 && entries[0].GetIndex() <= l.last
	voted := hard != nil && (hard.GetTerm() != l.stable.Term || hard.GetVote() != l.stable.Vote)
	if conflict || voted {
		err = l.flush()
	}
	if conflict && err == nil {
		from := entries[0].GetIndex()
		err = errors.Join(l.save(), l.wal.DeleteRange(from, l.last), l.endAt(from-1))
	}
	if voted && err == nil {
		l.stable.Term, l.stable.Vote = hard.GetTerm(), hard.GetVote()
		err = l.save()
	}
	if hard != nil {
		l.stable.Commit = hard.GetCommit()
	}
	if sync && len(entries) == 0 && err == nil {
		err = errors.Join(l.flush(), l.save())
	}
	return l.stable.Commit, err
}

func (l *Log) save() error {
	encoded, err := binary.Append(nil, be, l.stable)
	if err != nil {
		return err
	}
	return l.wal.Set(stableKey, encoded)
}

func (l *Log) flush() error {
	err := l.wal.StoreLogs(l.pending)
	l.pending = l.pending[:0]
	return err
}

func checksum(e *raft.Log) uint32 {
	sum := crc32.Checksum(be.AppendUint64(be.AppendUint64(nil, e.Index), e.Term), castagnoli)
	return crc32.Update(crc32.Update(sum, castagnoli, e.Extensions[4:]), castagnoli, e.Data)
}

func endOf(e *raft.Log) uint64 { return be.Uint64(e.Extensions[4:]) }

func (l *Log) get(index uint64) (*raft.Log, error) {
	e := new(raft.Log)
	if err := l.wal.GetLog(index, e); err != nil {
		return nil, disk.Judge(fmt.Errorf("read entry %d: %w", index, err))
	}
	if len(e.Extensions) != extensionSize || be.Uint32(e.Extensions) != checksum(e) {
		return nil, disk.Corruptf("entry %d has the wrong checksum", index)
	}
	return e, nil
}

// Read returns only entries that are synced.
func (l *Log) Read(from uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	if from <= l.base().Index {
		return nil, raftlog.ErrTrimmed
	}
	last, err := l.wal.LastIndex()
	for ; err == nil && from <= last; from++ {
		e, err := l.get(from)
		if err != nil {
			return nil, err
		}
		if maxBytes -= len(e.Data); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: raftpb.EntryType(e.Extensions[20]).Enum(), Data: e.Data})
	}
	return entries, err
}

func (l *Log) base() *wire.EntryID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &wire.EntryID{Index: l.stable.BaseIndex, Term: l.stable.BaseTerm}
}

func (l *Log) Trim(synced, needed uint64, keepBytes, limitBytes int64) (*wire.EntryID, error) {
	base := l.base()
	index, err := l.wal.LastIndex()
	if err != nil || index <= base.Index {
		return base, err
	}
	last, err := l.get(index)
	if err != nil {
		return nil, err
	}
	var cut *raft.Log
	for from, to := base.Index+1, min(synced, index)+1; from < to; {
		e, err := l.get(from + (to-from)/2)
		if err != nil {
			return nil, err
		}
		if after := int64(endOf(last) - endOf(e)); after < keepBytes || e.Index > needed && after+int64(len(e.Data)) <= limitBytes {
			to = e.Index
		} else {
			cut, from = e, e.Index+1
		}
	}
	l.mu.Lock()
	if cut == nil || int64(endOf(cut)-l.stable.BaseEnd) <= keepBytes/8 {
		l.mu.Unlock()
		return base, nil
	}
	l.stable.BaseIndex, l.stable.BaseTerm, l.stable.BaseEnd = cut.Index, cut.Term, endOf(cut)
	err = l.save()
	l.mu.Unlock()
	return l.base(), errors.Join(err, l.wal.DeleteRange(0, cut.Index))
}
