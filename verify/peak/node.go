//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	crand "crypto/rand"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/frame"
)

// One write in so many is timed.
const sampleEvery = 64

// noise is where values come from. They do not compress.
var noise = func() []byte {
	b := make([]byte, 1<<16)
	crand.Read(b)
	return b
}()

// A node speaks the protocol of sessions itself. Its leases outlast a run without renewal.
type node struct {
	*options
	conn    net.Conn
	in      *bufio.Reader
	buffer  []byte
	lastID  uint64
	answers pb.Delivery

	name        string
	incarnation uint64
	shards      []string
	tokens      []uint64
	latest      map[string]written // Of each key in the busiest shard.
}

type written struct {
	key      string // Empty unless it is in the busiest shard.
	value    []byte
	revision uint64
	sent     time.Time // Zero once it has been answered.
}

func join(o *options, number int, address string) (*node, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, pb.SessionPreface); err != nil {
		return nil, err
	}
	n := &node{options: o, conn: conn, in: bufio.NewReaderSize(conn, 16<<10), name: fmt.Sprint("node-", number), latest: map[string]written{}}
	a, err := n.do(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: n.name, RequestId: rand.Uint64(), HeartbeatInterval: durationpb.New(time.Minute)}}})
	n.incarnation = a.GetRegister().GetIncarnation()
	for i := 0; i < o.Shards && err == nil; i++ {
		shard := fmt.Sprint("shard-", i*(o.Nodes+1)+number)
		a, err = n.do(&pb.Call{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{Shard: shard, Node: n.name, Incarnation: n.incarnation, Ttl: durationpb.New(pb.MaxTTL)}}})
		n.shards, n.tokens = append(n.shards, shard), append(n.tokens, a.GetAcquire().GetToken())
	}
	return n, err
}

func (n *node) send(calls ...*pb.Call) (err error) {
	for _, c := range calls {
		n.lastID++
		c.Id = n.lastID
	}
	if n.buffer, err = frame.AppendMessage(n.buffer[:0], &pb.Calls{Calls: calls}); err == nil {
		_, err = n.conn.Write(n.buffer)
	}
	return err
}

// receive returns answers that are good until it is next called.
func (n *node) receive() ([]*pb.Answer, error) {
	for n.answers.Answers = n.answers.Answers[:0]; len(n.answers.Answers) == 0; {
		message, err := frame.Read(n.in, n.buffer)
		if err != nil {
			return nil, err
		}
		if err := n.answers.UnmarshalVT(message); err != nil {
			return nil, err
		}
	}
	return n.answers.Answers, nil
}

// do tries again for as long as it is told to.
func (n *node) do(c *pb.Call) (*pb.Answer, error) {
	for {
		if err := n.send(c); err != nil {
			return nil, err
		}
		answers, err := n.receive()
		if err != nil {
			return nil, err
		}
		switch refusal := answers[0].GetRefusal(); {
		case refusal == nil:
			return answers[0], nil
		case refusal.RetryAfter == nil:
			return nil, refusal
		default:
			time.Sleep(refusal.RetryAfter.AsDuration())
		}
	}
}

func (n *node) beat(ctx context.Context, t *tally) error {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		began, first := time.Now(), n.lastID+1
		if _, err := n.do(&pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.name, Incarnation: n.incarnation, KeepAll: true}}}); err != nil {
			return err
		}
		t.refused.Add(int64(n.lastID - first))
		t.waited(time.Since(began))
	}
	return nil
}

// zipf draws a number below n, with a chance that is about inverse to its rank.
func zipf(n int) int { return min(n, int(math.Pow(float64(n+1), rand.Float64()))) - 1 }

// flood writes until the context ends, and then reads back.
func (n *node) flood(ctx context.Context, t *tally) error {
	calls := make([]*pb.Call, n.Batch)
	for i := range calls {
		calls[i] = &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{Node: n.name, Incarnation: n.incarnation}}}
	}
	var unsettled []written // From the id settledBelow on.
	for open, settledBelow := 0, n.lastID+1; ; {
		for ; open+n.Batch <= n.Window && ctx.Err() == nil; open += n.Batch {
			now := time.Now()
			for i, c := range calls {
				unsettled = append(unsettled, n.draw(c.GetPut(), n.lastID+uint64(i)+1, settledBelow, now))
			}
			if err := n.send(calls...); err != nil {
				return err
			}
		}
		if open == 0 {
			return n.readBack()
		}
		answers, err := n.receive()
		if err != nil {
			return err
		}
		open -= len(answers)
		var hint time.Duration
		done := len(answers)
		for _, a := range answers {
			switch refusal := a.GetRefusal(); {
			case refusal == nil:
			case refusal.RetryAfter == nil || refusal.Reason == pb.Reason_OUTCOME_UNKNOWN:
				return refusal
			default:
				hint = refusal.RetryAfter.AsDuration()
				t.refused.Add(1)
				done--
			}
			n.settle(&unsettled[a.Id-settledBelow], a, t)
		}
		t.done.Add(int64(done))
		for ; len(unsettled) > 0 && unsettled[0].sent.IsZero(); settledBelow++ {
			unsettled = unsettled[1:]
		}
		time.Sleep(hint)
	}
}

// draw makes up a write. Nine values in ten have 200 bytes, and the rest 1,000.
func (n *node) draw(put *pb.PutRequest, id, settledBelow uint64, now time.Time) written {
	shard, key := rand.N(n.Shards), int(id)
	if n.Keys > 0 {
		shard, key = zipf(n.Shards), zipf(n.Keys)
	}
	put.Shard, put.Token, put.Key = n.shards[shard], n.tokens[shard], "key-"+strconv.Itoa(key)
	put.RequestId, put.SettledBelow = id, settledBelow
	put.Value = noise[rand.N(len(noise)-1000):][:200+rand.N(10)/9*800]
	if shard != 0 {
		return written{sent: now}
	}
	return written{key: put.Key, value: put.Value, sent: now}
}

func (n *node) settle(w *written, a *pb.Answer, t *tally) {
	if rand.N(sampleEvery) == 0 && a.GetRefusal() == nil {
		t.waited(time.Since(w.sent))
	}
	w.sent, w.revision = time.Time{}, a.GetWrite().GetRevision()
	if w.key != "" && w.revision > n.latest[w.key].revision {
		n.latest[w.key] = *w
	}
}

func (n *node) readBack() error {
	for key, w := range n.latest {
		a, err := n.do(&pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: n.shards[0], Key: key}}})
		if err != nil {
			return err
		}
		if got := a.GetGetMeta(); got.GetRevision() != w.revision || !bytes.Equal(got.GetValue(), w.value) {
			return fmt.Errorf("%s of %s was last written at revision %d, and reads otherwise, at %d", key, n.shards[0], w.revision, got.GetRevision())
		}
	}
	return nil
}
