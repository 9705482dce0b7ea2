package keyspace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func (r *rig) putKeys(keys ...string) {
	for _, key := range keys {
		r.want(r.txn(pb.KeyspaceRequest_LIGHT, &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte(key)}}}), none)
	}
}

func rangeCall(op pb.KeyspaceRequest_Op, r *etcd.RangeRequest) *pb.KeyspaceRequest {
	return &pb.KeyspaceRequest{Op: op, Txn: wire.Encode(&etcd.TxnRequest{Success: []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestRange{RequestRange: r}}}})}
}

func TestAPageCostsNothingForTheKeysThatFollowIt(t *testing.T) {
	const keys = 1000 // The least effort visits an eighth of them.
	r := newRig(t)
	for i := range keys {
		r.putKeys(fmt.Sprintf("k%04d", i))
	}
	for _, page := range []*etcd.RangeRequest{{Limit: 10}, {Limit: 10, SortOrder: etcd.RangeRequest_DESCEND}, {CountOnly: true}} {
		page.Key, page.RangeEnd = []byte("k"), []byte("l")
		answer, response := r.query(rangeCall(pb.KeyspaceRequest_READ, page)), &etcd.TxnResponse{}
		r.want(answer.Failure, none)
		r.want(proto.Unmarshal(answer.Txn, response), nil)
		got := response.Responses[0].GetResponseRange()
		r.want([]any{got.Count, len(got.Kvs), got.More}, []any{keys, page.Limit, !page.CountOnly})
	}
}

// A range within a write visits every key.
func TestAReadThatPassesOverKeysAnswersAsOneThatVisitsThem(t *testing.T) {
	r, rng := newRig(t), rand.New(rand.NewPCG(1, 2))
	anyKey := func() []byte { return []byte{byte(rng.IntN(6)), byte(rng.IntN(6))}[:1+rng.IntN(2)] }
	for round := range 3000 {
		if round%100 == 99 {
			r.putKeys(string(anyKey()))
		}
		page := &etcd.RangeRequest{
			Key: anyKey(), RangeEnd: anyKey(), Limit: rng.Int64N(8) - 1, CountOnly: rng.IntN(4) == 0, MinModRevision: max(0, rng.Int64N(80)-60),
			SortOrder: etcd.RangeRequest_SortOrder(rng.IntN(3)), SortTarget: etcd.RangeRequest_SortTarget(max(0, rng.IntN(12)-7)),
		}
		read, visited := r.query(rangeCall(pb.KeyspaceRequest_READ, page)), r.write(rangeCall(pb.KeyspaceRequest_DELETE, page))
		if read.Failure != none || string(read.Txn) != string(visited.Txn) {
			t.Fatalf("%v is answered by %v, and not by %v", page, read, visited)
		}
	}
}
