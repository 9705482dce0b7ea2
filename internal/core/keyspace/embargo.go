package keyspace

import (
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// MayLock reports whether a call's success could tell its caller that it holds a lock. A restored cluster refuses those until
// the leases of the cluster before it have ended: any lock may have been taken, or have changed hands, after the backup.
// That goes for a keep-alive too, since whom the backup names as a holder may have given way since.
func MayLock(req *pb.KeyspaceRequest) bool {
	switch req.Op {
	case pb.KeyspaceRequest_GRANT, pb.KeyspaceRequest_KEEP_ALIVE:
		return true
	case pb.KeyspaceRequest_PUT:
		txn := &etcd.TxnRequest{}
		return proto.Unmarshal(req.Txn, txn) == nil && claims(txn)
	}
	return false
}

// claims reports whether a transaction has a condition, or puts a key on a lease.
func claims(txn *etcd.TxnRequest) bool {
	return len(txn.GetCompare()) > 0 || slices.ContainsFunc(txn.GetSuccess(), func(op *etcd.RequestOp) bool {
		return op.GetRequestPut().GetLease() != 0 || claims(op.GetRequestTxn())
	})
}
