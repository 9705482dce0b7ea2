package judge

import (
	"slices"
	"sort"

	"tenure/verify/history"
)

// Each key is a register whose reads name their write, which can be checked without a search
// (Gibbons and Korach, "Testing shared memories", 1997). A version must be in place by the time its
// first request ends, and stay until its last one begins. If that is a real stretch of time the version
// is lasting, and no other may come inside it. Otherwise it is fleeting, and needs just one moment that
// is inside no such stretch. Tenures only narrow the time in which each write can have happened.

// A version is one value of a key, with the steps that wrote and read it.
type version struct {
	write *step // Nil for the initial value.
	reads []*step
	// written is the latest that the write can have happened.
	written deadline
	// The version is in place by `by`, and still there at `until`, as the step `last` shows.
	by, until moment
	last      *step
}

func (v *version) lasting() bool { return v.by.before(v.until) }

// evidence returns the requests that fix the version's two moments.
func (v *version) evidence() []*history.Op {
	ops := slices.Clone(v.written.because)
	if v.write != nil {
		ops = append(ops, v.write.op)
	}
	return append(ops, v.last.op)
}

// registers groups each key's steps into versions, and has each write's tenure begin before the write
// was first seen.
func (s *shard) registers() ([][]*version, *Violation) {
	type name struct {
		key   int
		value history.Value
	}
	registers, named := make([][]*version, len(s.initial)), map[name]*version{}
	add := func(n name, v *version) {
		named[n], registers[n.key] = v, append(registers[n.key], v)
	}
	for key, value := range s.initial {
		add(name{key, value}, &version{written: deadline{at: always}})
	}
	for _, st := range s.steps {
		if st.action == write {
			add(name{st.key, st.value}, &version{write: st, written: deadline{st.latest, []*history.Op{st.op}}})
		}
	}
	for _, st := range s.steps {
		if st.action != read {
			continue
		}
		v := named[name{st.key, st.value}]
		switch {
		case v == nil && st.value == history.Absent:
			return nil, new(violation(LostWrite, []*history.Op{st.op}, "preloaded key %d of shard %d is gone", st.op.Key, s.id))
		case v == nil:
			return nil, new(violation(Linearizability, []*history.Op{st.op},
				"key %d of shard %d had a value that was refused, or never written", st.op.Key, s.id))
		case v.write != nil && st.latest < v.write.earliest:
			return nil, new(violation(Linearizability, []*history.Op{st.op, v.write.op},
				"key %d of shard %d had a value before it was written", st.op.Key, s.id))
		case v.written.lower(st.latest, st.op):
			s.tenures[s.tenureOf(v.write.token)].began.lower(st.latest, v.write.op, st.op)
		}
		v.reads = append(v.reads, st)
	}
	return registers, nil
}

// placeVersions places the writes and reads of one key. The tenures' deadlines are settled.
func (s *shard) placeVersions(versions []*version) *Violation {
	var lasting, fleeting []*version
	for _, v := range versions {
		if s.bound(v); v.lasting() {
			lasting = append(lasting, v)
		} else {
			fleeting = append(fleeting, v)
		}
	}
	slices.SortFunc(lasting, func(a, b *version) int { return a.by.compare(b.by) })
	for i, v := range lasting {
		if i > 0 && v.by.before(lasting[i-1].until) {
			return s.overwritten(lasting[i-1], v)
		}
		v.place(v.by, rankLasting)
	}
	for _, v := range fleeting {
		at := v.by
		i := sort.Search(len(lasting), func(i int) bool { return !lasting[i].by.before(at) }) - 1
		if i >= 0 && at.before(lasting[i].until) {
			// Too late: it has to come just before the lasting version.
			if at = lasting[i].by; at.before(v.until) {
				return s.overwritten(lasting[i], v)
			}
		}
		v.place(at, rankFleeting)
	}
	return nil
}

// bound works out a version's two moments.
func (s *shard) bound(v *version) {
	v.by = moment{always, beforeTenures}
	v.until = v.by
	if w := v.write; w != nil {
		i := s.tenureOf(w.token)
		t := s.tenures[i]
		v.written.lower(t.ended.at, t.ended.because...)
		v.by, v.until, v.last = moment{v.written.at, i}, moment{max(w.earliest, t.began.at), i}, w
	}
	for _, st := range v.reads {
		if m := (moment{st.earliest, beforeTenures}); v.until.before(m) {
			v.until, v.last = m, st
		}
	}
}

func (v *version) place(at moment, rank rank) {
	if v.write != nil {
		v.write.place = place{moment: at, rank: rank, version: v.write.value}
	}
	for _, st := range v.reads {
		st.place = place{moment: at, rank: rank, version: st.value, isRead: true}
		if begins := (moment{st.earliest, beforeTenures}); at.before(begins) {
			st.place.moment = begins
		}
	}
}

// overwritten reports that old was read although newer must have come between its write and that read.
func (s *shard) overwritten(old, newer *version) *Violation {
	proof, read := append(old.evidence(), newer.evidence()...), old.last.op
	if read.Flags&history.Final != 0 {
		return new(violation(LostWrite, proof, "key %d of shard %d ended with a value that had been overwritten", read.Key, s.id))
	}
	return new(violation(Linearizability, proof, "a read of key %d of shard %d returned a value that had been overwritten", read.Key, s.id))
}
