package world

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// A Disk is all that survives a server's crash. What it points to is never modified.
type Disk struct {
	Identity *wire.Identity
	Hard     *raftpb.HardState
	Base     *wire.EntryID // The last entry cut from the log.
	Entries  []*raftpb.Entry

	start, writes uint64 // For the sync marker.
	asides        []*pb.Aside
	volume        uint64 // Its id, or zero if it has none.

	state *store // As last flushed; nil until one is installed.
	// It came from a backup. The directory's seal gives away a copy of the files, but not of the blocks.
	copied, rolledBack bool
	lost               promises // What the server had held before it was rolled back.
}

func (d *Disk) clone() *Disk {
	clone := *d
	clone.Entries = slices.Clone(d.Entries)
	return &clone
}

// Last is the index of the log's last entry.
func (d *Disk) Last() uint64 { return d.Base.GetIndex() + uint64(len(d.Entries)) }

// Entry returns the entry at an index, or nil if the log does not have one.
func (d *Disk) Entry(index uint64) *raftpb.Entry {
	if index <= d.Base.GetIndex() || index > d.Last() {
		return nil
	}
	return d.Entries[index-d.Base.GetIndex()-1]
}

// term is zero for an index that is neither in the log nor its base.
func (d *Disk) term(index uint64) uint64 {
	if index == d.Base.GetIndex() {
		return d.Base.GetTerm()
	}
	return d.Entry(index).GetTerm()
}

func (d *Disk) append(a replica.Append) {
	d.writes++
	d.Hard = cmp.Or(a.Hard, d.Hard)
	if len(a.Entries) > 0 {
		d.Entries = append(d.Entries[:a.Entries[0].GetIndex()-d.Base.GetIndex()-1], a.Entries...)
	}
}

func (d *Disk) trim(through uint64) {
	base := &wire.EntryID{Index: through, Term: d.term(through)}
	d.Base, d.Entries = base, d.Entries[through-d.Base.Index:]
}

// install replaces the state, and the log too unless it holds the state's last entry.
func (d *Disk) install(s *store) {
	d.writes++
	d.state = s
	if d.term(s.applied.Index) == s.applied.Term {
		return
	}
	d.Hard = hosting.AfterSnapshot(d.Hard, s.applied)
	d.Base, d.Entries = s.applied, nil
}

// load reads what a replica starts from.
func (d *Disk) load() replica.Disk {
	loaded := replica.Disk{Identity: d.Identity, Volume: d.volume}
	if d.state == nil {
		return loaded
	}
	loaded.State, loaded.Hard, loaded.Base = must(state.Load(d.state)), d.Hard, d.Base
	for i, e := range d.Entries {
		if i == 0 || e.GetTerm() != d.Entries[i-1].GetTerm() {
			loaded.Terms = append(loaded.Terms, &wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()})
		}
	}
	loaded.Entries = slices.Clone(d.Entries[d.state.applied.Index-d.Base.Index:])
	return loaded
}

// must turns an error from reading a store into a panic: nothing here damages one.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A store is a state.Writer in memory.
type store struct {
	records []record // In order of key.
	applied *wire.EntryID
	digest  uint64 // The sum of the records' hashes.
}

type record struct{ key, value string }

// Digests are only ever compared with each other, so a seed that differs between runs does no harm.
var digestSeed = maphash.MakeSeed()

func (s *store) clone() *store { return &store{slices.Clone(s.records), s.applied, s.digest} }

func (s *store) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(s.records, string(key), func(r record, key string) int { return strings.Compare(r.key, key) })
}

func (s *store) Get(key []byte) (value []byte, found bool, err error) {
	if i, found := s.find(key); found {
		return []byte(s.records[i].value), true, nil
	}
	return nil, false, nil
}

func (s *store) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for i, _ := s.find(from); i < len(s.records) && s.records[i].key < string(to); i++ {
		if !visit([]byte(s.records[i].key), []byte(s.records[i].value)) {
			break
		}
	}
	return nil
}

func (s *store) Set(key, value []byte) {
	i, found := s.find(key)
	if found {
		s.digest -= maphash.Comparable(digestSeed, s.records[i])
		s.records[i].value = string(value)
	} else {
		s.records = slices.Insert(s.records, i, record{string(key), string(value)})
	}
	s.digest += maphash.Comparable(digestSeed, s.records[i])
}

func (s *store) Delete(key []byte) {
	if i, found := s.find(key); found {
		s.digest -= maphash.Comparable(digestSeed, s.records[i])
		s.records = slices.Delete(s.records, i, i+1)
	}
}
