package keyspace

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A page of events has at most this much, or this many revisions. A larger revision has a page to itself, since it may fill a frame between servers.
const pageBytes, pageRevisions = 512 << 10, 2048

// Query answers a read. The store must not change meanwhile, unless the read is of events.
func Query(store Reader, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	r := &records{from: store}
	head := r.head()
	d, response := newDraft(r, head.Revision, req, readAllowance[req.Effort]), &pb.KeyspaceResponse{Revision: head.Revision}
	switch req.Op {
	case pb.KeyspaceRequest_EVENTS:
		response = r.page(head, req.FromRevision)
		return response, r.fault
	case pb.KeyspaceRequest_LEASE_KEYS:
		response.Keys = leaseKeys(d, req.Lease)
	case pb.KeyspaceRequest_LEASES:
		response.Leases = leaseIDs(d)
	default:
		response.Txn = runTxn(d, req)
	}
	if d.failure != 0 {
		response = &pb.KeyspaceResponse{Revision: head.Revision, Failure: d.failure}
	}
	return response, r.fault
}

// page relies on the events of a revision never changing. They can only be dropped, the oldest first.
func (r *records) page(head *wire.KeyspaceHead, from int64) *pb.KeyspaceResponse {
	response := &pb.KeyspaceResponse{Revision: head.Revision}
	for size := 0; from <= head.Revision && len(response.Events) < pageRevisions; from++ {
		events, found := r.bytes(numbered(windowPrefix, from))
		if !found {
			return &pb.KeyspaceResponse{Revision: head.Revision, Failure: pb.KeyspaceResponse_COMPACTED, OldestRevision: r.head().OldestEvents}
		}
		size += len(events)
		if size > pageBytes && len(response.Events) > 0 {
			break
		}
		response.Events = append(response.Events, events)
	}
	return response
}

func leaseKeys(d *draft, id int64) [][]byte {
	lease := d.lease(id, d.scope)
	if lease == nil {
		d.fail(pb.KeyspaceResponse_LEASE_NOT_FOUND)
	}
	if !d.spend(lease.GetWeight()) {
		return nil
	}
	return d.attached(lease)
}

func leaseIDs(d *draft) (ids []int64) {
	const leaseWork = 256 << 20 / maxLeases
	d.eachLease(func(lease *wire.KeyspaceLease) bool {
		if reaches(string(d.scope), string(lease.Scope)) {
			ids = append(ids, lease.Id)
		}
		return d.spend(leaseWork)
	})
	return ids
}
