package keyspace

import (
	"slices"
	"strings"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// After a restore or an accepted loss, the keys may name a holder that has given way since, and may lack a lock of any ttl.
// No wait can show that either is harmless. So the keyspace is shut: nothing that could tell a caller that it holds a lock is
// served under a prefix until an operator opens that. See journal/disks/shut-after-a-restore.md.

// opened has the prefixes that have been opened since the history last began, in order, and without those that another covers.
// It is replaced, and never changed.
type opened []string

func (o opened) cover(s Span) bool {
	i, found := slices.BinarySearch(o, string(s.Key))
	if !found {
		i--
	}
	return i >= 0 && s.Within([]byte(o[i]))
}

// Opened returns how many prefixes have been opened, and whether they cover every key.
func (s *Snapshot) Opened() (prefixes int, all bool) {
	return len(s.opened), len(s.opened) == 1 && s.opened[0] == ""
}

// open takes no word that the operator gave of an earlier history.
func (b *Batch) open(req *pb.KeyspaceRequest) pb.KeyspaceResponse_Failure {
	switch {
	case req.Serial < b.first:
		return pb.KeyspaceResponse_COMPACTED
	case b.opened.cover(Under(req.Txn)):
		return pb.KeyspaceResponse_NONE
	}
	prefix := string(req.Txn)
	b.opens = true
	b.forgetOpened(prefix)
	i, _ := slices.BinarySearch(b.opened, prefix)
	b.opened = slices.Insert(b.opened, i, prefix)
	b.to.Set([]byte(openedPrefix+prefix), []byte{})
	return pb.KeyspaceResponse_NONE
}

// forgetOpened leaves a copy, which no snapshot shares, without the prefixes that are under one.
func (b *Batch) forgetOpened(under string) {
	b.opened = slices.DeleteFunc(slices.Clone(b.opened), func(prefix string) bool {
		if strings.HasPrefix(prefix, under) {
			b.to.Delete([]byte(openedPrefix + prefix))
			return true
		}
		return false
	})
}

func (s *space) loadOpened(prefix, _ []byte) bool {
	s.opened = append(s.opened, string(prefix))
	return true
}

// MayLock reports whether a call's success could tell its caller that it holds a lock. That goes for a keep-alive too, since
// whom the backup names as a holder may have given way since.
func MayLock(req *pb.KeyspaceRequest) bool {
	return req.Op == pb.KeyspaceRequest_GRANT || req.Op == pb.KeyspaceRequest_KEEP_ALIVE || claimIn(req) != nil
}

// LocksUnopened reports whether a call may lock a key that has not been opened. A grant locks nothing until a key is put on it.
func (s *Snapshot) LocksUnopened(req *pb.KeyspaceRequest) bool {
	if req.Op != pb.KeyspaceRequest_KEEP_ALIVE {
		return !s.opened.coverTxn(claimIn(req))
	}
	// An old lease that has no key here may have been given any in the history that is gone.
	l, found := s.lease(req.Lease, req.Scope)
	return found && s.isOld(l.Serial) && (l.weight == 0 || s.hasUnopenedKey(l.Id))
}

// isOld reports whether a lease of that serial was granted before the history last began.
func (s *Snapshot) isOld(serial uint64) bool { return serial <= s.first }

func (s *Snapshot) hasUnopenedKey(lease int64) bool {
	return slices.ContainsFunc(s.keysOf(lease), func(key []byte) bool { return !s.opened.cover(Span{Key: key}) })
}

// claimIn returns a call's transaction if that puts and has a condition, or puts a key on a lease.
func claimIn(req *pb.KeyspaceRequest) *etcd.TxnRequest {
	txn := &etcd.TxnRequest{}
	if req.Op != pb.KeyspaceRequest_PUT || proto.Unmarshal(req.Txn, txn) != nil || !claims(txn) {
		return nil
	}
	return txn
}

func claims(txn *etcd.TxnRequest) bool {
	return len(txn.GetCompare()) > 0 || slices.ContainsFunc(txn.GetSuccess(), func(op *etcd.RequestOp) bool {
		return op.GetRequestPut().GetLease() != 0 || claims(op.GetRequestTxn())
	})
}

// coverTxn reports whether every key that a transaction compares or puts has been opened.
func (o opened) coverTxn(txn *etcd.TxnRequest) bool {
	for _, c := range txn.GetCompare() {
		if !o.cover(Span{c.Key, c.RangeEnd}) {
			return false
		}
	}
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		if put := op.GetRequestPut(); put != nil && !o.cover(Span{Key: put.Key}) || !o.coverTxn(op.GetRequestTxn()) {
			return false
		}
	}
	return true
}
