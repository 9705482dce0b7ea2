package succession

import (
	"math"
	"slices"
	"strings"
)

// A bare number does not say which history it is of. A former primary whose writes were given up can give the same numbers as one
// that has been rebuilt and is rightly the furthest. So a grant marks each replica that was absent or ahead as proven only up to the
// winner's number. No mark ends because a number rose, was near, or caught up: journal/leases/epochs-and-quorums.md has the loss that each allows.

// A Mark says up to which offset a replica is known to have the shard's history.
type Mark struct {
	Node     string
	ProvenTo uint64
}

// Whole is the ProvenTo of a replica that is not in doubt. The record still names it, so that the next
// grant can mark it even if its node has been forgotten.
const Whole = math.MaxUint64

// maxNames bounds the marks of a record, and its restarts. It is twice as many as may stand for a
// shard, so any further names are of nodes that are long gone.
const maxNames = 128

func (r *Record) findMark(node string) (int, bool) {
	return slices.BinarySearchFunc(r.Marks, node, func(m Mark, node string) int { return strings.Compare(m.Node, node) })
}

// ProvenTo returns the offset of a replica's mark, or Whole.
func (r *Record) ProvenTo(node string) uint64 {
	if i, found := r.findMark(node); found {
		return r.Marks[i].ProvenTo
	}
	return Whole
}

// Names reports whether the record has a mark for a replica, or remembers it.
func (r *Record) Names(node string) bool {
	_, found := r.findMark(node)
	return found
}

// HasMark reports whether a replica is marked.
func (r *Record) HasMark(node string) bool { return r.ProvenTo(node) != Whole }

// Marked reports whether any replica has a mark.
func (r *Record) Marked() bool {
	return slices.ContainsFunc(r.Marks, func(m Mark) bool { return m.ProvenTo != Whole })
}

// Proven returns how much of a replica's offset is known to be of the shard's history (line 10).
func (r *Record) Proven(node string, reading Reading) uint64 {
	if r.Disproves(reading) {
		return reading.Offset
	}
	return min(reading.Offset, r.ProvenTo(node))
}

// Disproves reports whether a reading shows by itself that its replica is on no fork, so that the replica's mark does not apply to it.
func (r *Record) Disproves(reading Reading) bool {
	return reading.Kind == Ordered || reading.Kind == Paired && reading.Epoch >= r.MarkedAt
}

// Prove is told that a replica follows the holder of a token or a later one. It ends the replica's
// mark if that token is recent enough, and reports whether it did.
func (r *Record) Prove(node string, token uint64) bool {
	if token < r.MarkedAt || !r.HasMark(node) {
		return false
	}
	r.setMark(node, Whole)
	return true
}

// Remember keeps the name of a replica that the table is about to lose sight of. The replica may come back with writes that a later winner lacks.
func (r *Record) Remember(node string) {
	if !r.Names(node) && len(r.Marks) < maxNames {
		r.setMark(node, Whole)
	}
}

func (r *Record) setMark(node string, provenTo uint64) {
	r.Marks = slices.Clone(r.Marks)
	if i, found := r.findMark(node); found {
		r.Marks[i].ProvenTo = provenTo
	} else {
		r.Marks = slices.Insert(r.Marks, i, Mark{node, provenTo})
	}
}

// mark is called for a grant that bare numbers have decided. It marks each replica that may have writes which the winner lacks.
func (r *Record) mark(g Grant) {
	for _, node := range g.Replicas {
		if !r.Names(node) {
			r.setMark(node, Whole)
		}
	}
	hasAll := g.First || r.Final && g.Parted == g.Offset && g.Parted >= r.Known.Offset
	r.Marks = slices.Clone(r.Marks)
	for i := range r.Marks {
		m := &r.Marks[i]
		if m.Node != g.Winner && (m.ProvenTo != Whole || !hasAll && !slices.Contains(g.Covered, m.Node)) {
			m.ProvenTo = min(m.ProvenTo, g.Parted)
		}
	}
	for len(r.Marks) > maxNames/2+len(g.Replicas) {
		gone := slices.IndexFunc(r.Marks, func(m Mark) bool { return !slices.Contains(g.Replicas, m.Node) })
		r.Marks = slices.Delete(r.Marks, gone, gone+1)
	}
	r.MarkedAt = g.Token
}
