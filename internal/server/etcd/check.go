package etcd

import (
	"bytes"
	"cmp"
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tenure/internal/core/keyspace"
)

const (
	// etcd's limit on each list of a transaction. A nested one has what its parent leaves.
	maxTxnOps = 128
	// That still allows millions in all, and each put is compared with each delete.
	maxNestedOps = 2048
)

var errBadComparison = status.Error(codes.InvalidArgument, "tenure: a comparison has a target or a result that is not known")

// A survey goes through a transaction, for what is wrong with it whatever the keyspace holds, and for what it might do.
type survey struct {
	access
	ops                   int
	puts, deletes, ranges bool // Ranges of more than one key.
	forbidden             bool
}

func (s *survey) check(r *etcd.TxnRequest) error {
	if err := s.txn(r, maxTxnOps); err != nil {
		return err
	}
	if _, ok := writesOf(r); !ok {
		return rpctypes.ErrGRPCDuplicateKey
	}
	if s.forbidden {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

func (s *survey) txn(r *etcd.TxnRequest, limit int) error {
	longest := max(len(r.Compare), len(r.Success), len(r.Failure))
	s.ops += len(r.Compare) + len(r.Success) + len(r.Failure)
	if longest > limit || s.ops > maxNestedOps {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, c := range r.Compare {
		if err := s.comparison(c); err != nil {
			return err
		}
	}
	for _, op := range slices.Concat(r.Success, r.Failure) {
		if err := s.op(op, limit-longest); err != nil {
			return err
		}
	}
	return nil
}

func (s *survey) comparison(c *etcd.Compare) error {
	if etcd.Compare_CompareTarget_name[int32(c.Target)] == "" || etcd.Compare_CompareResult_name[int32(c.Result)] == "" {
		return errBadComparison
	}
	return s.span(c.Key, c.RangeEnd)
}

func (s *survey) op(op *etcd.RequestOp, limit int) error {
	switch r := op.GetRequest().(type) {
	case *etcd.RequestOp_RequestRange:
		return cmp.Or(s.span(r.RequestRange.Key, r.RequestRange.RangeEnd), checkSort(r.RequestRange))
	case *etcd.RequestOp_RequestPut:
		s.puts = true
		return cmp.Or(s.span(r.RequestPut.Key, nil), checkPut(r.RequestPut))
	case *etcd.RequestOp_RequestDeleteRange:
		s.deletes = true
		return s.span(r.RequestDeleteRange.Key, r.RequestDeleteRange.RangeEnd)
	case *etcd.RequestOp_RequestTxn:
		return s.txn(r.RequestTxn, limit)
	}
	return rpctypes.ErrGRPCKeyNotFound // As etcd says of an empty operation.
}

func (s *survey) span(key, end []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	s.ranges = s.ranges || len(end) > 0
	s.forbidden = s.forbidden || !s.covers(keyspace.Span{Key: key, End: end})
	return nil
}

func checkSort(r *etcd.RangeRequest) error {
	if etcd.RangeRequest_SortOrder_name[int32(r.SortOrder)] == "" || etcd.RangeRequest_SortTarget_name[int32(r.SortTarget)] == "" {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func checkPut(r *etcd.PutRequest) error {
	switch {
	case r.IgnoreValue && len(r.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case r.IgnoreLease && r.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// writes is what some operations may put and delete.
type writes struct {
	puts    [][]byte
	deletes []keyspace.Span
}

// writesOf fails if either branch could put a key twice, or both put and delete it.
func writesOf(r *etcd.TxnRequest) (all writes, ok bool) {
	success, successOK := writesIn(r.Success)
	failure, failureOK := writesIn(r.Failure)
	success.add(failure)
	return success, successOK && failureOK
}

// writesIn holds each put against what comes before it in etcd's order: deletes, nested transactions, puts. So like etcd
// it lets one nested transaction delete what an earlier one has put.
func writesIn(ops []*etcd.RequestOp) (all writes, ok bool) {
	var puts, nested []writes
	for _, op := range ops {
		if r := op.GetRequestPut(); r != nil {
			puts = append(puts, writes{puts: [][]byte{r.Key}})
		} else if r := op.GetRequestDeleteRange(); r != nil {
			all.deletes = append(all.deletes, keyspace.Span{Key: r.Key, End: r.RangeEnd})
		} else if r := op.GetRequestTxn(); r != nil {
			own, ok := writesOf(r)
			if !ok {
				return writes{}, false
			}
			nested = append(nested, own)
		}
	}
	for _, own := range append(nested, puts...) {
		if slices.ContainsFunc(own.puts, all.touches) {
			return writes{}, false
		}
		all.add(own)
	}
	return all, true
}

func (w *writes) add(more writes) {
	w.puts = append(w.puts, more.puts...)
	w.deletes = append(w.deletes, more.deletes...)
}

// touches overlooks a delete that has no end, as etcd does. The operations then take effect in their order.
func (w *writes) touches(key []byte) bool {
	return slices.ContainsFunc(w.puts, func(put []byte) bool { return bytes.Equal(put, key) }) ||
		slices.ContainsFunc(w.deletes, func(s keyspace.Span) bool { return !s.Endless() && s.Has(key) })
}
