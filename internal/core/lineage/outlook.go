package lineage

import "go.etcd.io/raft/v3/raftpb"

// An Outlook is a Record and the entries of a new leader's log that it has yet to apply. Nodes may have been told of those already.
type Outlook struct {
	record  *Record
	tip     Mark
	digests map[uint64]uint32 // By index.
}

// Outlook begins one at the last entry applied.
func (r *Record) Outlook() *Outlook {
	return &Outlook{record: r, tip: r.tip(), digests: map[uint64]uint32{}}
}

// Foresee takes the next entry, and the rules of its batch.
func (o *Outlook) Foresee(e *raftpb.Entry, rules uint32) {
	o.tip = o.record.after(o.tip, e, rules)
	if o.tip.Index != 0 {
		o.digests[o.tip.Index] = o.tip.Digest
	}
}

// Includes is Record.Includes, as it will be if those entries commit.
func (o *Outlook) Includes(s Stamp) bool {
	if !s.madeBy(o.record.cluster) {
		return false
	}
	if digest, foreseen := o.digests[s.index()]; foreseen {
		return digest == s.digest(everyEntry)
	}
	return o.record.Includes(s)
}
