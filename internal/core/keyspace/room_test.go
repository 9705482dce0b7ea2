package keyspace

import (
	"fmt"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

const noSpace = pb.KeyspaceResponse_NO_SPACE

func (r *rig) putSized(key string, size int) pb.KeyspaceResponse_Failure {
	return r.txn(pb.KeyspaceRequest_HEAVY, &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte(key), Value: make([]byte, size)}}})
}

// deletion asks for the deleted value, and reads some other keys.
func deletion(key string, reads ...string) *pb.KeyspaceRequest {
	ops := []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcd.DeleteRangeRequest{Key: []byte(key), PrevKv: true}}}}
	for _, key := range reads {
		ops = append(ops, &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: []byte(key)}}})
	}
	return &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_DELETE, Effort: pb.KeyspaceRequest_HEAVY, Txn: wire.Encode(&etcd.TxnRequest{Success: ops})}
}

func TestATeamLeavesRoomForOthersKeys(t *testing.T) {
	const elsewhere = MaxBytes - 1<<20 // Stands for keys that would take long to put.
	r := newRig(t)
	r.keeper.space.bytes += elsewhere
	r.terms.Team = pb.Prefixes{"/a/", "/also/"}
	for _, size := range []int{50_000, 0} {
		for i := 0; r.putSized(fmt.Sprint(r.terms.Team[i%2], size, "/", i), size) == none; i++ {
		}
	}
	r.restart()
	r.keeper.space.bytes += elsewhere
	r.want(r.putSized("/a/more", 1000), noSpace)
	r.want(r.putSized("/a/50000/0", 50_000), none)
	r.want(r.write(deletion("/also/50000/1")).Failure, none)
	r.want(r.putSized("/a/more", 49_000), none)
	r.terms.Team = pb.Prefixes{"/b/"}
	r.want(r.putSized("/b/leader", 100_000), none)
}

func TestATeamLeavesRoomForOthersLeases(t *testing.T) {
	b, id := &Batch{space: newSpace(), to: nowhere{}}, int64(0)
	send := func(team string, op pb.KeyspaceRequest_Op, id int64) pb.KeyspaceResponse_Failure {
		return b.write(&pb.KeyspaceRequest{Op: op, Lease: id, Ttl: 9, Scope: []byte(team)}, 1, Terms{Team: pb.Prefixes{team}}).Failure
	}
	for id++; send("/a/", pb.KeyspaceRequest_GRANT, id) == none; id++ {
	}
	r := &rig{T: t}
	r.want(b.leases.Len(), maxLeases/8*7)
	r.want(send("/a/", pb.KeyspaceRequest_REVOKE, 1), none)
	r.want(send("/a/", pb.KeyspaceRequest_GRANT, 1), none)
	r.want(send("/b/", pb.KeyspaceRequest_GRANT, id), none)
}

func TestOnFullDisksTheWindowLetsGoOfDeletedValues(t *testing.T) {
	for rules, kept := range map[uint32]int{wire.RulesOf9 - 1: 10, wire.RulesOf9: 1} {
		r := newRig(t)
		for range 5 {
			r.want(r.putSized("k", 1<<20), none)
			r.want(r.write(deletion("k")).Failure, none)
		}
		r.terms = Terms{Rules: rules, NoRoom: true}
		r.want(r.putSized("k", 0), noSpace)
		r.want(r.store.count(windowPrefix), kept)
	}
}

func TestOnFullDisksADeleteStoresNoMoreThanItFrees(t *testing.T) {
	r := newRig(t)
	r.want(r.putSized("large", 1<<20), none)
	r.want(r.putSized("small", 100), none)
	r.want(Receipt(deletion("none", "large")), MaxAnswerBytes)
	r.terms = Terms{Rules: wire.RulesOf9, NoRoom: true}
	r.want(r.write(deletion("none", "large")).Failure, noSpace)
	r.want(r.write(deletion("none", "small")).Failure, none)
	r.want(r.write(deletion("large")).Failure, none)
}

func TestImportsAreRememberedAcrossARestartAndWithinABound(t *testing.T) {
	r := newRig(t)
	r.terms.Rules = wire.RulesOf9
	raise := func(prefix string, to int64) {
		r.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_RAISE, FromRevision: to, Txn: []byte(prefix)})
	}
	past := func(revision int64) string {
		r.restart()
		return fmt.Sprintf("%q", r.query(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, FromRevision: revision}).Keys)
	}
	raise("/a/", 50)
	raise("/b/", 20)
	r.want(past(19)+past(20)+past(50), `["/a/" "/b/"]["/a/"][]`)
	for i := range maxImports - 1 {
		raise(fmt.Sprint(i), 5)
	}
	r.want(past(49), `[""]`)
}

func TestManyTeamsTogetherLeaveRoomForAnothersKey(t *testing.T) {
	bug, r := known.Bug(t, "shares-add-up"), newRig(t)
	r.keeper.space.bytes += MaxBytes - 1<<20 // Stands for keys that would take long to put.
	for team := range 12 {
		prefix := fmt.Sprint("/", team, "/")
		r.terms.Team = pb.Prefixes{prefix}
		if failure := r.putSized(prefix+"leader", 1000); failure == noSpace && team > 1 {
			bug.Errorf("%d teams have left no room for another's first key", team)
			return
		} else if failure != none {
			t.Fatalf("the first key of team %d ends with %v", team, failure)
		}
		for _, size := range []int{50_000, 1000, 0} {
			for i := 0; r.putSized(fmt.Sprint(prefix, size, "/", i), size) == none; i++ {
			}
		}
	}
}
