package keyspace

import (
	"bytes"
	"cmp"
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A txn carries out one transaction in a draft. As in etcd, every comparison is of the keyspace as it was before, even in
// a nested transaction, and each operation sees those before it.
type txn struct {
	*draft
	mayPut, mayDelete bool
	answerBytes       int // Of the keys and values that it holds for the answer.
}

// runTxn returns an encoded etcd.TxnResponse, unless the draft fails.
func runTxn(d *draft, req *pb.KeyspaceRequest) []byte {
	request := &etcd.TxnRequest{}
	if proto.Unmarshal(req.Txn, request) != nil {
		d.fail(pb.KeyspaceResponse_MALFORMED)
		return nil
	}
	t := &txn{draft: d, mayPut: req.Op == pb.KeyspaceRequest_PUT, mayDelete: req.Op != pb.KeyspaceRequest_READ}
	response := t.run(request)
	if !d.ok() {
		return nil
	}
	return wire.Encode(response)
}

func (t *txn) run(r *etcd.TxnRequest) *etcd.TxnResponse {
	response := &etcd.TxnResponse{Header: &etcd.ResponseHeader{}, Succeeded: !slices.ContainsFunc(r.Compare, t.fails)}
	ops := r.Failure
	if response.Succeeded {
		ops = r.Success
	}
	for _, op := range ops {
		const opWork = 16 // So that a transaction of empty transactions ends too.
		if !t.spend(opWork) {
			break
		}
		response.Responses = append(response.Responses, t.do(op))
	}
	return response
}

func (t *txn) do(op *etcd.RequestOp) *etcd.ResponseOp {
	switch {
	case op.GetRequestRange() != nil:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponseRange{ResponseRange: t.doRange(op.GetRequestRange())}}
	case op.GetRequestPut() != nil && t.mayPut:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponsePut{ResponsePut: t.doPut(op.GetRequestPut())}}
	case op.GetRequestDeleteRange() != nil && t.mayDelete:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: t.doDelete(op.GetRequestDeleteRange())}}
	case op.GetRequestTxn() != nil:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponseTxn{ResponseTxn: t.run(op.GetRequestTxn())}}
	}
	t.fail(pb.KeyspaceResponse_MALFORMED)
	return nil
}

// fails reports whether any key of a comparison's span is against it. With none, a value is unlike anything and the rest are zero.
func (t *txn) fails(c *etcd.Compare) (failed bool) {
	empty := true
	t.eachStored(Span{c.Key, c.RangeEnd}, func(kv *mvccpb.KeyValue) {
		empty = false
		failed = failed || !holds(c, kv)
	})
	if empty {
		return c.Target == etcd.Compare_VALUE || !holds(c, nil)
	}
	return failed
}

func holds(c *etcd.Compare, kv *mvccpb.KeyValue) bool {
	var order int
	switch c.Target {
	case etcd.Compare_VERSION:
		order = cmp.Compare(kv.GetVersion(), c.GetVersion())
	case etcd.Compare_CREATE:
		order = cmp.Compare(kv.GetCreateRevision(), c.GetCreateRevision())
	case etcd.Compare_MOD:
		order = cmp.Compare(kv.GetModRevision(), c.GetModRevision())
	case etcd.Compare_VALUE:
		order = bytes.Compare(kv.GetValue(), c.GetValue())
	case etcd.Compare_LEASE:
		order = cmp.Compare(kv.GetLease(), c.GetLease())
	}
	switch c.Result {
	case etcd.Compare_GREATER:
		return order > 0
	case etcd.Compare_LESS:
		return order < 0
	case etcd.Compare_NOT_EQUAL:
		return order != 0
	}
	return order == 0
}

func (t *txn) header() *etcd.ResponseHeader { return &etcd.ResponseHeader{Revision: t.revision()} }

// hold counts keys that the answer will have.
func (t *txn) hold(kvs ...*mvccpb.KeyValue) {
	t.answerBytes += answerSize(kvs...)
	if t.answerBytes > MaxAnswerBytes {
		t.fail(pb.KeyspaceResponse_ANSWER_TOO_LARGE)
	}
}

// numberBytes is what a key's four numbers and its tags take in an answer.
const numberBytes = 48

func answerSize(kvs ...*mvccpb.KeyValue) (size int) {
	for _, kv := range kvs {
		size += numberBytes + len(kv.GetKey()) + len(kv.GetValue())
	}
	return size
}

func (t *txn) doPut(r *etcd.PutRequest) *etcd.PutResponse {
	prev, kv := t.current(r.Key), &mvccpb.KeyValue{Key: r.Key, Value: r.Value, Lease: r.Lease}
	if _, found := t.before.lease(r.Lease, t.scope); r.Lease != 0 && !found {
		t.fail(pb.KeyspaceResponse_LEASE_NOT_FOUND)
	}
	if (r.IgnoreValue || r.IgnoreLease) && prev == nil {
		t.fail(pb.KeyspaceResponse_KEY_NOT_FOUND)
	}
	if !t.ok() {
		return nil
	}
	if r.IgnoreValue {
		kv.Value = prev.Value
	}
	if r.IgnoreLease {
		kv.Lease = prev.Lease
	}
	t.put(prev, kv)
	response := &etcd.PutResponse{Header: t.header()}
	if r.PrevKv {
		response.PrevKv = prev
		t.hold(prev)
	}
	return response
}

func (t *txn) doDelete(r *etcd.DeleteRangeRequest) *etcd.DeleteRangeResponse {
	var doomed []*mvccpb.KeyValue
	t.each(Span{r.Key, r.RangeEnd}, func(kv *mvccpb.KeyValue) { doomed = append(doomed, kv) })
	if !t.ok() {
		return nil
	}
	for _, kv := range doomed {
		t.delete(kv)
	}
	response := &etcd.DeleteRangeResponse{Header: t.header(), Deleted: int64(len(doomed))}
	if r.PrevKv {
		response.PrevKvs = doomed
		t.hold(doomed...)
	}
	return response
}

func (t *txn) doRange(r *etcd.RangeRequest) *etcd.RangeResponse {
	each := t.each
	switch {
	case r.Revision <= 0:
	case r.Revision < t.base:
		t.fail(pb.KeyspaceResponse_COMPACTED)
	case r.Revision > t.base:
		t.fail(pb.KeyspaceResponse_FUTURE_REVISION)
	default:
		each = t.eachStored
	}
	response, best := &etcd.RangeResponse{Header: t.header()}, selection{RangeRequest: r}
	span, passedOver := t.narrow(r)
	response.Count = int64(passedOver)
	each(span, func(kv *mvccpb.KeyValue) {
		response.Count++
		if !r.CountOnly && passes(r, kv) {
			best.add(kv)
		}
		if best.hopeless() || t.mayDelete && best.bytes > 2*MaxAnswerBytes { // A write has by then run out of effort too.
			t.fail(pb.KeyspaceResponse_ANSWER_TOO_LARGE)
		}
	})
	response.Kvs, response.More = best.finish()
	t.hold(response.Kvs...)
	return response
}

// narrow returns the part of a range that must be visited, and how many keys the rest has. So a page costs what it holds, and not what follows it.
// A write visits them all, since its work decides its outcome, which must be the same in every build.
func (t *txn) narrow(r *etcd.RangeRequest) (span Span, passedOver int) {
	span = Span{r.Key, r.RangeEnd}
	filtered := r.MinModRevision != 0 || r.MaxModRevision != 0 || r.MinCreateRevision != 0 || r.MaxCreateRevision != 0
	paged := r.Limit > 0 && r.SortTarget == etcd.RangeRequest_KEY && !filtered
	if t.mayDelete || span.Single() || !paged && !r.CountOnly {
		return span, 0
	}
	first, end := t.before.places(span)
	visits := 1 // With none, the span could end at the key of one zero byte, which would make it Endless.
	if !r.CountOnly {
		visits += int(min(r.Limit, int64(end-first))) // The last shows that there are more.
	}
	if end-first <= visits {
		return span, 0
	}
	if r.SortOrder == etcd.RangeRequest_DESCEND {
		return Span{t.before.keyAt(end - visits), span.End}, end - first - visits
	}
	return Span{span.Key, t.before.keyAt(first + visits)}, end - first - visits
}

func passes(r *etcd.RangeRequest, kv *mvccpb.KeyValue) bool {
	between := func(least, revision, most int64) bool { return least <= revision && (most == 0 || revision <= most) }
	return between(r.MinModRevision, kv.ModRevision, r.MaxModRevision) && between(r.MinCreateRevision, kv.CreateRevision, r.MaxCreateRevision)
}

// A selection keeps the first keys in a range's order, and never more than twice its limit. Of equals, the lesser key is first.
type selection struct {
	*etcd.RangeRequest
	kvs   []*mvccpb.KeyValue
	bytes int
	more  bool
}

func (s *selection) add(kv *mvccpb.KeyValue) {
	if s.KeysOnly && s.SortTarget != etcd.RangeRequest_VALUE {
		kv = withoutValue(kv)
	}
	s.kvs = append(s.kvs, kv)
	s.bytes += answerSize(kv)
	if s.Limit > 0 && int64(len(s.kvs))/2 >= s.Limit {
		s.trim()
	}
}

// hopeless reports whether the answer will be too large, whichever keys are in it. Those that are here now may yet give way to smaller ones.
func (s *selection) hopeless() bool { return len(s.kvs)/2*numberBytes > MaxAnswerBytes }

func (s *selection) trim() {
	slices.SortStableFunc(s.kvs, s.compare)
	if s.Limit > 0 && int64(len(s.kvs)) > s.Limit {
		s.bytes -= answerSize(s.kvs[s.Limit:]...)
		s.kvs = s.kvs[:s.Limit]
		s.more = true
	}
}

func (s *selection) finish() (kvs []*mvccpb.KeyValue, more bool) {
	s.trim()
	if s.KeysOnly {
		for i, kv := range s.kvs {
			s.kvs[i] = withoutValue(kv)
		}
	}
	return s.kvs, s.more
}

func (s *selection) compare(a, b *mvccpb.KeyValue) int {
	if s.SortOrder == etcd.RangeRequest_DESCEND {
		a, b = b, a
	}
	switch s.SortTarget {
	case etcd.RangeRequest_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case etcd.RangeRequest_CREATE:
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	case etcd.RangeRequest_MOD:
		return cmp.Compare(a.ModRevision, b.ModRevision)
	case etcd.RangeRequest_VALUE:
		return bytes.Compare(a.Value, b.Value)
	}
	return bytes.Compare(a.Key, b.Key)
}

func withoutValue(kv *mvccpb.KeyValue) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
}
