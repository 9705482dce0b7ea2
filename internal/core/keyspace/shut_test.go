package keyspace

import (
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// restore begins another history, in which the keyspace is shut.
func (r *rig) restore() {
	r.serial += 1000
	r.first = r.serial
	r.shut = true
	r.session = r.send(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}).Session
}

func (r *rig) open(prefix string) {
	r.want(r.send(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_PREFIX, Txn: []byte(prefix), Serial: r.serial}).Failure, none)
}

func (r *rig) refuses(txn *etcd.TxnRequest) bool {
	return r.keeper.LocksUnopened(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Txn: wire.Encode(txn)})
}

func (r *rig) refusesToLock(key string) bool {
	return r.refuses(&etcd.TxnRequest{Success: []*etcd.RequestOp{put(key, 0, 1)}})
}

func (r *rig) refusesToKeep(lease int64) bool {
	return r.keeper.LocksUnopened(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: lease})
}

func TestALockIsTakenOnlyUnderAPrefixThatWasOpenedInThisHistory(t *testing.T) {
	r := newRig(t)
	r.restore()
	for _, prefix := range []string{"/c/1/", "/a/", "/c/", "/a/1/"} {
		r.open(prefix)
	}
	for range 2 {
		for key, refused := range map[string]bool{"/": true, "/a": true, "/a/": false, "/a/2": false, "/b/1": true, "/c/2": false, "/d": true} {
			r.want([]any{key, r.refusesToLock(key)}, []any{key, refused})
		}
		r.want(r.store.count(openedPrefix), 2)
		r.restart()
	}

	inside, outside := []*etcd.RequestOp{put("/a/1", 0, 0)}, []*etcd.RequestOp{put("/b/1", 0, 0)}
	ifInside := []*etcd.Compare{{Key: []byte("/a/1")}}
	nested := []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestTxn{RequestTxn: &etcd.TxnRequest{Compare: ifInside, Success: outside}}}}
	r.want(r.refuses(&etcd.TxnRequest{Success: outside}), false)
	r.want(r.refuses(&etcd.TxnRequest{Compare: ifInside, Success: inside}), false)
	r.want(r.refuses(&etcd.TxnRequest{Compare: ifInside, Failure: outside}), true)
	r.want(r.refuses(&etcd.TxnRequest{Success: nested}), true)
	r.want(r.refuses(&etcd.TxnRequest{Compare: []*etcd.Compare{{Key: []byte("/a/1"), RangeEnd: []byte("/c")}}, Success: inside}), true)

	late := &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_PREFIX, Txn: []byte("/a/"), Serial: r.serial}
	r.restore()
	r.want(r.send(late).Failure, pb.KeyspaceResponse_COMPACTED)
	r.want([]any{r.refusesToLock("/a/2"), r.store.count(openedPrefix)}, []any{true, 0})
	r.open("")
	_, all := r.keeper.Opened()
	r.want([]any{r.refusesToLock("/d"), all}, []any{false, true})
}

func TestAnOldLeaseWaitsForItsKeysToBeOpenedAndThenHasItsWholeTTL(t *testing.T) {
	const both, keyless, fresh = 1, 2, 3
	r := newRig(t)
	r.grant(both, 10)
	r.grant(keyless, 10)
	r.txn(light, put("/a/lock", 0, both), put("/b/lock", 0, both))
	r.restore()
	r.grant(fresh, 3600)
	r.want([]bool{r.refusesToKeep(both), r.refusesToKeep(keyless), r.refusesToKeep(fresh)}, []bool{true, true, false})

	lapses := r.wait(time.Minute)
	r.want([]any{len(lapses), lapses[0].Lease}, []any{1, keyless})
	r.send(lapses[0])
	r.open("/a/")
	r.want([]any{r.refusesToKeep(both), len(r.wait(time.Minute))}, []any{true, 0})

	r.wait(9 * time.Second)
	r.open("/b/")
	r.want([]any{r.refusesToKeep(both), len(r.wait(10 * time.Second))}, []any{false, 0})
	r.want(len(r.wait(time.Second)), 1)
}
