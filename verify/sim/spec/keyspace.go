package spec

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// keyspace is the model of etcd's keys and leases. It shares no code with the real one, and has no limits: the simulator's
// calls are small. One that is in a step is never changed.
type keyspace struct {
	kvs    map[string]*mvccpb.KeyValue
	leases map[int64]*keyLease
	events []*etcd.WatchResponse // Of each revision from 2 on.
}

type keyLease struct {
	serial                  uint64
	ttl                     int64
	promisedUntil, lapsedAt time.Duration
}

// keyMemory is what the model knows of earlier calls to the keyspace.
type keyMemory struct {
	floors   map[uint64]uint64 // By session.
	byUse    []uint64          // The sessions, of which the last has most lately carried out a write.
	outcomes map[[2]uint64]*pb.KeyspaceResponse
	term     uint64
}

func emptyKeyspace() *keyspace {
	return &keyspace{kvs: map[string]*mvccpb.KeyValue{}, leases: map[int64]*keyLease{}}
}

func (k *keyspace) revision() int64 { return 1 + int64(len(k.events)) }

func (k *keyspace) clone() *keyspace {
	return &keyspace{maps.Clone(k.kvs), maps.Clone(k.leases), slices.Clip(k.events)}
}

// KeyspaceLeases is how many there are, as last committed.
func (s *Spec) KeyspaceLeases() int { return len(s.latest().keyspace.leases) }

func (s *Spec) commitKeyspace(at time.Duration, r *pb.KeyspaceRequest, noRoom bool) (effect bool) {
	m, id := &s.keyMemory, [2]uint64{r.Session, r.Sequence}
	if r.Op == pb.KeyspaceRequest_LAPSE {
		s.lapse(at, r)
		return false
	}
	if r.Op == pb.KeyspaceRequest_OPEN_SESSION {
		m.use(s.latest().revision, 0)
		return false
	}
	if floor, open := m.floors[r.Session]; !open || r.Sequence < floor || m.outcomes[id] != nil {
		return false
	}
	m.use(r.Session, r.SettledBelow)
	k, outcome := s.latest().keyspace.clone(), &pb.KeyspaceResponse{}
	switch {
	case noRoom:
		outcome.Failure = pb.KeyspaceResponse_NO_SPACE
	case r.Op == pb.KeyspaceRequest_GRANT && k.leases[r.Lease] != nil:
		outcome.Failure = pb.KeyspaceResponse_LEASE_EXISTS
	case r.Op == pb.KeyspaceRequest_GRANT:
		k.leases[r.Lease] = &keyLease{serial: s.latest().revision, ttl: r.Ttl, promisedUntil: at + time.Duration(r.Ttl)*time.Second}
	case r.Op == pb.KeyspaceRequest_REVOKE && k.leases[r.Lease] == nil:
		outcome.Failure = pb.KeyspaceResponse_LEASE_NOT_FOUND
	case r.Op == pb.KeyspaceRequest_REVOKE:
		k.revoke(r.Lease)
	default:
		outcome = k.transact(r.Txn)
	}
	if outcome.Failure == 0 {
		s.latest().keyspace = k
	}
	outcome.Revision = s.latest().keyspace.revision()
	m.outcomes[id] = outcome
	return true
}

func (m *keyMemory) use(session, settledBelow uint64) {
	const rememberedSessions = 64
	m.floors[session] = max(m.floors[session], settledBelow)
	m.byUse = append(slices.DeleteFunc(m.byUse, func(other uint64) bool { return other == session }), session)
	if len(m.byUse) > rememberedSessions {
		m.floors[m.byUse[0]] = math.MaxUint64
		m.byUse = m.byUse[1:]
	}
}

func (s *Spec) lapse(at time.Duration, lapse *pb.KeyspaceRequest) {
	k := s.latest().keyspace.clone()
	if l := k.leases[lapse.Lease]; l != nil && l.serial == lapse.Serial {
		l.lapsedAt = at
		s.checkLapse(lapse.Lease, l)
		k.revoke(lapse.Lease)
		s.latest().keyspace = k
	}
}

func (s *Spec) checkLapse(id int64, l *keyLease) {
	if l.lapsedAt != 0 && l.lapsedAt < l.promisedUntil {
		s.violate(WholeTTL, "lease %d of the keyspace, with a ttl of %d s, lapsed at %v and was promised until %v", id, l.ttl, l.lapsedAt, l.promisedUntil)
	}
}

func (k *keyspace) keysOf(lease int64) (keys [][]byte) {
	for _, kv := range k.between(nil, []byte{0}) {
		if kv.Lease == lease {
			keys = append(keys, kv.Key)
		}
	}
	return keys
}

func (k *keyspace) revoke(lease int64) {
	t := &transaction{before: k.clone(), after: k}
	for _, key := range k.keysOf(lease) {
		t.delete(&etcd.DeleteRangeRequest{Key: key})
	}
	t.finish()
	delete(k.leases, lease)
}

func (k *keyspace) between(key, end []byte) (kvs []*mvccpb.KeyValue) {
	for _, name := range slices.Sorted(maps.Keys(k.kvs)) {
		below := string(end) == "\x00" || name < string(end)
		if len(end) == 0 && name == string(key) || name >= string(key) && below {
			kvs = append(kvs, k.kvs[name])
		}
	}
	return kvs
}

type transaction struct {
	before, after *keyspace
	events        []*mvccpb.Event
	failure       pb.KeyspaceResponse_Failure
}

func (k *keyspace) transact(encoded []byte) *pb.KeyspaceResponse {
	request := &etcd.TxnRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		panic(err)
	}
	t := &transaction{before: k.clone(), after: k}
	response := t.run(request)
	if t.failure != 0 {
		return &pb.KeyspaceResponse{Failure: t.failure}
	}
	t.finish()
	return &pb.KeyspaceResponse{Txn: wire.Encode(response)}
}

func (t *transaction) finish() {
	if len(t.events) > 0 {
		t.after.events = append(t.after.events, &etcd.WatchResponse{Events: t.events})
	}
}

func (t *transaction) header() *etcd.ResponseHeader {
	if len(t.events) > 0 {
		return &etcd.ResponseHeader{Revision: t.before.revision() + 1}
	}
	return &etcd.ResponseHeader{Revision: t.before.revision()}
}

func (t *transaction) run(r *etcd.TxnRequest) *etcd.TxnResponse {
	response, ops := &etcd.TxnResponse{Header: &etcd.ResponseHeader{}, Succeeded: true}, r.Success
	for _, c := range r.Compare {
		if !t.before.satisfies(c) {
			response.Succeeded, ops = false, r.Failure
		}
	}
	for _, op := range ops {
		done := &etcd.ResponseOp{}
		switch r := op.Request.(type) {
		case *etcd.RequestOp_RequestRange:
			done.Response = &etcd.ResponseOp_ResponseRange{ResponseRange: t.list(r.RequestRange)}
		case *etcd.RequestOp_RequestPut:
			done.Response = &etcd.ResponseOp_ResponsePut{ResponsePut: t.put(r.RequestPut)}
		case *etcd.RequestOp_RequestDeleteRange:
			done.Response = &etcd.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: t.delete(r.RequestDeleteRange)}
		case *etcd.RequestOp_RequestTxn:
			done.Response = &etcd.ResponseOp_ResponseTxn{ResponseTxn: t.run(r.RequestTxn)}
		}
		response.Responses = append(response.Responses, done)
	}
	return response
}

// satisfies knows only comparisons of one key.
func (k *keyspace) satisfies(c *etcd.Compare) bool {
	kv := k.kvs[string(c.Key)]
	order := map[etcd.Compare_CompareTarget]int{
		etcd.Compare_VERSION: cmp.Compare(kv.GetVersion(), c.GetVersion()),
		etcd.Compare_CREATE:  cmp.Compare(kv.GetCreateRevision(), c.GetCreateRevision()),
		etcd.Compare_MOD:     cmp.Compare(kv.GetModRevision(), c.GetModRevision()),
		etcd.Compare_VALUE:   bytes.Compare(kv.GetValue(), c.GetValue()),
		etcd.Compare_LEASE:   cmp.Compare(kv.GetLease(), c.GetLease()),
	}[c.Target]
	holds := map[etcd.Compare_CompareResult]bool{
		etcd.Compare_EQUAL: order == 0, etcd.Compare_NOT_EQUAL: order != 0, etcd.Compare_LESS: order < 0, etcd.Compare_GREATER: order > 0,
	}[c.Result]
	return holds && (kv != nil || c.Target != etcd.Compare_VALUE)
}

// list knows only the order of keys, and that of creation.
func (t *transaction) list(r *etcd.RangeRequest) *etcd.RangeResponse {
	kvs := t.after.between(r.Key, r.RangeEnd)
	response := &etcd.RangeResponse{Header: t.header(), Count: int64(len(kvs)), Kvs: kvs}
	if r.SortTarget == etcd.RangeRequest_CREATE {
		slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) })
	}
	if r.Limit > 0 && response.Count > r.Limit {
		response.Kvs, response.More = kvs[:r.Limit], true
	}
	return response
}

func (t *transaction) put(r *etcd.PutRequest) *etcd.PutResponse {
	if r.Lease != 0 && t.before.leases[r.Lease] == nil {
		t.failure = pb.KeyspaceResponse_LEASE_NOT_FOUND
	}
	prev, next := t.after.kvs[string(r.Key)], t.before.revision()+1
	kv := &mvccpb.KeyValue{Key: r.Key, Value: r.Value, Lease: r.Lease, CreateRevision: next, ModRevision: next, Version: 1}
	if prev != nil {
		kv.CreateRevision, kv.Version = prev.CreateRevision, prev.Version+1
	}
	t.after.kvs[string(r.Key)] = kv
	t.events = append(t.events, &mvccpb.Event{Kv: kv, PrevKv: prev})
	return &etcd.PutResponse{Header: t.header()}
}

func (t *transaction) delete(r *etcd.DeleteRangeRequest) *etcd.DeleteRangeResponse {
	kvs := t.after.between(r.Key, r.RangeEnd)
	for _, kv := range kvs {
		delete(t.after.kvs, string(kv.Key))
		t.events = append(t.events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: kv.Key, ModRevision: t.before.revision() + 1}, PrevKv: t.before.kvs[string(kv.Key)]})
	}
	return &etcd.DeleteRangeResponse{Header: t.header(), Deleted: int64(len(kvs))}
}

// answeredKeyspace checks an answer that is no refusal.
func (s *Spec) answeredKeyspace(w Window, got *pb.KeyspaceResponse) {
	r, m := w.call.GetKeyspace(), &s.keyMemory
	if got.GetTerm() < w.term {
		s.violate(RightAnswer, "{%v} was answered in term %d, after an answer in term %d", w.call, got.GetTerm(), w.term)
	}
	m.term = max(m.term, got.GetTerm())
	got = proto.CloneOf(got)
	got.Term = 0
	if w.call.Kind().Is(pb.Write) {
		if !m.explains(r, got) {
			s.violate(RightAnswer, "{%v} was answered {%v}, and its first copy had {%v}", w.call, got, m.outcomes[[2]uint64{r.Session, r.Sequence}])
		}
		return
	}
	i := slices.IndexFunc(s.steps[w.from:], func(st step) bool { return st.keyspace.gives(r, got) })
	if i < 0 {
		s.violate(RightAnswer, "{%v} was answered {%v}, between the keyspaces\n%v and\n%v", w.call, got, s.steps[w.from].keyspace, s.latest().keyspace)
		return
	}
	if r.Op == pb.KeyspaceRequest_KEEP_ALIVE && got.Failure == 0 {
		s.keptAlive(w, r.Lease, s.steps[w.from+i].keyspace.leases[r.Lease])
	}
}

// keptAlive takes it for a promise, unless the id has been granted again meanwhile, when it may be about either lease.
func (s *Spec) keptAlive(w Window, id int64, l *keyLease) {
	if !slices.ContainsFunc(s.steps[w.from:], func(st step) bool { return cmp.Or(st.keyspace.leases[id], l) != l }) {
		l.promisedUntil = max(l.promisedUntil, w.arrived+time.Duration(l.ttl)*time.Second)
		s.checkLapse(id, l)
	}
}

func (m *keyMemory) explains(r *pb.KeyspaceRequest, got *pb.KeyspaceResponse) bool {
	floor, open := m.floors[cmp.Or(got.Session, r.Session)]
	switch {
	case r.Op == pb.KeyspaceRequest_OPEN_SESSION:
		return open
	case got.Failure == pb.KeyspaceResponse_SESSION_GONE:
		return !open || r.Sequence < floor
	}
	return proto.Equal(got, m.outcomes[[2]uint64{r.Session, r.Sequence}])
}

// gives reports whether a read may be answered so from this state.
func (k *keyspace) gives(r *pb.KeyspaceRequest, got *pb.KeyspaceResponse) bool {
	want, l := &pb.KeyspaceResponse{}, k.leases[r.Lease]
	switch r.Op {
	case pb.KeyspaceRequest_KEEP_ALIVE, pb.KeyspaceRequest_TIME_TO_LIVE: // Their revisions may be behind.
		return l == nil && got.Failure == pb.KeyspaceResponse_LEASE_NOT_FOUND || l != nil && got.Ttl == l.ttl
	case pb.KeyspaceRequest_READ:
		want = k.clone().transact(r.Txn)
	case pb.KeyspaceRequest_LEASES:
		want.Leases = slices.Sorted(maps.Keys(k.leases))
	case pb.KeyspaceRequest_LEASE_KEYS:
		if want.Keys = k.keysOf(r.Lease); l == nil {
			want.Failure = pb.KeyspaceResponse_LEASE_NOT_FOUND
		}
	case pb.KeyspaceRequest_EVENTS:
		for _, events := range k.events[min(int(r.FromRevision-2), len(k.events)):] {
			want.Events = append(want.Events, wire.Encode(events))
		}
	}
	want.Revision = k.revision()
	return proto.Equal(got, want)
}
