package keyspace

import (
	"github.com/RaduBerinde/btreemap"

	pb "tenure/api/tenure/v1"
)

// A page of events has at most this much, or this many revisions. A larger revision has a page to itself, since it may fill a frame between servers.
const pageBytes, pageRevisions = 512 << 10, 2048

// Answer completes a response, as of a term of Raft's that has been applied.
func (s *Snapshot) Answer(term uint64, response *pb.KeyspaceResponse) *pb.Answer {
	response.Term = s.Term(term)
	return &pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: response}}
}

// Query carries out a read. The caller sees to it that the snapshot is new enough.
func (s *Snapshot) Query(req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	d, response := newDraft(s, req, readAllowance[req.Effort]), &pb.KeyspaceResponse{Revision: s.revision}
	switch req.Op {
	case pb.KeyspaceRequest_EVENTS:
		page := s.Events(req.FromRevision)
		if page.Skipped > 0 { // A retired server may be too old to know of gaps, and would misnumber the events.
			page.Failure, page.OldestRevision = pb.KeyspaceResponse_COMPACTED, req.FromRevision+page.Skipped
		}
		return page
	case pb.KeyspaceRequest_LEASE_KEYS:
		response.Keys = leaseKeys(d, req.Lease)
	case pb.KeyspaceRequest_LEASES:
		response.Leases = leaseIDs(d)
	default:
		response.Txn = runTxn(d, req)
		if req.FromRevision > 0 {
			response.Keys, response.OldestRevision = s.imports.past(req.FromRevision)
			response.FirstRevision = max(1, int64(s.first))
		}
	}
	if !d.ok() {
		return &pb.KeyspaceResponse{Revision: s.revision, Failure: d.failure}
	}
	return response
}

// Events returns a page of the window. A page may begin with a gap in the revisions, and ends at the next.
func (s *Snapshot) Events(from int64) *pb.KeyspaceResponse {
	response, oldest := &pb.KeyspaceResponse{Revision: s.revision}, s.nextKept(0)
	switch {
	case from == int64(s.first) && from+1 == oldest: // Patroni watches from the revision that it has read, and not from the next.
		response.Events = [][]byte{{}}
	case from < oldest:
		return &pb.KeyspaceResponse{Revision: s.revision, Failure: pb.KeyspaceResponse_COMPACTED, OldestRevision: oldest}
	case from <= s.revision:
		response.Skipped = s.nextKept(from) - from
	}
	size := 0
	for revision, events := range s.window.Ascend(btreemap.GE(from), btreemap.Max[int64]()) {
		size += len(events)
		full := size > pageBytes && len(response.Events) > 0 || len(response.Events) == pageRevisions
		if full || revision != from+response.Skipped+int64(len(response.Events)) {
			break
		}
		response.Events = append(response.Events, events)
	}
	return response
}

// nextKept returns the window's first revision from that one on, or else the one that comes next.
func (s *Snapshot) nextKept(from int64) int64 {
	for revision := range s.window.Ascend(btreemap.GE(from), btreemap.Max[int64]()) {
		return revision
	}
	return s.revision + 1
}

func leaseKeys(d *draft, id int64) [][]byte {
	l, found := d.before.lease(id, d.scope)
	if !found {
		d.fail(pb.KeyspaceResponse_LEASE_NOT_FOUND)
	}
	if !d.spend(l.weight) {
		return nil
	}
	return d.before.keysOf(id)
}

func leaseIDs(d *draft) (ids []int64) {
	for id, l := range d.before.allLeases() {
		if !d.spend(keyWork) {
			break
		}
		if reaches(d.scope, l.Scope) {
			ids = append(ids, id)
		}
	}
	return ids
}
