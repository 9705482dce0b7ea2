package powercut

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/history"
	"tenure/verify/judge"
)

const (
	nodes, shards = 2, 4 // Every node wants every shard.
	ttl           = 2 * time.Second
	// Half of the writes go to these few keys. Each of the rest has a new one, so that nothing covers up its loss.
	hotKeys = 3
)

// A load is what the nodes have sent and got back.
type load struct {
	mu     sync.Mutex
	ops    []history.Op
	writes []write // Those that were acknowledged.

	keys      [shards]atomic.Int32 // How many each shard has beyond the hot ones.
	lastValue atomic.Uint64
}

type write struct {
	shard, key int32
	value      history.Value
	revision   uint64
}

// A worker is one node's dealings with one shard. It sends each call once, and records what came of it.
type worker struct {
	*caller
	dice        *rand.Rand
	node, shard int32
	incarnation uint64
	token       uint64 // Zero unless it may hold the shard.
	released    uint64 // The last token that it has sent a release for.
}

func nodeName(node int32) string   { return fmt.Sprint("node", node) }
func shardName(shard int32) string { return fmt.Sprint("shard", shard) }
func keyName(key int32) string     { return fmt.Sprint("key", key) }

func readOf(shard, key int32) *pb.Call {
	return &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: shardName(shard), Key: keyName(key)}}}
}

// work runs the nodes until the context ends.
func (r *run) work(ctx context.Context) {
	var working sync.WaitGroup
	defer working.Wait()
	dice := r.dice(loadStream)
	for node := range int32(nodes) {
		incarnation := r.register(ctx, nodeName(node))
		for shard := range int32(shards) {
			w := &worker{caller: r.newCaller(), dice: fork(dice), node: node, shard: shard, incarnation: incarnation}
			working.Go(func() {
				defer w.hangUp()
				for ctx.Err() == nil {
					w.step(ctx)
				}
			})
		}
	}
}

// register repeats one request, so that a late copy cannot supersede the node.
func (r *run) register(ctx context.Context, name string) uint64 {
	c := r.newCaller()
	defer c.hangUp()
	for ctx.Err() == nil {
		answer := c.call(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: name, RequestId: 1}}})
		if incarnation := answer.GetRegister().GetIncarnation(); incarnation != 0 {
			return incarnation
		}
	}
	return 0
}

func (w *worker) step(ctx context.Context) {
	sleep(ctx, upTo(w.dice, 40*time.Millisecond))
	switch roll := w.dice.IntN(1000); {
	case roll < 200:
		w.read(w.dice.Int32N(hotKeys+w.run.keys[w.shard].Load()), 0)
	case w.token == 0:
		w.acquire()
		sleep(ctx, upTo(w.dice, 100*time.Millisecond))
	case roll < 203: // It falls silent, and comes back with a token that is probably stale.
		sleep(ctx, ttl+upTo(w.dice, time.Second))
	case roll < 220:
		w.release(w.token)
	case roll < 350:
		w.renew()
	case roll < 675:
		w.write(w.dice.Int32N(hotKeys))
	default:
		w.write(hotKeys - 1 + w.run.keys[w.shard].Add(1))
	}
}

// send makes a call, lets finish add what its answer says to the op, and records that.
func (w *worker) send(op history.Op, call *pb.Call, finish func(*history.Op, *pb.Answer)) history.Op {
	op.Node = w.node
	op.Shard = w.shard
	op.Sent = w.run.now()
	answer := w.call(call)
	op.Ended = w.run.now()
	op.Outcome = history.OutcomeOf(answer)
	if op.Outcome == history.OK && finish != nil {
		finish(&op, answer)
	}
	if op.Outcome == history.Stale {
		w.token = 0
	}
	w.run.load.mu.Lock()
	defer w.run.load.mu.Unlock()
	w.run.ops = append(w.run.ops, op)
	return op
}

func (w *worker) acquire() {
	request := &pb.AcquireRequest{Shard: shardName(w.shard), Node: nodeName(w.node), Incarnation: w.incarnation, Ttl: durationpb.New(ttl)}
	op := w.send(history.Op{Kind: history.Acquire}, &pb.Call{Request: &pb.Call_Acquire{Acquire: request}},
		func(op *history.Op, a *pb.Answer) { op.Token = a.GetAcquire().GetToken() })
	switch op.Token {
	case 0:
	case w.released: // That release was lost, or is still on its way.
		w.release(op.Token)
	default:
		w.token = op.Token
		w.run.count(Grants)
	}
}

func (w *worker) release(token uint64) {
	w.token = 0
	w.released = token
	request := &pb.ReleaseRequest{Shard: shardName(w.shard), Token: token, Node: nodeName(w.node), Incarnation: w.incarnation}
	w.send(history.Op{Kind: history.Release, Token: token}, &pb.Call{Request: &pb.Call_Release{Release: request}}, nil)
}

func (w *worker) renew() {
	request := &pb.HeartbeatRequest{Node: nodeName(w.node), Incarnation: w.incarnation, Tokens: []uint64{w.token}}
	w.send(history.Op{Kind: history.Renew, Token: w.token}, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: request}},
		func(op *history.Op, a *pb.Answer) {
			if len(a.GetHeartbeat().GetStale()) > 0 {
				op.Outcome = history.Stale
			}
		})
}

// write reports whether it was acknowledged. The store keeps long values and short ones in different files.
func (w *worker) write(key int32) bool {
	value := history.Value(1<<63 | w.run.lastValue.Add(1))
	request := &pb.PutRequest{
		Shard: shardName(w.shard), Token: w.token, Node: nodeName(w.node), Incarnation: w.incarnation,
		Key: keyName(key), Value: value.Bytes(pick(w.dice, 16, 16, 200, 200, 200, 2000)),
	}
	op := w.send(history.Op{Kind: history.Write, Token: w.token, Key: key, Value: value}, &pb.Call{Request: &pb.Call_Put{Put: request}},
		func(_ *history.Op, a *pb.Answer) {
			w.run.count(Writes)
			w.run.load.mu.Lock()
			defer w.run.load.mu.Unlock()
			w.run.writes = append(w.run.writes, write{w.shard, key, value, a.GetWrite().GetRevision()})
		})
	return op.Outcome == history.OK
}

// read reports whether it was answered.
func (w *worker) read(key int32, flags history.Flags) bool {
	op := w.send(history.Op{Kind: history.Read, Key: key, Flags: flags}, readOf(w.shard, key),
		func(op *history.Op, a *pb.Answer) { op.Value = history.Identify(a.GetGetMeta().GetValue()) })
	return op.Outcome == history.OK
}

// readBack has a new node win each shard and write to it, and then reads every key.
func (r *run) readBack() {
	var incarnation uint64
	r.await("a node can register", func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		defer cancel()
		incarnation = r.register(ctx, nodeName(nodes))
		return incarnation != 0
	})
	var reading sync.WaitGroup
	defer reading.Wait()
	for shard := range int32(shards) {
		w := &worker{caller: r.newCaller(), dice: r.dice(loadStream), node: nodes, shard: shard, incarnation: incarnation}
		reading.Go(func() {
			defer w.hangUp()
			for key := range hotKeys + r.keys[shard].Load() {
				r.await("a key can be read", func() bool { return w.read(key, history.Final) })
			}
			r.await("a shard can be won and written to", func() bool {
				w.acquire()
				return w.token != 0 && w.write(0)
			})
		})
	}
}

// judge is called once no worker is left.
func (r *run) judge() {
	record := &history.Record{Ops: slices.Clone(r.ops), Notes: history.Notes{Setups: []history.Setup{{TTL: ttl}}}}
	for _, v := range judge.Answers(record) {
		r.violate(linearizable, "%v", v)
	}
	r.add(Answers, len(r.ops))
}
