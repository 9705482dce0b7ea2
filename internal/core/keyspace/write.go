package keyspace

import (
	"cmp"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

const (
	// The window has the events of this many revisions, or this many bytes of them, whichever is less. That is over a
	// minute of 5,000 Patroni clusters of three, whose members each write once in ten seconds.
	windowRevisions, windowBytes = 100_000, 64 << 20
	// Every server has each lease in memory, at about 100 bytes.
	maxLeases = 1 << 20
)

// Growth is about the most that a call can add to the records that count against the quota.
func Growth(r *pb.KeyspaceRequest) int64 {
	const record = 128
	switch r.GetOp() {
	case pb.KeyspaceRequest_PUT:
		return record + 16*min(int64(len(r.Txn)), 1<<10) + 2*int64(len(r.Txn)) // Each key may be twice there, and small ones many.
	case pb.KeyspaceRequest_GRANT:
		return record
	}
	return 0
}

// A Storer carries out the keyspace's part of one update, in the order of the log.
type Storer struct {
	records
	to      Writer
	head    *wire.KeyspaceHead
	changes Changes
}

// Changes is what an update has done, for the replica's Leases.
type Changes struct {
	Revision int64 // Zero if the update had nothing for the keyspace.
	// In order. A lease that has ended has only its id.
	Leases []*wire.KeyspaceLease
	// Each one, whatever came of it.
	Revokes []Revoke
}

// A Revoke is a command that may end a lease. A lapse has no scope.
type Revoke struct {
	Lease int64
	Scope string
}

func NewStorer(w Writer) *Storer { return &Storer{records: records{from: w}, to: w} }

// begin spares the updates that have nothing for the keyspace from reading its head.
func (s *Storer) begin() {
	if s.head == nil {
		s.head = s.records.head()
	}
}

// Finish must come last. After an error, nothing that was written may be kept, and no answer sent.
func (s *Storer) Finish() (Changes, error) {
	if s.head != nil {
		s.changes.Revision = s.head.Revision
		s.to.Set(headKey, wire.Encode(s.head))
	}
	return s.changes, s.fault
}

// Write carries out a request, unless a copy of it has been before. The serial is a number that no other command has.
func (s *Storer) Write(req *pb.KeyspaceRequest, serial uint64, overQuota bool) *pb.KeyspaceResponse {
	s.begin()
	switch req.Op {
	case pb.KeyspaceRequest_OPEN_SESSION:
		return &pb.KeyspaceResponse{Revision: s.head.Revision, Session: s.openSession(serial)}
	case pb.KeyspaceRequest_REVOKE:
		s.changes.Revokes = append(s.changes.Revokes, Revoke{req.Lease, string(req.Scope)})
	}
	return s.once(req, serial, func() *pb.KeyspaceResponse {
		d, response := newDraft(&s.records, s.head.Revision, req, writeAllowance[req.Effort]), &pb.KeyspaceResponse{}
		switch {
		case overQuota:
			d.fail(pb.KeyspaceResponse_NO_SPACE)
		case req.Op == pb.KeyspaceRequest_GRANT:
			s.grant(d, req, serial)
		case req.Op == pb.KeyspaceRequest_REVOKE:
			s.revoke(d, s.lease(req.Lease, req.Scope))
		default:
			response.Txn = runTxn(d, req)
			s.commit(d)
		}
		response.Failure = d.failure
		response.Revision = s.head.Revision
		return response
	})
}

// Lapse ends a lease that has run out. Its id may have been revoked and granted again since the leader looked.
func (s *Storer) Lapse(l *wire.Lapse) {
	s.begin()
	s.changes.Revokes = append(s.changes.Revokes, Revoke{Lease: l.Lease})
	if lease := s.lease(l.Lease, nil); lease != nil && lease.Serial == l.Serial {
		s.revoke(newDraft(&s.records, s.head.Revision, nil, maxLeaseWeight), lease)
	}
}

// Raise takes a restored keyspace past every revision that an earlier cluster issued. Whoever watches from one of those
// has missed the return to the backup, and is told that it is compacted.
func (s *Storer) Raise(revision uint64) {
	s.begin()
	s.head.Revision = max(s.head.Revision, int64(revision))
	s.head.OldestEvents = s.head.Revision
	s.head.WindowBytes = 0
	s.remember(nil) // Patroni watches from the revision that it has read, and not from the next.
}

func (s *Storer) grant(d *draft, req *pb.KeyspaceRequest, serial uint64) {
	switch {
	case req.Lease == 0, req.Ttl == 0:
		d.fail(pb.KeyspaceResponse_MALFORMED)
	case s.lease(req.Lease, nil) != nil:
		d.fail(pb.KeyspaceResponse_LEASE_EXISTS)
	case s.head.Leases >= maxLeases:
		d.fail(pb.KeyspaceResponse_NO_SPACE)
	default:
		s.head.Leases++
		s.setLease(&wire.KeyspaceLease{Id: req.Lease, Ttl: req.Ttl, Serial: serial, Scope: req.Scope})
	}
}

func (s *Storer) setLease(lease *wire.KeyspaceLease) {
	s.to.Set(numbered(leasePrefix, lease.Id), wire.Encode(lease))
	s.changes.Leases = append(s.changes.Leases, lease)
}

func (s *Storer) revoke(d *draft, lease *wire.KeyspaceLease) {
	if lease == nil {
		d.fail(pb.KeyspaceResponse_LEASE_NOT_FOUND)
		return
	}
	if lease.Weight > d.allowance {
		d.fail(pb.KeyspaceResponse_NEEDS_EFFORT)
		return
	}
	for _, key := range s.attached(lease) {
		if kv := d.stored(key); kv.GetLease() == lease.Id {
			d.delete(kv)
		} else {
			s.corrupt(recordOf(key))
		}
	}
	s.commit(d)
	s.head.Leases--
	s.to.Delete(numbered(leasePrefix, lease.Id))
	s.changes.Leases = append(s.changes.Leases, &wire.KeyspaceLease{Id: lease.Id})
}

// commit writes a draft that has succeeded, and gives it a revision if it has changed any key.
func (s *Storer) commit(d *draft) {
	if !d.ok() || len(d.events) == 0 {
		return
	}
	for _, e := range d.events {
		s.apply(e)
	}
	for _, lease := range d.burdened() {
		s.setLease(lease)
	}
	s.head.Revision++
	s.remember(asWatched(d.events))
}

// asWatched gives a key that one revision both puts and deletes its PrevKv from before that revision, as etcd does.
func asWatched(events []*mvccpb.Event) []*mvccpb.Event {
	if len(events) == 1 {
		return events
	}
	before := map[string]*mvccpb.KeyValue{}
	for _, e := range events {
		if prev, again := before[string(e.Kv.Key)]; !again {
			before[string(e.Kv.Key)] = e.PrevKv
		} else if e.Type == mvccpb.Event_DELETE {
			e.PrevKv = prev
		}
	}
	return events
}

func (s *Storer) apply(e *mvccpb.Event) {
	kv := e.Kv
	if was, is := e.PrevKv.GetLease(), kv.Lease; was != is {
		if was != 0 {
			s.to.Delete(append(numbered(attachedPrefix, was), kv.Key...))
		}
		if is != 0 {
			s.to.Set(append(numbered(attachedPrefix, is), kv.Key...), nil)
		}
	}
	if e.Type == mvccpb.Event_DELETE {
		s.to.Delete(recordOf(kv.Key))
		return
	}
	record := &mvccpb.KeyValue{CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Value: kv.Value, Lease: kv.Lease}
	s.to.Set(recordOf(kv.Key), wire.Encode(record))
}

// remember adds the latest revision to the window, and drops what then no longer fits.
func (s *Storer) remember(events []*mvccpb.Event) {
	record := wire.Encode(&etcd.WatchResponse{Events: events})
	s.to.Set(numbered(windowPrefix, s.head.Revision), record)
	s.head.WindowBytes += int64(len(record))
	for s.fault == nil && s.overfull() {
		key := numbered(windowPrefix, s.head.OldestEvents)
		oldest, found := s.bytes(key)
		if !found {
			s.corrupt(key)
		}
		s.to.Delete(key)
		s.head.WindowBytes -= int64(len(oldest))
		s.head.OldestEvents++
	}
}

func (s *Storer) overfull() bool {
	return s.head.WindowBytes > windowBytes || s.head.Revision-s.head.OldestEvents >= windowRevisions
}

func (s *Storer) deleteRange(from, to []byte) {
	err := s.to.DeleteRange(from, to)
	s.fault = cmp.Or(s.fault, err)
}
