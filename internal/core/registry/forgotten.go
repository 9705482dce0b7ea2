package registry

import (
	"encoding/binary"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/queue"
	"tenure/internal/core/wire"
)

// forgotten is the little that is kept of nodes which have been forgotten, so that a late registration of theirs still has no effect.
type forgotten struct {
	// A dated registration or drain is late if it is older than this revision, at which any forgotten node last registered or was drained.
	revision uint64
	// Undated registrations are kept as hashes of name and request id, up to twice as many as the table may have names. That is about 8 MB.
	requests map[uint64]bool
	records  []*wire.Forgotten // Oldest first.
	count    int               // Of the hashes in those.
}

func (f *forgotten) refuseRegister(r *pb.RegisterRequest, known bool) *pb.Refusal {
	switch {
	case !known && r.IfNoneSince != nil && f.revision > *r.IfNoneSince:
		return pb.Refuse(pb.Reason_TOO_OLD, "node %s may have registered since revision %d, and been forgotten; ask again with a later one", r.Node, *r.IfNoneSince)
	case f.requests[hashOfRequest(r.Node, r.RequestId)]:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d began an incarnation of node %s that has been forgotten; ask with a new id", r.RequestId, r.Node)
	}
	return nil
}

// note adds a node to the record of the command that forgets it.
func (f *forgotten) note(n *lease.Node, record *wire.Forgotten) {
	f.revision = max(f.revision, n.Incarnation, n.DrainedAt)
	for _, id := range n.RetiredRequestIds {
		record.Requests = append(record.Requests, hashOfRequest(n.Name, id))
	}
	for _, r := range n.Registrations {
		if !r.Dated {
			record.Requests = append(record.Requests, hashOfRequest(n.Name, r.RequestId))
		}
	}
}

// keep adds a record, and returns the records to store. An empty one is to be deleted.
func (f *forgotten) keep(record *wire.Forgotten, limit int) (changed []*wire.Forgotten) {
	if len(record.Requests) == 0 {
		return nil
	}
	for f.count+len(record.Requests) > limit && len(f.records) > 0 {
		oldest := queue.Shift(&f.records)
		f.count -= len(oldest.Requests)
		for _, hash := range oldest.Requests {
			delete(f.requests, hash)
		}
		changed = append(changed, &wire.Forgotten{Revision: oldest.Revision})
	}
	f.load(record)
	return append(changed, &wire.Forgotten{Revision: record.Revision, Requests: slices.Clone(record.Requests)})
}

func (f *forgotten) load(record *wire.Forgotten) {
	f.records = append(f.records, record)
	f.count += len(record.Requests)
	for _, hash := range record.Requests {
		f.requests[hash] = true
	}
}

// LoadForgotten loads a stored record. The records must come in the order of their revisions.
func (t *Table) LoadForgotten(record *wire.Forgotten) { t.forgotten.load(record) }

// hashOfRequest is FNV-1a. It is stored, so it must be the same on every server.
func hashOfRequest(node string, id uint64) uint64 {
	hash := uint64(14695981039346656037)
	for _, b := range binary.BigEndian.AppendUint64([]byte(node), id) {
		hash = (hash ^ uint64(b)) * 1099511628211
	}
	return hash
}
