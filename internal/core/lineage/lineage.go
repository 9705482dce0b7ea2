// Package lineage lets a cluster tell whether its history includes the one that a node was told of.
//
// Servers that have been put back in time together cannot know it. They use the lost indexes and revisions again, and perhaps
// the lost terms, so no number tells the two histories apart. A digest does: each entry's covers that entry and all before it.
// Every answer carries a Stamp with the digest of the last entry applied, and a node sends its latest with every call.
//
// To keep every digest would take room without bound. So a Record has three series of marks, and keeps the newest of each:
//
//	every entry               7 minutes' worth, at the 300 entries a second of a whole fleet's writes
//	every 256th               31 hours' worth
//	the start of each term    for 65,536 elections
//
// A stamp has the last digest of each series. One that is too old for the first series is judged by the others, which
// notice any fork that began with an election, or that lost 256 entries. A stamp of this history is never refused.
package lineage

import (
	"encoding/binary"
	"hash/crc32"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// A Series is a choice of entries whose digests are kept.
type Series uint8

const (
	everyEntry Series = iota
	everyStride
	everyTerm
	allSeries // How many there are.
)

const (
	stride = 256
	// So many marks of each series are kept, in 2 MB.
	keptMarks = 1 << 17
)

// A digest guards against accidents, and not forgery: whoever forges a stamp harms only itself.
var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Mark is the digest of a history up to an entry.
type Mark struct {
	Index  uint64
	Digest uint32
	Series Series
	// The entry is only Raft's, or a step of a reshape.
	Bare bool
}

// Changes are the marks to store, and then those to delete.
type Changes struct{ Added, Dropped []Mark }

// A Record is what a state knows of its own history. It is the same on every server that has applied the same entries.
type Record struct {
	cluster uint32            // A digest of the cluster's id.
	marks   [allSeries][]Mark // Oldest first. All are empty until the digests begin, and none afterwards.
	keep    int
	changes Changes
}

// New returns a record with no marks, which Load may fill.
func New(cluster string) *Record { return &Record{cluster: digestOfCluster(cluster), keep: keptMarks} }

func digestOfCluster(id string) uint32 { return crc32.Checksum([]byte(id), castagnoli) }

// Load takes the stored marks of each series in order, and reports whether this is one that a Record can have made.
func (r *Record) Load(m Mark) bool {
	if m.Series >= allSeries || m.Series == everyEntry && r.begun() && m.Index != r.tip().Index+1 {
		return false
	}
	r.marks[m.Series] = append(r.marks[m.Series], m)
	return true
}

func (r *Record) begun() bool { return len(r.marks[everyEntry]) > 0 }

// tip is zero until the digests begin.
func (r *Record) tip() Mark { return r.last(everyEntry) }

func (r *Record) last(s Series) Mark {
	if len(r.marks[s]) == 0 {
		return Mark{}
	}
	return r.marks[s][len(r.marks[s])-1]
}

// after returns the mark that follows a tip, given the next entry and the rules of its batch. It is zero until the digests begin.
func (r *Record) after(tip Mark, e *raftpb.Entry, rules uint32) Mark {
	if tip.Index == 0 {
		if predatesDigests(rules) {
			return Mark{}
		}
		tip.Digest = r.cluster
	}
	digest := crc32.Update(tip.Digest, castagnoli, binary.BigEndian.AppendUint64(nil, e.GetTerm()))
	return Mark{Index: e.GetIndex(), Digest: crc32.Update(digest, castagnoli, e.Data), Bare: hasNoRules(rules)}
}

// Extend takes the next entry, the rules of its batch if it has one, and the term of the entry before.
func (r *Record) Extend(e *raftpb.Entry, rules uint32, termBefore uint64) {
	first, m := !r.begun(), r.after(r.tip(), e, rules)
	if m.Index == 0 {
		return
	}
	r.add(everyEntry, m)
	if first || m.Index%stride == 0 {
		r.add(everyStride, m)
	}
	// A term's first entry is empty, and may be the same in two histories. Its first batch of commands has a number that its leader drew.
	if first || e.GetTerm() != termBefore || r.last(everyTerm).Bare && !m.Bare {
		r.add(everyTerm, m)
	}
}

func (r *Record) add(s Series, m Mark) {
	m.Series = s
	r.marks[s] = append(r.marks[s], m)
	r.changes.Added = append(r.changes.Added, m)
	if len(r.marks[s]) > r.keep {
		r.changes.Dropped = append(r.changes.Dropped, r.marks[s][0])
		r.marks[s] = r.marks[s][1:]
	}
}

// TakeChanges returns what Extend has done since the last call.
func (r *Record) TakeChanges() Changes {
	taken := r.changes
	r.changes = Changes{}
	return taken
}

// Includes reports whether the stamp's history is a beginning of ours, as far as the marks can tell. A state that has yet
// to apply all that is committed may lack a stamp, and have lost nothing.
func (r *Record) Includes(s Stamp) bool {
	if !s.madeBy(r.cluster) || !r.begun() || s.index() > r.tip().Index {
		return false
	}
	if recent := r.marks[everyEntry]; s.index() >= recent[0].Index {
		return recent[s.index()-recent[0].Index].Digest == s.digest(everyEntry)
	}
	return r.agrees(everyStride, s) && r.agrees(everyTerm, s)
}

// agrees reports whether a series has nothing against a stamp.
func (r *Record) agrees(series Series, s Stamp) bool {
	marks := r.marks[series]
	later := sort.Search(len(marks), func(i int) bool { return marks[i].Index > s.index() })
	if later == 0 {
		return len(marks) >= r.keep // Its mark may have been dropped. Otherwise our digests began after the stamp was made.
	}
	return marks[later-1].Digest == s.digest(series)
}

// A Relation is how another server's history stands to ours.
type Relation uint8

const (
	// Unopposed is a beginning of ours, or there is no stamp to tell by.
	Unopposed Relation = iota
	// Ahead is longer, so only the other server can compare the two.
	Ahead
	// Parted has committed another entry than we have.
	Parted
)

// Compare takes a server's stamp, and the revision that we have reached. No history's revision ever falls. An accepted loss raises
// ours above those of the lost history, so from then on we can tell that one however long it is.
func (r *Record) Compare(s Stamp, revision uint64) Relation {
	switch {
	case !r.begun(), r.Includes(s), !s.madeBy(r.cluster):
		return Unopposed
	case s.index() > r.tip().Index && s.Revision() >= revision:
		return Ahead
	}
	return Parted
}
