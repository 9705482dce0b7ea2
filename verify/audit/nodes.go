package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const (
	plainNodes = 24
	shortTTL   = 2 * time.Second // Shorter than most outages.
	ledger     = "ledger"        // The scribe's shard.
)

var (
	openShards      = numbered("open/", 16) // Fewer than the nodes that want them.
	candidateShards = numbered("chosen/", 8)
	allShards       = append(numbered("open/", 16), candidateShards...)
	ledgers         = []string{ledger, tardyName} // Each of their keys is written once.
	keys            = numbered("k", 2)

	values atomic.Uint64
)

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// newValue is unlike any other, so a read names the write that it saw.
func newValue() []byte { return fmt.Append(nil, "v", values.Add(1)) }

// A claim is what a request says about its sender. It need not be true.
type claim struct {
	shard, node        string
	token, incarnation uint64
}

func (c claim) acquire(id uint64) proto.Message {
	return &pb.AcquireRequest{Shard: c.shard, Node: c.node, Incarnation: c.incarnation, Ttl: durationpb.New(shortTTL), RequestId: id}
}

func (c claim) accept(id uint64, shards ...string) *pb.AcceptRequest {
	return &pb.AcceptRequest{Shards: shards, Node: c.node, Incarnation: c.incarnation, Ttl: durationpb.New(shortTTL), RequestId: id}
}

func (c claim) renew() proto.Message {
	return &pb.RenewRequest{Node: c.node, Incarnation: c.incarnation, Leases: []*pb.RenewRequest_Held{{Shard: c.shard, Token: c.token}}}
}

func (c claim) heartbeat() proto.Message {
	return &pb.HeartbeatRequest{Node: c.node, Incarnation: c.incarnation, Tokens: []uint64{c.token}}
}

func (c claim) release() proto.Message {
	return &pb.ReleaseRequest{Shard: c.shard, Token: c.token, Node: c.node, Incarnation: c.incarnation, Why: pb.ReleaseRequest_PLANNED}
}

func (c claim) deregister() proto.Message {
	return &pb.DeregisterRequest{Node: c.node, Incarnation: c.incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}
}

func (c claim) check() proto.Message { return &pb.CheckRequest{Shard: c.shard, Token: c.token} }

func (c claim) put(key string, id uint64, ifRevision *uint64) *pb.PutRequest {
	return &pb.PutRequest{Shard: c.shard, Token: c.token, Node: c.node, Incarnation: c.incarnation,
		Key: key, Value: newValue(), RequestId: id, IfRevision: ifRevision}
}

func (c claim) delete(key string, id uint64, ifRevision *uint64) proto.Message {
	return &pb.DeleteRequest{Shard: c.shard, Token: c.token, Node: c.node, Incarnation: c.incarnation,
		Key: key, RequestId: id, IfRevision: ifRevision}
}

// A plainNode fights for shards by unary calls. It lets leases run out, goes on using dead tokens and
// incarnations, borrows other nodes' tokens, and sends requests twice, at once or much later.
type plainNode struct {
	caller
	incarnation, lastID uint64
	past                []claim
	sent                []proto.Message
}

func newPlainNode(c *cluster, number int) *plainNode {
	return &plainNode{caller: newCaller(c, "node", fmt.Sprint("plain", number), []way{byJSON, byGRPC}[number%2])}
}

func (n *plainNode) work(ctx context.Context) {
	n.register()
	for ctx.Err() == nil {
		c := claim{shard: pick(openShards), node: n.name, incarnation: n.incarnation}
		if grant, ok := n.repeat(c.acquire(n.nextID())).reply.(*pb.AcquireResponse); ok {
			c.token = grant.Token
			n.lead(c)
		}
		n.misbehave()
		time.Sleep(rand.N(60 * time.Millisecond))
	}
}

func (n *plainNode) register() {
	// The latest date, so that only its id keeps a copy from taking effect twice.
	request := &pb.RegisterRequest{Node: n.name, RequestId: rand.Uint64(), IfNoneSince: new(uint64(math.MaxUint64))}
	if r, ok := n.repeat(request).reply.(*pb.RegisterResponse); ok {
		n.incarnation = r.Incarnation
	}
}

func (n *plainNode) nextID() uint64 {
	n.lastID++
	return n.lastID
}

// repeat persists with a request that has an id, at times with a twin beside it, and keeps it for later.
func (n *plainNode) repeat(request proto.Message) call {
	if rand.IntN(5) == 0 {
		go n.once(request)
	}
	if _, register := request.(*pb.RegisterRequest); !register {
		n.sent = append(n.sent[max(0, len(n.sent)-100):], request)
	}
	return n.persist(request)
}

func (n *plainNode) lead(c claim) {
	n.past = append(n.past[max(0, len(n.past)-5):], c)
	for range rand.IntN(40) {
		n.use(c)
		time.Sleep(rand.N(10 * time.Millisecond))
	}
	switch rand.IntN(20) {
	case 0: // Walk away.
		n.past = n.past[:len(n.past)-1]
	case 1: // Come back just as the lease runs out.
		n.once(c.renew())
		time.Sleep(shortTTL - 20*time.Millisecond + rand.N(100*time.Millisecond))
		n.use(c)
	case 2: // Restart, and leave the old process running.
		n.register()
		n.use(c)
	case 3: // Renew by asking again, and have a copy of that arrive after the release.
		again := c.acquire(n.nextID())
		n.persist(again)
		n.persist(c.release())
		n.once(again)
	case 4:
		n.die(c)
	default:
		n.persist(c.release())
	}
}

// die has the node's death proven, before or after it restarts. Copies of the proof go on arriving long afterwards.
func (n *plainNode) die(c claim) {
	steps := []func(){n.register, func() { n.repeat(c.deregister()) }}
	for _, i := range rand.Perm(len(steps)) {
		steps[i]()
		n.use(c)
	}
}

// use makes one of the calls that take a token.
func (n *plainNode) use(c claim) {
	key := pick(keys)
	var ifRevision *uint64
	switch rand.IntN(8) {
	case 0:
		n.once(c.renew())
	case 1:
		n.once(c.heartbeat())
	case 2:
		n.once(c.check())
	case 3, 4, 5:
		revision := ask[*pb.GetMetaResponse](n.caller, &pb.GetMetaRequest{Shard: c.shard, Key: key}).GetRevision()
		ifRevision = &revision
		if rand.IntN(3) == 0 { // Race with it.
			go n.persist(c.put(key, n.nextID(), ifRevision))
		}
		fallthrough
	default:
		if rand.IntN(6) == 0 {
			n.repeat(c.delete(key, n.nextID(), ifRevision))
		} else {
			n.repeat(c.put(key, n.nextID(), ifRevision))
		}
	}
}

func (n *plainNode) misbehave() {
	var c claim
	switch choice := rand.IntN(4); {
	case choice == 0:
		n.once(pick(n.sent))
		return
	case choice == 1 || len(n.past) == 0:
		shard := pick(allShards)
		lease := ask[*pb.Lease](n.caller, &pb.GetLeaseRequest{Shard: shard})
		if lease.GetToken() == 0 || lease.GetHolder() == n.name {
			return
		}
		c = claim{shard, n.name, lease.Token, n.incarnation}
	default:
		c = pick(n.past)
	}
	if rand.IntN(5) == 0 {
		n.once(c.release())
	} else {
		n.use(c)
	}
}
