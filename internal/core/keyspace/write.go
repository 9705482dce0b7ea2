package keyspace

import (
	"cmp"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/wire"
)

const (
	// MaxBytes is what all the keys may weigh, which is about the memory that they take. Those of 3,000 Patroni clusters weigh 25 MiB.
	MaxBytes = 512 << 20
	// The window has the events of this many revisions, or this many bytes of them, whichever is less. That is over a
	// minute of 5,000 Patroni clusters of three, whose members each write once in ten seconds.
	windowRevisions, windowBytes = 100_000, 64 << 20
	// Each takes about 200 bytes.
	maxLeases = 1 << 18
)

// Terms are what the log says of a command, besides its request.
type Terms struct {
	Rules  uint32
	NoRoom bool        // The disks are full.
	Team   pb.Prefixes // Of its caller's certificate. No leader logs those before wire.RulesOf9.
}

// A Batch is the keyspace's part of one update. It is the storer's until the update is stored. Batches must be carried out in order.
type Batch struct {
	*space
	applied *wire.EntryID

	to     Writer
	record []byte
	used   []*session
	opens  bool // It opens a prefix.

	after        *Snapshot
	leaseChanges []*wire.KeyspaceLease // In order. One that has ended has only its id.
}

// Write carries out a command, unless a copy of it has been before. The serial is a number that no other command has.
// A lapse has no answer.
func (b *Batch) Write(to Writer, req *pb.KeyspaceRequest, serial uint64, terms Terms) *pb.Answer {
	b.to = to
	switch req.Op {
	case pb.KeyspaceRequest_LAPSE:
		b.lapse(req)
		return nil
	case pb.KeyspaceRequest_OPEN_SESSION:
		return b.Answer(b.applied.Term, &pb.KeyspaceResponse{Revision: b.revision, Session: b.openSession(serial)})
	case pb.KeyspaceRequest_OPEN_PREFIX:
		return b.Answer(b.applied.Term, &pb.KeyspaceResponse{Revision: b.revision, Failure: b.open(req)})
	}
	receipt := b.once(req, serial, func() *pb.KeyspaceResponse {
		if former.IsFormer(terms.Rules) {
			return b.writeByFormerRules(req, serial, terms)
		}
		return b.write(req, serial, terms)
	})
	return b.Answer(b.applied.Term, &pb.KeyspaceResponse{Failure: receipt.Failure, Revision: receipt.Revision, Txn: receipt.Txn})
}

// Finish must come last. The Batch may be nil.
func (b *Batch) Finish() {
	if b == nil {
		return
	}
	for _, s := range b.used {
		s.used = false
		b.set(numbered(sessionPrefix, s.Id), s.KeyspaceSession)
	}
	if b.to != nil {
		b.set([]byte(headKey), &wire.KeyspaceHead{Revision: b.revision})
	}
	b.after = b.snapshot()
}

// After is the keyspace as Finish left it.
func (b *Batch) After() *Snapshot { return b.after }

func (b *Batch) set(key []byte, value proto.Message) {
	b.record = wire.Append(b.record[:0], value)
	b.to.Set(key, b.record)
}

func (b *Batch) write(req *pb.KeyspaceRequest, serial uint64, terms Terms) *pb.KeyspaceResponse {
	if terms.NoRoom {
		b.cramp()
	}
	return b.carryOut(req, serial, terms)
}

func (b *Batch) carryOut(req *pb.KeyspaceRequest, serial uint64, terms Terms) *pb.KeyspaceResponse {
	d, response := newDraft(&b.Snapshot, req, writeAllowance[req.Effort]), &pb.KeyspaceResponse{}
	switch {
	case terms.NoRoom && req.Op != pb.KeyspaceRequest_DELETE:
		d.fail(pb.KeyspaceResponse_NO_SPACE)
	case req.Op == pb.KeyspaceRequest_GRANT:
		b.grant(d, req, serial, terms.Team)
	case req.Op == pb.KeyspaceRequest_REVOKE:
		b.revoke(d, req.Lease)
	case req.Op == pb.KeyspaceRequest_RAISE:
		b.skipTo(req.FromRevision)
		b.noteImport(req.Txn, req.FromRevision)
	default:
		txn := runTxn(d, req)
		if !b.roomForKeys(terms.Team, d.growth) || terms.NoRoom && int64(len(txn))+d.growth > crampedAnswer {
			d.fail(pb.KeyspaceResponse_NO_SPACE)
		}
		if b.commit(d); d.ok() {
			response.Txn = txn
		}
	}
	response.Failure = d.failure
	response.Revision = b.revision
	return response
}

// skipTo leaves a gap in the revisions. The window goes on across it, so that nobody's watch is disturbed.
func (b *Batch) skipTo(revision int64) {
	if revision <= b.revision {
		return
	}
	b.revision++
	b.remember(nil) // So that even an empty window begins before the gap.
	b.revision = revision
}

// lapse ends a lease that has run out. Its id may have been revoked and granted again since the leader looked.
func (b *Batch) lapse(req *pb.KeyspaceRequest) {
	if l, found := b.lease(req.Lease, nil); found && l.Serial == req.Serial {
		b.revoke(newDraft(&b.Snapshot, req, maxLeaseWeight), l.Id)
	}
}

func (b *Batch) grant(d *draft, req *pb.KeyspaceRequest, serial uint64, team pb.Prefixes) {
	switch {
	case req.Lease == 0, req.Ttl == 0:
		d.fail(pb.KeyspaceResponse_MALFORMED)
	case b.leases.Has(req.Lease):
		d.fail(pb.KeyspaceResponse_LEASE_EXISTS)
	case !b.roomForLease(team, req.Scope):
		d.fail(pb.KeyspaceResponse_NO_SPACE)
	default:
		l := &wire.KeyspaceLease{Id: req.Lease, Ttl: req.Ttl, Serial: serial, Scope: append([]byte(nil), req.Scope...)}
		b.leases.ReplaceOrInsert(l.Id, lease{KeyspaceLease: l})
		b.teams.addLeases(l.Scope, 1)
		b.set(numbered(leasePrefix, l.Id), l)
		b.leaseChanges = append(b.leaseChanges, l)
	}
}

func (b *Batch) revoke(d *draft, id int64) {
	switch l, found := b.lease(id, d.scope); {
	case !found:
		d.fail(pb.KeyspaceResponse_LEASE_NOT_FOUND)
		return
	case l.weight > d.allowance:
		d.fail(pb.KeyspaceResponse_NEEDS_EFFORT)
		return
	}
	for _, key := range b.keysOf(id) {
		d.delete(d.stored(key))
	}
	b.commit(d)
	_, l, _ := b.leases.Delete(id)
	b.teams.addLeases(l.Scope, -1)
	b.to.Delete(numbered(leasePrefix, id))
	b.leaseChanges = append(b.leaseChanges, &wire.KeyspaceLease{Id: id})
}

// commit writes a draft that has succeeded, and gives it a revision if it has changed any key.
func (b *Batch) commit(d *draft) {
	if !d.ok() || len(d.events) == 0 {
		return
	}
	for _, e := range d.events {
		b.apply(e)
	}
	for id, by := range d.burdens {
		b.burden(id, by)
	}
	b.revision++
	b.remember(asWatched(d.events))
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

func (b *Batch) apply(e *mvccpb.Event) {
	kv := e.Kv
	if e.Type == mvccpb.Event_DELETE {
		b.replace(e.PrevKv, nil)
		b.to.Delete(recordOf(kv.Key))
		return
	}
	b.replace(e.PrevKv, kv)
	b.set(recordOf(kv.Key), &mvccpb.KeyValue{CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Value: kv.Value, Lease: kv.Lease})
}

// replace changes a key in memory. Either may be nil.
func (s *space) replace(prev, kv *mvccpb.KeyValue) {
	s.bytes += weigh(kv) - weigh(prev)
	s.teams.addWeight(cmp.Or(kv, prev).Key, weigh(kv)-weigh(prev))
	if kv == nil {
		s.keys.Delete(item{key: prev.Key})
	} else {
		s.keys.Set(item{kv.Key, kv})
	}
	was, is := prev.GetLease(), kv.GetLease()
	if was != is && was != 0 {
		s.attached.Delete(attachment{was, prev.Key})
	}
	if was != is && is != 0 {
		s.attached.ReplaceOrInsert(attachment{is, kv.Key}, struct{}{})
	}
}

// burden changes the weight of a lease, if there is one.
func (s *space) burden(id, by int64) {
	if l, found := s.lease(id, nil); found && by != 0 {
		l.weight += by
		s.leases.ReplaceOrInsert(id, l)
	}
}

// remember adds the latest revision to the window, and drops what then no longer fits.
func (b *Batch) remember(events []*mvccpb.Event) {
	record := wire.Encode(&etcd.WatchResponse{Events: events})
	b.window.ReplaceOrInsert(b.revision, record)
	b.to.Set(numbered(windowPrefix, b.revision), record)
	b.windowBytes += int64(len(record))
	for b.windowBytes > windowBytes || b.window.Len() > windowRevisions {
		b.forgetOldest()
	}
}

func (b *Batch) forgetOldest() {
	revision, oldest, _ := b.window.DeleteMin()
	b.to.Delete(numbered(windowPrefix, revision))
	b.windowBytes -= int64(len(oldest))
}
