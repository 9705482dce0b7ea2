package main

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// Every answer in etcd's API names a revision, and a watch says what each revision did. So linearizability needs no search, and
// is checked for all the keys together: the revisions must be in the order of real time, and each answer true of its own.

// A keyHistory is the first watcher's events, by key.
type keyHistory map[string][]etcdEvent

func (e *evidence) keyHistory() keyHistory {
	return groupBy(e.etcdStream(0), func(v etcdEvent) string { return string(v.Kv.Key) })
}

func (e *evidence) etcdStream(watcher int) []etcdEvent {
	return where(e.etcdEvents, func(v etcdEvent) bool { return v.watcher == watcher })
}

// at returns a key as it was at a revision, or nil.
func (h keyHistory) at(key []byte, revision int64) *mvccpb.KeyValue {
	events := h[string(key)]
	i := sort.Search(len(events), func(i int) bool { return events[i].Kv.ModRevision > revision })
	if i == 0 || events[i-1].Type == mvccpb.Event_DELETE {
		return nil
	}
	return events[i-1].Kv
}

func (h keyHistory) answer(request *etcd.RangeRequest, revision int64) (found []*mvccpb.KeyValue) {
	keys := []string{string(request.Key)}
	if request.RangeEnd != nil {
		keys = slices.Sorted(maps.Keys(h))
	}
	return where(each(keys, func(key string) *mvccpb.KeyValue { return h.at([]byte(key), revision) }), func(kv *mvccpb.KeyValue) bool { return kv != nil })
}

// putsOf returns what a request writes, if it succeeds.
func putsOf(c call) []*etcd.PutRequest {
	switch request := c.request.(type) {
	case *etcd.PutRequest:
		return []*etcd.PutRequest{request}
	case *etcd.TxnRequest:
		return each(request.Success, (*etcd.RequestOp).GetRequestPut)
	}
	return nil
}

// wrote reports whether an answer says that its call made a revision.
func wrote(c call) bool {
	switch reply := c.reply.(type) {
	case *etcd.TxnResponse:
		return reply.Succeeded
	case *etcd.DeleteRangeResponse:
		return reply.Deleted > 0
	}
	return is[*etcd.PutRequest](c)
}

func etcdRevision(c call) int64 {
	return c.reply.(interface{ GetHeader() *etcd.ResponseHeader }).GetHeader().GetRevision()
}

// keyCalls returns the reads and writes that were answered. A put or a transaction that was not, and took effect, is given the
// answer that it must have had, at the end of time.
func (e *evidence) keyCalls() (calls []call) {
	made := groupBy(e.etcdStream(0), func(v etcdEvent) string { return string(v.Kv.Value) })
	for _, c := range e.etcdCalls {
		if puts := putsOf(c); c.reply == nil && puts != nil && made[string(puts[0].Value)] != nil {
			c.end, c.reply = never, &etcd.TxnResponse{Succeeded: true, Header: &etcd.ResponseHeader{Revision: made[string(puts[0].Value)][0].Kv.ModRevision}}
		}
		if c.reply != nil && leaseOf(c) == 0 {
			calls = append(calls, c)
		}
	}
	return calls
}

// leaseOf returns the lease that a call grants or keeps alive.
func leaseOf(c call) int64 {
	if request, ok := c.request.(interface{ GetID() int64 }); ok {
		return request.GetID()
	}
	return 0
}

func etcdLinearizable(e *evidence, t *tally) {
	h, calls := e.keyHistory(), e.keyCalls()
	inOrder(calls, func(c call) uint64 { return uint64(etcdRevision(c)) }, func(c, before call) {
		t.expect(etcdRevision(c) > etcdRevision(before) || etcdRevision(c) == etcdRevision(before) && !wrote(c), before, c)
	})
	t.cases = 0
	for _, c := range calls {
		t.expect(h.explains(c), c)
	}
	t.remark = fmt.Sprintf("%d took effect unanswered; %d comparisons failed", len(where(calls, func(c call) bool { return c.end == never })),
		len(where(calls, func(c call) bool { return is[*etcd.TxnRequest](c) && !wrote(c) })))
}

func (h keyHistory) explains(c call) bool {
	after, before := etcdRevision(c), etcdRevision(c)
	if wrote(c) {
		before--
	}
	switch request := c.request.(type) {
	case *etcd.RangeRequest:
		return slices.EqualFunc(c.reply.(*etcd.RangeResponse).Kvs, h.answer(request, after), func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
	case *etcd.DeleteRangeRequest:
		return h.at(request.Key, after) == nil && wrote(c) == (h.at(request.Key, before) != nil)
	case *etcd.TxnRequest:
		if compare := request.Compare[0]; wrote(c) != (h.at(compare.Key, before).GetModRevision() == compare.GetModRevision()) {
			return false
		}
	}
	return !wrote(c) || !slices.ContainsFunc(putsOf(c), func(put *etcd.PutRequest) bool {
		kv := h.at(put.Key, after)
		return kv.GetModRevision() != after || string(kv.Value) != string(put.Value)
	})
}

// etcdActsOnce: every value was put by a request that may have succeeded, and only once, however often its server passed it on.
func etcdActsOnce(e *evidence, t *tally) {
	unspent := map[string]bool{}
	for _, c := range where(e.etcdCalls, func(c call) bool { return c.reply == nil || wrote(c) }) {
		for _, put := range putsOf(c) {
			unspent[string(put.Key)+" "+string(put.Value)] = true
		}
	}
	for _, v := range where(e.etcdStream(0), func(v etcdEvent) bool { return v.Type == mvccpb.Event_PUT }) {
		t.expect(unspent[string(v.Kv.Key)+" "+string(v.Kv.Value)], v.Event)
		delete(unspent, string(v.Kv.Key)+" "+string(v.Kv.Value))
	}
}

// etcdWatchComplete: every watcher is sent every revision, once and in order, and the same events as the others. No key
// is written outside what they watch, so the revisions have no gaps.
func etcdWatchComplete(e *evidence, t *tally) {
	streams, newest := groupBy(e.etcdEvents, func(v etcdEvent) int { return v.watcher }), slices.Max(each(e.keyCalls(), etcdRevision))
	for watcher := range watchers {
		last := &mvccpb.KeyValue{ModRevision: 1}
		for i, v := range streams[watcher] {
			follows := v.Kv.ModRevision == last.ModRevision+1 || v.Kv.ModRevision == last.ModRevision && string(v.Kv.Key) != string(last.Key)
			t.expect(follows && (i >= len(streams[0]) || proto.Equal(v.Event, streams[0][i].Event)), watcher, last, v.Event)
			last = v.Kv
		}
		t.expect(last.ModRevision >= newest, watcher, "stopped at", last, "and not", newest)
	}
}

// A tenancy is the life of a key on a lease.
type tenancy struct {
	id       int64
	entitled instant // Its client may count on it until then.
	touched  instant // The last call that may have renewed it ended then.
	lastSeen instant // The start of the last read that found it.
	gone     instant // It was first known to have been deleted.
}

func (e *evidence) tenancies() map[string]*tenancy {
	all := map[string]*tenancy{}
	for id, calls := range groupBy(e.etcdCalls, leaseOf) {
		l := &tenancy{id: id, gone: never}
		for _, c := range calls {
			if reply, ok := c.reply.(interface{ GetTTL() int64 }); ok && reply.GetTTL() > 0 {
				l.entitled = max(l.entitled, c.start+time.Duration(reply.GetTTL())*time.Second*99/100)
			}
			l.touched = max(l.touched, c.end)
		}
		all[fmt.Sprint(etcdPrefix, id)] = l
	}
	for _, v := range e.etcdEvents {
		if l := all[string(v.Kv.Key)]; l != nil && v.Type == mvccpb.Event_DELETE {
			l.gone = min(l.gone, v.at)
		}
	}
	for c, reply := range replies[*etcd.RangeResponse](e.etcdCalls) {
		if l := all[string(c.request.(*etcd.RangeRequest).Key)]; l != nil && reply.Kvs == nil {
			l.gone = min(l.gone, c.end)
		} else if l != nil {
			l.lastSeen = max(l.lastSeen, c.start)
		}
	}
	maps.DeleteFunc(all, func(_ string, l *tenancy) bool { return l.gone == never && l.lastSeen == 0 })
	return all
}

// etcdLeaseLasts: a key is not deleted until its lease's ttl has passed since the last keep-alive that succeeded was sent.
func etcdLeaseLasts(e *evidence, t *tally) {
	closest, outlived := never, 0
	for _, l := range e.tenancies() {
		t.expect(l.entitled <= l.gone, fmt.Sprintf("%+v", *l))
		closest = min(closest, l.gone-l.entitled)
		if e.termAt(l.entitled-shortTTL) < e.termAt(l.entitled) {
			outlived++
		}
	}
	t.remark = fmt.Sprintf("%d across an election; the closest by %v", outlived, closest.Round(time.Millisecond))
}

// etcdLeaseExpires: it is deleted within a ttl and the time limit of the last keep-alive, or of the last election.
func etcdLeaseExpires(e *evidence, t *tally) {
	for _, l := range e.tenancies() {
		if since := max(l.touched, e.termBegan(l.lastSeen)); since < l.lastSeen {
			t.expect(e.charged(span{since, l.lastSeen}) <= shortTTL+timeLimit, fmt.Sprintf("%+v", *l))
		}
	}
}

// etcdRefuses: a server that is cut off from every majority answers nothing, and no certificate writes outside its prefix.
// A removed server may answer, since it forwards.
func etcdRefuses(e *evidence, t *tally) {
	forwarded := 0
	for _, f := range where(e.faults, func(f fault) bool { return f.silent != nil }) {
		for _, c := range where(e.etcdCalls, func(c call) bool { return f.start <= c.start && c.start < f.end && slices.Contains(f.silent, c.server) }) {
			if f.end != never {
				t.expect(c.reply == nil || c.end > f.end, f.name, c)
			} else if c.reply != nil {
				forwarded++
			}
		}
	}
	for _, c := range where(e.etcdCalls, func(c call) bool { return is[*etcd.PutRequest](c) && string(putsOf(c)[0].Key) == strayKey }) {
		t.expect(c.reply == nil, c)
	}
	t.remark = fmt.Sprint(forwarded, " forwarded by removed servers")
}

func (e *evidence) addEtcd(at instant, server string, request, reply proto.Message) {
	e.etcdCalls = append(e.etcdCalls, call{span: span{at, at + 1}, server: server, request: request, reply: reply})
}

func (e *evidence) firstRange() *call {
	return first(e.etcdCalls, func(c call) bool { reply, _ := c.reply.(*etcd.RangeResponse); return reply.GetKvs() != nil })
}

func forgeStaleRange(e *evidence) {
	c := e.firstRange()
	e.addEtcd(e.afterwards(), c.server, c.request, c.reply)
}

func forgeWrongRange(e *evidence) {
	c := e.firstRange()
	c.reply = &etcd.RangeResponse{Header: c.reply.(*etcd.RangeResponse).Header}
}

func forgeLostPut(e *evidence) {
	c := first(e.etcdCalls, func(c call) bool { return is[*etcd.PutRequest](c) && c.reply != nil })
	c.request = &etcd.PutRequest{Key: putsOf(*c)[0].Key, Value: newValue()}
}

func (e *evidence) firstSwap() *call {
	return first(e.etcdCalls, func(c call) bool { return is[*etcd.TxnRequest](c) && wrote(c) })
}

func forgeBlindTxn(e *evidence) {
	c := e.firstSwap()
	txn := proto.CloneOf(c.request.(*etcd.TxnRequest))
	txn.Compare[0].TargetUnion = &etcd.Compare_ModRevision{ModRevision: -1}
	c.request = txn
}

func forgeSecondPut(e *evidence) { e.etcdEvents = append(e.etcdEvents, e.etcdStream(0)[0]) }

func forgeFailedTxnWrites(e *evidence) { e.firstSwap().reply = &etcd.TxnResponse{} }

// forgeEtcdGap keeps a revision from every watcher alike.
func forgeEtcdGap(e *evidence) {
	e.etcdEvents = slices.DeleteFunc(e.etcdEvents, func(v etcdEvent) bool { return v.Kv.ModRevision == 10 })
}

func forgeEtcdReordering(e *evidence) {
	a := first(e.etcdEvents, func(v etcdEvent) bool { return v.watcher == 1 && v.Kv.ModRevision == 10 })
	b := first(e.etcdEvents, func(v etcdEvent) bool { return v.watcher == 1 && v.Kv.ModRevision == 11 })
	*a, *b = *b, *a
}

func forgeShortWatch(e *evidence) {
	e.etcdEvents = slices.DeleteFunc(e.etcdEvents, func(v etcdEvent) bool { return v.watcher == 1 && v.Kv.ModRevision > 10 })
}

func (e *evidence) endedTenancy() (string, *tenancy) {
	for key, l := range e.tenancies() {
		if l.gone != never {
			return key, l
		}
	}
	panic("no lease of etcd's ran out")
}

func forgeLateKeepAlive(e *evidence) {
	_, l := e.endedTenancy()
	e.addEtcd(l.gone-shortTTL/2, "s1", &etcd.LeaseKeepAliveRequest{ID: l.id}, &etcd.LeaseKeepAliveResponse{TTL: int64(shortTTL.Seconds())})
}

func forgeUndyingKey(e *evidence) {
	key, _ := e.endedTenancy()
	e.addEtcd(e.afterwards(), "s1", &etcd.RangeRequest{Key: []byte(key)}, &etcd.RangeResponse{Kvs: []*mvccpb.KeyValue{{}}})
}

func forgeCutOffRange(e *evidence) {
	e.addEtcd(e.silence(faultTime), "forged", everything(), &etcd.RangeResponse{})
}

func forgeStrayPut(e *evidence) {
	e.addEtcd(0, "s1", &etcd.PutRequest{Key: []byte(strayKey)}, &etcd.PutResponse{})
}
