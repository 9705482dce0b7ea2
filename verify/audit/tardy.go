package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const (
	tardyName   = "tardy" // And its shard's.
	tardyMargin = 300 * time.Millisecond

	answersLate = "delay a node's answers beyond its leases"
	answersSlow = "slow a node's answers, and have it write too much"
)

// A tardyNode is on the client package, with a margin. What it sends arrives at once, and what it is sent after a delay.
type tardyNode struct {
	*cluster
	node  *client.Node
	lease *client.Lease
	delay atomic.Int64
}

func newTardyNode(c *cluster) *tardyNode {
	n := &tardyNode{cluster: c}
	cluster := c.finder("127.0.0.1", issue(c.authority(), "node", tardyName))
	dial := cluster.Dialer
	cluster.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return delayed(conn, &n.delay), nil
	}
	config, ctx := client.Config{Cluster: cluster, Name: tardyName, TTL: shortTTL, OnLease: n.lead, Tuning: patiently}, context.Background()
	if _, err := client.Join(ctx, config); err == nil {
		c.trouble("a node joined with no margin")
	}
	config.Margin = tardyMargin
	var err error
	n.node, err = client.Join(ctx, config)
	must(err)
	n.lease, err = n.node.Acquire(ctx, tardyName)
	must(err)
	go n.lead(n.lease)
	return n
}

func (n *tardyNode) lead(lease *client.Lease) {
	for n.noteHold(tardyName, lease) {
		time.Sleep(10 * time.Millisecond)
	}
}

// overwrite makes more writes at once than a second of round trips can carry, each to a key of its own.
func (n *tardyNode) overwrite() {
	var open sync.WaitGroup
	defer open.Wait()
	for range 6000 {
		open.Go(func() {
			put := claim{shard: tardyName, node: tardyName, token: n.lease.Token()}.put(string(newValue()), 0, nil)
			n.doAs(tardyName, put, func(ctx context.Context) (proto.Message, error) {
				revision, err := n.lease.Put(ctx, put.Key, put.Value)
				return &pb.WriteResponse{Revision: revision}, err
			})
		})
	}
}

type delayedConn struct {
	net.Conn
	late *io.PipeReader
}

func delayed(conn net.Conn, delay *atomic.Int64) net.Conn {
	type chunk struct {
		bytes []byte
		at    instant
	}
	chunks := make(chan chunk, 1<<14)
	late, pipe := io.Pipe()
	go func() {
		defer close(chunks)
		for {
			bytes := make([]byte, 4096)
			n, err := conn.Read(bytes)
			if err != nil {
				return
			}
			chunks <- chunk{bytes[:n], now()}
		}
	}()
	go func() {
		defer pipe.Close()
		for c := range chunks {
			time.Sleep(c.at + time.Duration(delay.Load()) - now())
			_, _ = pipe.Write(c.bytes) // It fails only once the connection is closed.
		}
	}()
	return delayedConn{conn, late}
}

func (c delayedConn) Read(bytes []byte) (int, error) { return c.late.Read(bytes) }

func (c delayedConn) Close() error {
	c.late.Close()
	return c.Conn.Close()
}

// delayAnswers has a node write more than it can, and then hear too late to lead, until it has lost its lease.
func (s *script) delayAnswers() {
	n := newTardyNode(s.cluster)
	defer n.node.Drop()
	n.delay.Store(int64(300 * time.Millisecond))
	s.during(fault{name: answersSlow, absent: []string{tardyName}}, 0, n.overwrite, func() {})
	n.delay.Store(int64(shortTTL - tardyMargin/2))
	s.during(fault{name: answersLate}, 0, func() {
		s.await("a late node to lose its lease", func() bool {
			return ask[*pb.Lease](s.operator, &pb.GetLeaseRequest{Shard: tardyName}).GetToken() == 0
		})
	}, func() {})
}

// lateHolderLoses: a node whose answers come too late to use does not keep its shard. It lapses within a ttl, is late
// for 3 s and is waited out. A leader that is itself behind starts the 3 s again, so the audit allows twice all that.
func lateHolderLoses(e *evidence, t *tally) {
	g := e.shards[tardyName][0]
	kept := e.charged(span{e.faultNamed(answersLate).start, max(g.lastLive, g.lastShownRevoked)})
	t.expect(kept <= 2*(2*shortTTL+lateFor), g, "was kept for", kept)
	t.remark = fmt.Sprintf("after %v; revoked: %v", kept.Round(time.Millisecond), g.revoked.at != never)
}

// marginIsLeft: a Lease is held only while its margin remains.
func marginIsLeft(e *evidence, t *tally) {
	for _, h := range where(e.holds, func(h hold) bool { return h.node == tardyName }) {
		t.expect(h.end-h.start >= tardyMargin, h)
	}
}

// clientRefusesInTime: a write that the package cannot send is refused within a second, with a hint. Half a second more is
// allowed for waking thousands of callers. That it had no effect is for refusedHasNoEffect.
func clientRefusesInTime(e *evidence, t *tally) {
	var longest time.Duration
	for _, c := range where(e.calls, func(c call) bool { return c.who == tardyName && c.refused(pb.Reason_OVERLOADED) }) {
		took := e.charged(c.span)
		t.expect(took <= 1500*time.Millisecond && c.refusal.RetryAfter.AsDuration() > 0, c, c.refusal.RetryAfter)
		longest = max(longest, took)
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}

func forgeLateHolderStays(e *evidence) {
	e.forgeShown(e.afterwards(), e.shards[tardyName][0].claim, false)
}

func forgeNoMarginLeft(e *evidence) {
	h := first(e.holds, func(h hold) bool { return h.node == tardyName })
	h.end = h.start + tardyMargin - 1
}

func forgeSlowRefusal(e *evidence) {
	c := first(e.calls, func(c call) bool { return c.who == tardyName && c.refused(pb.Reason_OVERLOADED) })
	at := e.afterwards()
	c.span = span{at, at + timeLimit}
}
