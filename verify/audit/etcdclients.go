package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

const (
	etcdPort    = ":2379"
	etcdClients = 6 // Of each kind.

	// The certificates are confined to the keys from here to there.
	etcdPrefix, etcdEnd = "/a/", "/a0"
	strayKey            = "/b/"
)

var etcdKeys = numbered(etcdPrefix+"k", 4)

// An etcdEvent is one that a watcher of all the keys was sent.
type etcdEvent struct {
	at      instant
	watcher int
	*mvccpb.Event
}

// An etcdClient sends each call once, to any server that runs: leader, follower, spare or removed.
type etcdClient struct {
	*cluster
	*links
	name string
}

func newEtcdClient(c *cluster, name string) etcdClient {
	l := newLinks(issue(c.authority(), "etcd", name, "--prefix", etcdPrefix))
	l.port = etcdPort
	return etcdClient{c, l, name}
}

// send reports whether a request succeeded within a quarter of a second. A later answer is recorded all the same.
func (c etcdClient) send(method string, request, reply proto.Message) bool {
	to, answered := pick(c.running()), make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		k := call{who: c.name, server: to.name, request: request, span: span{start: now()}}
		if k.err = c.conn(to).Invoke(ctx, method, request, reply); k.err == nil { // A stream's first answer is had in the same way.
			k.reply = reply
		}
		k.end = now()
		note(c.recorder, &c.etcdCalls, k)
		answered <- k.err == nil
	}()
	select {
	case ok := <-answered:
		return ok
	case <-time.After(shortTTL / 8):
		return false
	}
}

func everything() *etcd.RangeRequest {
	return &etcd.RangeRequest{Key: []byte(etcdPrefix), RangeEnd: []byte(etcdEnd)}
}

func (c etcdClient) read(request *etcd.RangeRequest) ([]*mvccpb.KeyValue, bool) {
	if reply := (&etcd.RangeResponse{}); c.send(etcd.KV_Range_FullMethodName, request, reply) {
		return reply.Kvs, true
	}
	return nil, false
}

func (c etcdClient) readBack() {
	c.await("etcd's keys", func() bool { _, ok := c.read(everything()); return ok })
}

func (c etcdClient) put(key string, lease int64) bool {
	return c.send(etcd.KV_Put_FullMethodName, &etcd.PutRequest{Key: []byte(key), Value: newValue(), Lease: lease}, &etcd.PutResponse{})
}

// scribble races other clients for a few keys.
func (c etcdClient) scribble(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(2 * briefly)) {
		switch key := pick(etcdKeys); rand.IntN(10) {
		case 0:
			c.put(strayKey, 0)
		case 1:
			c.send(etcd.KV_DeleteRange_FullMethodName, &etcd.DeleteRangeRequest{Key: []byte(key)}, &etcd.DeleteRangeResponse{})
		case 2, 3:
			c.put(key, 0)
		case 4, 5, 6:
			c.read(everything())
		default:
			c.swap(key)
		}
	}
}

// swap writes two keys at once, if a third has not changed since it was read.
func (c etcdClient) swap(key string) {
	found, _ := c.read(&etcd.RangeRequest{Key: []byte(key)})
	unchanged := &etcd.Compare_ModRevision{}
	for _, kv := range found {
		unchanged.ModRevision = kv.ModRevision
	}
	txn := &etcd.TxnRequest{Compare: []*etcd.Compare{{Key: []byte(key), Target: etcd.Compare_MOD, TargetUnion: unchanged}}}
	for _, i := range rand.Perm(len(etcdKeys))[:2] {
		txn.Success = append(txn.Success, &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte(etcdKeys[i]), Value: newValue()}}})
	}
	c.send(etcd.KV_Txn_FullMethodName, txn, &etcd.TxnResponse{})
}

// rent puts a key on a lease, keeps that alive for a while or until a call fails, and watches the key go.
func (c etcdClient) rent(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(briefly) {
		id := 1 + rand.Int64N(1<<60)
		key := fmt.Sprint(etcdPrefix, id)
		if !c.send(etcd.Lease_LeaseGrant_FullMethodName, &etcd.LeaseGrantRequest{ID: id, TTL: int64(shortTTL.Seconds())}, &etcd.LeaseGrantResponse{}) || !c.put(key, id) {
			continue
		}
		for until := now() + rand.N(faultTime); now() < until && c.keepAlive(id); {
			time.Sleep(rand.N(shortTTL / 8))
		}
		if rand.IntN(3) == 0 { // Come back just as it runs out.
			time.Sleep(shortTTL - 150*time.Millisecond + rand.N(100*time.Millisecond))
			c.keepAlive(id)
		}
		c.await(key+" to go", func() bool {
			found, ok := c.read(&etcd.RangeRequest{Key: []byte(key)})
			return ok && found == nil
		})
	}
}

func (c etcdClient) keepAlive(id int64) bool {
	return c.send(etcd.Lease_LeaseKeepAlive_FullMethodName, &etcd.LeaseKeepAliveRequest{ID: id}, &etcd.LeaseKeepAliveResponse{})
}

// startEtcdWatchers has each follow every key from the first revision, and resume at any server when its stream ends. The first
// stays for 3 s at a time, and the others for less. A watcher that is told of a compaction is a trouble.
func startEtcdWatchers(c *cluster) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var ended sync.WaitGroup
	for watcher, stay := range []time.Duration{faultTime, shortTTL / 2, shortTTL / 8} {
		client := newEtcdClient(c, fmt.Sprint("etcdwatcher", watcher))
		ended.Go(func() {
			for from := int64(1); ctx.Err() == nil; time.Sleep(briefly) {
				visit, leave := context.WithTimeout(ctx, stay)
				from = client.watch(visit, watcher, from)
				leave()
			}
		})
	}
	return func() { cancel(); ended.Wait() }
}

func (c etcdClient) watch(ctx context.Context, watcher int, from int64) (next int64) {
	stream, err := etcd.NewWatchClient(c.conn(pick(c.running()))).Watch(ctx)
	if err != nil {
		return from
	}
	create := &etcd.WatchCreateRequest{Key: []byte(etcdPrefix), RangeEnd: []byte(etcdEnd), StartRevision: from}
	_ = stream.Send(&etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv tells of a failure.
	for {
		message, err := stream.Recv()
		if err != nil {
			return from
		}
		if message.Canceled {
			c.trouble("%s was cancelled at revision %d: %v", c.name, from, message)
			return max(from, message.CompactRevision)
		}
		for _, event := range message.Events {
			note(c.recorder, &c.etcdEvents, etcdEvent{now(), watcher, event})
			from = event.Kv.ModRevision + 1
		}
	}
}
