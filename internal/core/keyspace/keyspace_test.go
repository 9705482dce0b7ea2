package keyspace

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// What transactions mean is held to a model by the simulator, and to etcd itself by verify/compat. Here are the bounds, which
// neither reaches.

type memory map[string]string

func (m memory) Set(key, value []byte) { m[string(key)] = string(value) }
func (m memory) Delete(key []byte)     { delete(m, string(key)) }

func (m memory) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), []byte(m[key])) {
			break
		}
	}
	return nil
}

func (m memory) count(prefix string) (n int) {
	for key := range m {
		if strings.HasPrefix(key, prefix) {
			n++
		}
	}
	return n
}

// A rig stores each command at once, and leads.
type rig struct {
	*testing.T
	store                     memory
	keeper                    *Keeper
	now                       mono.Instant
	serial, session, sequence uint64
	first                     uint64
	terms                     Terms
	shut                      bool
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, store: memory{}}
	r.restart()
	r.session = r.send(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}).Session
	return r
}

func (r *rig) restart() {
	leases, err := Load(r.store, r.head())
	r.want(err, nil)
	r.keeper = leases.TakeOffice(r.now)
}

func (r *rig) want(got, want any) {
	r.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.Fatalf("got %.200v, want %v", got, want)
	}
}

func (r *rig) head() *wire.Head {
	return &wire.Head{Applied: &wire.EntryID{Index: r.serial}, FirstRevision: r.first}
}

func (r *rig) send(req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	r.serial++
	r.keeper.Applied(&pb.Call{Request: &pb.Call_Keyspace{Keyspace: req}})
	b := r.keeper.TakeBatch(r.head())
	b.BeginAt(r.store, r.first)
	answer := b.Write(r.store, req, r.serial, r.terms)
	b.Finish()
	r.keeper.Stored(r.now, r.serial)
	return answer.GetKeyspace()
}

func (r *rig) write(req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	r.sequence++
	req.Session, req.Sequence, req.SettledBelow = r.session, r.sequence, r.sequence
	return r.send(req)
}

func (r *rig) txn(effort pb.KeyspaceRequest_Effort, ops ...*etcd.RequestOp) pb.KeyspaceResponse_Failure {
	return r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Effort: effort, Txn: wire.Encode(&etcd.TxnRequest{Success: ops})}).Failure
}

func (r *rig) grant(id, ttl int64) {
	r.want(r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Lease: id, Ttl: ttl}).Failure, none)
}

func (r *rig) query(req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	return r.keeper.Query(req)
}

func (r *rig) keepAlive(id int64) *pb.KeyspaceResponse {
	return r.keeper.Decide(r.now, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: id})
}

func (r *rig) wait(d time.Duration) (lapses []*pb.KeyspaceRequest) {
	r.now = r.now.Add(d)
	for range 1 + len(r.keeper.leases.all)/sweptAtOnce {
		lapses = append(lapses, r.keeper.Sweep(r.now, 0, r.shut)...)
	}
	return lapses
}

const light, heavy, none = pb.KeyspaceRequest_LIGHT, pb.KeyspaceRequest_HEAVY, pb.KeyspaceResponse_NONE

func put(key string, size int, lease int64) *etcd.RequestOp {
	return &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte(key), Value: make([]byte, size), Lease: lease}}}
}

var deleteAll = &etcd.RequestOp{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcd.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}}

func TestAWriteThatRunsOutOfEffortChangesNothing(t *testing.T) {
	r := newRig(t)
	for i := range 100 {
		r.want(r.txn(light, put(fmt.Sprint(i), 3000, 0)), none)
	}
	r.want(r.txn(pb.KeyspaceRequest_MEDIUM, put("new", 0, 0), deleteAll), pb.KeyspaceResponse_NEEDS_EFFORT)
	r.want(r.store.count(KeyPrefix), 100)
	r.want(r.keeper.Revision(), 101)
	r.want(r.txn(heavy, put("new", 0, 0), deleteAll), none)
	r.want(r.store.count(KeyPrefix), 0)
}

func TestTheLargestValueCanBeComparedAndReplaced(t *testing.T) {
	r, size := newRig(t), pb.MaxTxnBytes-100
	r.want(r.txn(light, put("k", size, 0)), none)
	replace := &etcd.TxnRequest{Compare: []*etcd.Compare{{Key: []byte("k"), Result: etcd.Compare_GREATER}}, Success: []*etcd.RequestOp{put("k", size, 0)}}
	r.want(r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Txn: wire.Encode(replace)}).Revision, 3)
}

func TestTheFullestLeaseCanStillLapse(t *testing.T) {
	r := newRig(t)
	r.grant(1, 1)
	keys := 0
	for ; r.txn(light, put(fmt.Sprint(keys), 64<<10, 1)) == none; keys++ {
	}
	r.restart() // A lease's weight is not stored.
	r.want(r.txn(light, put("more", 64<<10, 1)), pb.KeyspaceResponse_LEASE_FULL)
	r.want(keys, 63)
	r.want(r.txn(light, put("0", 64<<10, 0), put("more", 64<<10, 1)), none) // One has moved off it.
	r.want(r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Lease: 1}).Failure, pb.KeyspaceResponse_NEEDS_EFFORT)
	lapses := r.wait(2 * time.Second)
	r.send(lapses[0])
	r.want([]int{r.store.count(KeyPrefix), r.keeper.attached.Len(), r.store.count(leasePrefix)}, []int{1, 0, 0})
}

func TestTheWindowIsBoundedAndSaysWhereItBegins(t *testing.T) {
	for _, c := range []struct{ size, puts, kept int }{{1 << 20, 40, 31}, {1, windowRevisions + 10, windowRevisions}} {
		r := newRig(t)
		for range c.puts {
			r.txn(light, put("k", c.size, 0))
		}
		r.want(r.store.count(windowPrefix), c.kept)
		oldest := int64(2 + c.puts - c.kept)
		gone := r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_EVENTS, FromRevision: oldest - 1})
		r.want([]any{gone.Failure, gone.OldestRevision}, []any{pb.KeyspaceResponse_COMPACTED, oldest})
		var first etcd.WatchResponse
		r.want(proto.Unmarshal(r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_EVENTS, FromRevision: oldest}).Events[0], &first), nil)
		r.want(first.Events[0].Kv.ModRevision, oldest)
	}
}

func TestARangeWithALimitHoldsLittleWhateverItPassesOver(t *testing.T) {
	r := newRig(t)
	for i := range 20 {
		r.txn(light, put(fmt.Sprint(i), 1<<20, 0))
	}
	list := func(request *etcd.RangeRequest) (*etcd.RangeResponse, pb.KeyspaceResponse_Failure) {
		request.Key, request.RangeEnd = []byte{0}, []byte{0}
		txn := wire.Encode(&etcd.TxnRequest{Success: []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestRange{RequestRange: request}}}})
		answer, response := r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Effort: heavy, Txn: txn}), &etcd.TxnResponse{}
		r.want(proto.Unmarshal(answer.Txn, response), nil)
		return append(response.Responses, nil)[0].GetResponseRange(), answer.Failure
	}
	_, failure := list(&etcd.RangeRequest{})
	r.want(failure, pb.KeyspaceResponse_ANSWER_TOO_LARGE)
	newest, _ := list(&etcd.RangeRequest{Limit: 2, SortTarget: etcd.RangeRequest_CREATE, SortOrder: etcd.RangeRequest_DESCEND})
	r.want([]any{string(newest.Kvs[0].Key), string(newest.Kvs[1].Key), newest.More, newest.Count}, []any{19, 18, true, 20})
	keys, _ := list(&etcd.RangeRequest{KeysOnly: true})
	r.want(len(keys.Kvs), 20)

	for i := range 10 {
		r.txn(light, put(fmt.Sprint("/", i), 1, 0))
	}
	for _, request := range []*etcd.RangeRequest{{Limit: 10}, {Limit: 10, SortTarget: etcd.RangeRequest_CREATE, SortOrder: etcd.RangeRequest_DESCEND}} {
		small, failure := list(request) // The large values come after the small ones, or give way to them.
		r.want([]any{failure, len(small.GetKvs())}, []any{none, 10})
	}
}

func TestTheWindowGoesOnAcrossARaise(t *testing.T) {
	r := newRig(t)
	raise := func(to int64) int64 {
		return r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_RAISE, FromRevision: to}).Revision
	}
	r.want(raise(100), 100)
	r.txn(light, put("k", 1, 0))
	r.want([]int64{raise(50), raise(200)}, []int{101, 200})
	for range 2 {
		for from, want := range map[int64][]int{2: {0, 1}, 3: {98, 2}, 100: {1, 2}, 101: {0, 2}, 103: {98, 0}, 201: {0, 0}} {
			page := r.keeper.Events(from)
			r.want([]any{from, page.Failure, page.Skipped, len(page.Events)}, []any{from, none, want[0], want[1]})
		}
		r.restart()
	}
}

func TestAServerThatKnowsOfNoGapsTakesOneForTheEndOfTheWindow(t *testing.T) {
	r := newRig(t)
	r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_RAISE, FromRevision: 100})
	r.txn(light, put("k", 1, 0))
	page := r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_EVENTS, FromRevision: 3})
	r.want([]any{page.Failure, page.OldestRevision, page.Skipped, len(page.Events)}, []any{pb.KeyspaceResponse_COMPACTED, 101, 98, 1})
}

func TestALeaseHasItsWholeTTLAfterARestoreHasBeenWaitedOut(t *testing.T) {
	r := newRig(t)
	r.grant(1, 10)
	r.now = r.now.Add(time.Minute)
	r.keeper.WaitOut(r.now)
	r.want([]int{len(r.wait(10 * time.Second)), len(r.wait(time.Second))}, []int{0, 1})
}

func TestSessionsAndReceiptsDoNotPileUp(t *testing.T) {
	r := newRig(t)
	late := &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Lease: 1, Ttl: 1}
	r.want(r.write(late).Failure, none)
	r.restart()
	r.want(r.send(late).Failure, none)
	r.sequence += 1 << 60
	r.grant(2, 1)
	r.want(r.send(late).Failure, pb.KeyspaceResponse_SESSION_GONE)
	r.want(r.store.count(receiptPrefix), 1)
	for range maxSessions {
		r.send(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION})
	}
	r.want([]int{r.store.count(sessionPrefix), r.store.count(receiptPrefix)}, []int{maxSessions, 0})
	r.want(r.txn(light, put("k", 0, 0)), pb.KeyspaceResponse_SESSION_GONE)
}

func TestALeaseLastsItsTTLAndTheAllowanceForDrift(t *testing.T) {
	r := newRig(t)
	r.grant(1, 100)
	r.grant(2, pb.MaxKeyspaceTTL)
	r.want(r.wait(101*time.Second), []int{})
	r.want(r.keepAlive(1).Ttl, 100)
	r.want(r.wait(100*time.Second), []int{})
	r.restart()
	r.want(r.wait(101*time.Second), []int{})
	lapses := r.wait(1)
	r.want(len(lapses), 1)
	r.want(r.keepAlive(1) == nil, true)
	r.want(r.wait(time.Second), []int{})

	r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Lease: 1}) // These two were ahead of it in the log.
	r.grant(1, 5)
	r.send(lapses[0])
	r.want(r.keepAlive(1).Ttl, 5)
}

func TestNoLeaseRunsOutWhileItsKeepAliveMayBeWaiting(t *testing.T) {
	r := newRig(t)
	r.grant(1, 2)
	stuck := r.now.Add(time.Second)
	for r.now = stuck; r.now < stuck.Add(10*time.Second); r.now = r.now.Add(time.Second) {
		r.want(r.keeper.Sweep(r.now, r.now.Sub(stuck), false), []int{})
	}
	r.want(r.wait(-900*time.Millisecond), []int{}) // The server says that it has caught up, and the call is on its way here.
	r.want(len(r.wait(time.Second)), 1)
}

// A server that was paused for an hour wakes with a keep-alive that has waited for as long. Nobody had been waiting for it.
func TestAServerThatWakesPutsOffNoExpiry(t *testing.T) {
	r := newRig(t)
	r.grant(1, 2)
	r.want(r.wait(time.Second), []int{})
	r.want(r.keeper.Sweep(r.now, time.Hour, false), []int{})
	r.want(len(r.wait(1100*time.Millisecond)), 1)
}

func TestALapseThatWasLostWithItsTermIsProposedAgain(t *testing.T) {
	r := newRig(t)
	r.grant(1, 1)
	r.want(len(r.wait(2*time.Second)), 1)
	r.keeper = r.keeper.TakeOffice(r.now)
	r.want(r.keepAlive(1).GetTtl(), 1)
	r.want(len(r.wait(2*time.Second)), 1)
}

func TestAFullKeyspaceTakesOnlyWhatMakesItNoLarger(t *testing.T) {
	r := newRig(t)
	r.txn(light, put("k", 100, 0))
	r.keeper.space.bytes = MaxBytes
	r.want(r.txn(light, put("k", 101, 0)), pb.KeyspaceResponse_NO_SPACE)
	r.want(r.txn(light, put("k", 100, 0)), none)
	r.want(r.txn(light, deleteAll), none)
	r.want(r.txn(light, put("j", 100, 0)), none)
}

func TestASnapshotNeverChanges(t *testing.T) {
	r := newRig(t)
	r.grant(1, 1)
	r.txn(light, put("k", 1, 1))
	before := r.keeper.Snapshot
	r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Lease: 1})
	r.want([]int{before.keys.Len(), len(before.keysOf(1)), before.leases.Len(), len(before.Events(2).Events)}, []int{1, 1, 1, 1})
}

func TestARestoredKeyspaceCanBeWatchedFromItsFirstRevisionAndNoEarlier(t *testing.T) {
	r := newRig(t)
	r.txn(light, put("k", 1, 0))
	maps.DeleteFunc(r.store, func(key, _ string) bool { return !strings.HasPrefix(key, Prefix) })
	r.restart()
	r.first = 1000
	r.session = r.send(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}).Session
	r.txn(light, put("k", 1, 0))
	for range 2 {
		r.want([]any{r.keeper.Revision(), r.keeper.Term(1), r.keeper.Events(999).Failure}, []any{1001, 1001, pb.KeyspaceResponse_COMPACTED})
		events := r.keeper.Events(1000).Events
		r.want([]any{len(events), len(events[0]), len(events[1]) > 0}, []any{2, 0, true})
		r.restart()
	}
}

func TestLapsesGoIntoTheLogNoFasterThanTheStoreTakesThem(t *testing.T) {
	r := newRig(t)
	const leases = 3 * maxLapsingWork / keyWork
	for id := range int64(leases) {
		r.grant(1+id, 1)
	}
	for range 3 {
		lapses := r.wait(2 * time.Second)
		r.want([]int{len(lapses), len(r.wait(time.Second))}, []int{leases / 3, 0})
		for _, l := range lapses {
			r.send(l)
		}
	}
	r.want(r.store.count(leasePrefix), 0)
}

// An operator's certificate can put any bytes in the log, and a panic there would come again at every replay.
func FuzzNoTransactionIsAFault(f *testing.F) {
	f.Add([]byte("\xff"))
	f.Add(wire.Encode(&etcd.TxnRequest{Compare: []*etcd.Compare{{Target: 9}}, Success: []*etcd.RequestOp{{}}}))
	f.Add(wire.Encode(&etcd.TxnRequest{Success: []*etcd.RequestOp{put("", 1, 1), put("k", 2, 1), put("k", 3, 0), deleteAll, put("k", 1, 1)}}))
	f.Fuzz(func(t *testing.T, txn []byte) {
		r := newRig(t)
		r.grant(1, 1)
		r.txn(light, put("k", 1, 1))
		r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Effort: heavy, Txn: txn})
		r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Txn: txn})
		r.want(r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Effort: heavy, Lease: 1}).Failure, none)
		r.want(r.keeper.attached.Len(), 0)
	})
}

func TestASpanIsWithinAPrefixJustWhenAllOfItsKeysAre(t *testing.T) {
	keys := []string{""}
	for i := 0; len(keys[i]) < 3; i++ {
		keys = append(keys, keys[i]+"\x00", keys[i]+"a", keys[i]+"b", keys[i]+"\xff")
	}
	short := keys[:21]
	for _, key := range short[1:] {
		for _, end := range short {
			s := Span{[]byte(key), []byte(end)}
			strays := func(prefix string) bool {
				return slices.ContainsFunc(keys, func(k string) bool { return s.Has([]byte(k)) && !strings.HasPrefix(k, prefix) })
			}
			if strays(string(s.Stem())) {
				t.Errorf("%q has keys without its stem %q", s, s.Stem())
			}
			for _, prefix := range short {
				if s.Within([]byte(prefix)) && strays(prefix) {
					t.Errorf("%q is not within %q", s, prefix)
				}
			}
		}
	}
}

type nowhere struct{}

func (nowhere) Set(_, _ []byte) {}
func (nowhere) Delete([]byte)   {}

// Every server carries out every write. These are Patroni's, twenty to an update.
func BenchmarkPut(b *testing.B) {
	const members = 9000
	r, err := Load(memory{}, &wire.Head{})
	if err != nil {
		b.Fatal(err)
	}
	var batch *Batch
	var serial uint64
	write := func(req *pb.KeyspaceRequest) {
		if serial%20 == 0 {
			batch.Finish()
			r.Stored(0, serial)
			r.written = true
			batch = r.TakeBatch(&wire.Head{Applied: &wire.EntryID{Index: serial}})
		}
		serial++
		req.Session, req.Sequence, req.SettledBelow = 1, serial, serial
		if got := batch.Write(nowhere{}, req, serial, Terms{}).GetKeyspace(); got.Failure != none {
			b.Fatal(got)
		}
	}
	write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION})
	var puts []*pb.KeyspaceRequest
	for i := range int64(members) {
		write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Lease: 1 + i, Ttl: 30})
		txn := &etcd.TxnRequest{Success: []*etcd.RequestOp{put(fmt.Sprint("/service/members/", i*7919%members), 270, 1+i)}}
		puts = append(puts, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Txn: wire.Encode(txn)})
	}
	b.ReportAllocs()
	for b.Loop() {
		write(puts[serial%members])
	}
}
