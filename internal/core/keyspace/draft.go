package keyspace

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "tenure/api/tenure/v1"
)

// Work is measured in the bytes of the keys and values that a call reads or writes, and keyWork more for each. Every server
// counts alike, so a call that runs out fails at all of them.
const (
	keyWork = 512
	// A lease's keys are deleted in one revision, which must always be possible. This is 7,500 small ones.
	maxLeaseWeight = 4 << 20
	// MaxAnswerBytes is a quarter of the largest frame between servers.
	MaxAnswerBytes = 4 << 20
)

var (
	// A write holds up every later one, and the heaviest is 16,000 small keys.
	writeAllowance = [...]int64{pb.KeyspaceRequest_LIGHT: 16 << 10, pb.KeyspaceRequest_MEDIUM: 256 << 10, pb.KeyspaceRequest_HEAVY: 8 << 20}
	// A read holds up only other heavy ones, and the heaviest passes over every key.
	readAllowance = [...]int64{pb.KeyspaceRequest_LIGHT: 64 << 10, pb.KeyspaceRequest_MEDIUM: 1 << 20, pb.KeyspaceRequest_HEAVY: MaxBytes + 1<<20}
)

func weigh(kv *mvccpb.KeyValue) int64 {
	if kv == nil {
		return 0
	}
	return keyWork + int64(len(kv.Key)+len(kv.Value))
}

// A draft is the keyspace as one call would leave it. Nothing is changed unless the whole call succeeds.
type draft struct {
	before    *Snapshot
	base      int64 // Its revision.
	scope     []byte
	allowance int64
	failure   pb.KeyspaceResponse_Failure

	changed map[string]*mvccpb.KeyValue // Nil for a key that is deleted.
	events  []*mvccpb.Event
	growth  int64           // Of the weight of all the keys,
	burdens map[int64]int64 // and of each lease's.
}

func newDraft(before *Snapshot, req *pb.KeyspaceRequest, allowance int64) *draft {
	return &draft{before: before, base: before.revision, scope: req.GetScope(), allowance: allowanceFor(req, allowance)}
}

func allowanceFor(req *pb.KeyspaceRequest, least int64) int64 {
	const passes = 4 // Over a value that is compared, looked up, and replaced by one as large.
	return max(least, passes*int64(len(req.GetTxn())))
}

func (d *draft) fail(why pb.KeyspaceResponse_Failure) { d.failure = cmp.Or(d.failure, why) }
func (d *draft) ok() bool                             { return d.failure == 0 }

func (d *draft) spend(work int64) (ok bool) {
	d.allowance -= work
	if d.allowance < 0 {
		d.fail(pb.KeyspaceResponse_NEEDS_EFFORT)
	}
	return d.ok()
}

// revision rises once, with the first change.
func (d *draft) revision() int64 { return d.base + min(int64(len(d.events)), 1) }

// stored returns a key as it was before the draft, or nil.
func (d *draft) stored(key []byte) *mvccpb.KeyValue {
	found, _ := d.before.keys.Get(item{key: key})
	d.spend(max(weigh(found.kv), keyWork))
	return found.kv
}

// eachStored visits the keys of a span as they were before the draft, in order, until it fails.
func (d *draft) eachStored(s Span, visit func(*mvccpb.KeyValue)) {
	if s.Single() {
		if kv := d.stored(s.Key); kv != nil && d.ok() {
			visit(kv)
		}
		return
	}
	if d.spend(keyWork) {
		d.before.ascend(s, func(kv *mvccpb.KeyValue) bool {
			visit(kv)
			return d.spend(weigh(kv))
		})
	}
}

// each is eachStored with the draft's own changes.
func (d *draft) each(s Span, visit func(*mvccpb.KeyValue)) {
	own := d.changedIn(s)
	visitOwn := func() {
		if d.spend(weigh(own[0])) {
			visit(own[0])
		}
		own = own[1:]
	}
	d.eachStored(s, func(kv *mvccpb.KeyValue) {
		for len(own) > 0 && bytes.Compare(own[0].Key, kv.Key) < 0 {
			visitOwn()
		}
		if _, changed := d.changed[string(kv.Key)]; !changed {
			visit(kv)
		}
	})
	for len(own) > 0 {
		visitOwn()
	}
}

// changedIn returns the keys of a span that the draft has put, in order.
func (d *draft) changedIn(s Span) (puts []*mvccpb.KeyValue) {
	if s.Single() {
		if kv := d.changed[string(s.Key)]; kv != nil {
			return []*mvccpb.KeyValue{kv}
		}
		return nil
	}
	d.spend(int64(len(d.changed)))
	for _, kv := range d.changed {
		if kv != nil && s.Has(kv.Key) {
			puts = append(puts, kv)
		}
	}
	slices.SortFunc(puts, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return puts
}

// current returns a key with the draft's own changes, or nil.
func (d *draft) current(key []byte) (found *mvccpb.KeyValue) {
	d.each(Span{Key: key}, func(kv *mvccpb.KeyValue) { found = kv })
	return found
}

func (d *draft) put(prev, kv *mvccpb.KeyValue) {
	kv.CreateRevision = cmp.Or(prev.GetCreateRevision(), d.base+1)
	kv.ModRevision = d.base + 1
	kv.Version = prev.GetVersion() + 1
	d.spend(weigh(kv))
	d.change(kv, &mvccpb.Event{Type: mvccpb.Event_PUT, Kv: kv, PrevKv: prev})
}

func (d *draft) delete(prev *mvccpb.KeyValue) {
	d.change(nil, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: prev.Key, ModRevision: d.base + 1}, PrevKv: prev})
}

func (d *draft) change(to *mvccpb.KeyValue, e *mvccpb.Event) {
	if d.changed == nil {
		d.changed = map[string]*mvccpb.KeyValue{}
	}
	d.changed[string(e.Kv.Key)] = to
	d.events = append(d.events, e)
	d.growth += weigh(to) - weigh(e.PrevKv)
	d.burden(e.PrevKv.GetLease(), -weigh(e.PrevKv))
	d.burden(to.GetLease(), weigh(to))
}

// burden changes the weight of a lease that is known to exist.
func (d *draft) burden(id, by int64) {
	if id == 0 {
		return
	}
	if d.burdens == nil {
		d.burdens = map[int64]int64{}
	}
	d.burdens[id] += by
	if l, _ := d.before.lease(id, nil); l.weight+d.burdens[id] > maxLeaseWeight {
		d.fail(pb.KeyspaceResponse_LEASE_FULL)
	}
}
