package differential

import (
	"bytes"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// There are few keys, so that requests meet. With more than twelve, etcd's sort would put ties in no certain order.
var (
	keys   = []string{"\x00", "\x00\x00", "a", "a\x00", "a/", "a/1", "a/2", "a0", "b", "\xc3\x28", "\xff", "\xff\xff"}
	values = []string{"", "\x00", "1", "2", "10", "\xff\xfe"}
)

// A generator makes requests. Some of every kind are bad.
type generator struct {
	*rand.Rand
	revision int64 // The latest.
	deleting bool  // Whether the request has had a delete so far.
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// seldom returns a value one time in n, and otherwise zero.
func seldom[T any](g *generator, n int, value T) (zero T) {
	if g.oneIn(n) {
		return value
	}
	return zero
}

// enum is below n, or now and then beyond it.
func (g *generator) enum(n int32) int32 { return g.Int32N(n) + seldom(g, 100, n) }

func (g *generator) key() []byte {
	if g.oneIn(150) {
		return nil
	}
	return []byte(pick(g, keys...))
}

// end makes one key, all from it on, or a range that may be empty or backwards.
func (g *generator) end() []byte { return pick(g, nil, nil, []byte{0}, g.key()) }

func (g *generator) value() []byte { return []byte(pick(g, values...)) }
func (g *generator) lease() int64  { return pick[int64](g, 1, 2, 3, -4, math.MaxInt64) }

// recent is a revision near the latest.
func (g *generator) recent() int64 { return g.revision + 1 - g.Int64N(12) }

func (g *generator) request() proto.Message {
	g.deleting = false
	switch n := g.IntN(100); {
	case n < 25:
		return g.put()
	case n < 50:
		r := g.get()
		r.Revision = seldom(g, 10, pick(g, g.revision, g.recent(), g.revision+5, -1))
		return r
	case n < 53:
		return g.remove()
	case n < 84:
		return g.txn(2)
	case n < 85:
		return g.large()
	case n < 91:
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: pick[int64](g, 600, 3600, 86_400, 9_000_000_000, 9_000_000_001)}
	case n < 93:
		return &pb.LeaseRevokeRequest{ID: g.lease()}
	case n < 96:
		return &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: g.oneIn(2)}
	case n < 99:
		return &pb.LeaseKeepAliveRequest{ID: g.lease()}
	}
	return new(pb.LeaseLeasesRequest)
}

func (g *generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(15), IgnoreLease: g.oneIn(15)}
	if !r.IgnoreValue || g.oneIn(5) {
		r.Value = g.value()
	}
	r.Lease = seldom(g, 4, g.lease())
	if g.deleting { // etcd panics if it is to keep the value or the lease of a key that the same transaction has deleted.
		r.IgnoreValue, r.IgnoreLease = false, false
	}
	return r
}

func (g *generator) get() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Key: g.key(), RangeEnd: g.end(), Limit: seldom(g, 2, g.Int64N(5)-1),
		KeysOnly: g.oneIn(5), CountOnly: g.oneIn(10), Serializable: g.oneIn(5),
		MinModRevision: seldom(g, 8, g.recent()), MaxModRevision: seldom(g, 8, g.recent()),
		MinCreateRevision: seldom(g, 8, g.recent()), MaxCreateRevision: seldom(g, 8, g.recent()),
	}
	if g.oneIn(2) {
		r.SortOrder, r.SortTarget = pb.RangeRequest_SortOrder(g.enum(3)), pb.RangeRequest_SortTarget(g.enum(5))
	}
	// Given a target and no order, etcd cuts the keys off near the limit and sorts only those. Tenure sorts them all.
	if r.SortOrder == pb.RangeRequest_NONE && r.SortTarget != pb.RangeRequest_KEY {
		r.Limit = 0
	}
	return r
}

func (g *generator) remove() *pb.DeleteRangeRequest {
	g.deleting = true
	return &pb.DeleteRangeRequest{Key: g.key(), RangeEnd: seldom(g, 2, g.end()), PrevKv: g.oneIn(2)}
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Key: g.key(), RangeEnd: seldom(g, 3, g.end()), Result: pb.Compare_CompareResult(g.IntN(4))}
	switch c.Target = pb.Compare_CompareTarget(g.IntN(5)); c.Target + seldom[pb.Compare_CompareTarget](g, 30, 1) { // Seldom, the wrong operand.
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: seldom(g, 2, g.recent())}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: seldom(g, 2, g.recent())}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: seldom(g, 2, g.lease())}
	}
	return c
}

// txn has others within it, to the given depth.
func (g *generator) txn(depth int) *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for range g.IntN(3) {
		txn.Compare = append(txn.Compare, g.compare())
	}
	for range g.IntN(4) {
		txn.Success = append(txn.Success, g.op(depth))
	}
	for range g.IntN(4) {
		txn.Failure = append(txn.Failure, g.op(depth))
	}
	return txn
}

func (g *generator) op(depth int) *pb.RequestOp {
	switch n := g.IntN(200); {
	case n < 1:
		return new(pb.RequestOp)
	case n < 60:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.put()}}
	case n < 80:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.remove()}}
	case n < 120 && depth > 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.get()}}
}

// large is a request on either side of one of etcd's limits: 128 operations, which a nested transaction shares, and 1.5 MiB.
func (g *generator) large() proto.Message {
	if g.oneIn(4) {
		return &pb.PutRequest{Key: g.key(), Value: bytes.Repeat([]byte{7}, pick(g, 100<<10, 1600<<10))}
	}
	txn := new(pb.TxnRequest)
	count := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), CountOnly: true}}}
	for range 126 + g.IntN(4) {
		txn.Success = append(txn.Success, count)
	}
	if g.oneIn(2) {
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}}
	}
	return txn
}

func (g *generator) watch() *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{
		Key: g.key(), RangeEnd: g.end(), PrevKv: g.oneIn(2), WatchId: seldom(g, 4, g.Int64N(40)),
		StartRevision: max(0, pick(g, 0, 0, g.recent(), g.revision-50, g.revision+10)),
		Filters:       seldom(g, 4, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}),
	}
}
