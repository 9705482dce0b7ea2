package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// The scribe holds one long lease, and calls every server all the time, whether it leads, is cut off or was
// removed. It writes each of its keys once and never retries, so the last read shows what each answer was worth.
type scribe struct {
	caller
	lease claim
}

func newScribe(c *cluster) scribe {
	n, lease := newHolder(c, "scribe", ledger, time.Minute)
	return scribe{n, lease}
}

// newHolder registers a node and acquires one lease, which is the caller's to renew.
func newHolder(c *cluster, name, shard string, ttl time.Duration) (caller, claim) {
	n, lease := newCaller(c, "node", name, byGRPC), claim{shard: shard, node: name}
	lease.incarnation = ask[*pb.RegisterResponse](n, &pb.RegisterRequest{Node: name, RequestId: 1}).GetIncarnation()
	lease.token = tokenOf(n.persist(lease.acquireFor(ttl, 0)))
	return n, lease
}

func (s scribe) entry() proto.Message { return s.lease.put(string(newValue()), 0, nil) }

// pester keeps sending every server a unary call, and another on a session.
func (s scribe) pester(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	for ; ctx.Err() == nil; time.Sleep(15 * time.Millisecond) {
		for _, to := range s.running() {
			read := func() proto.Message { return &pb.GetMetaRequest{Shard: pick(allShards), Key: pick(keys)} }
			plain := pick([]proto.Message{
				s.entry(), s.entry(), s.lease.renew(), &pb.GetLeaseRequest{Shard: pick(allShards)}, read(),
				&pb.ListLeasesRequest{}, &pb.StatusRequest{}, &pb.DescribeRequest{History: rand.IntN(10) == 0},
			})
			open.Go(func() { s.by(pick([]way{byGRPC, byJSON})).send(to, plain) })
			open.Go(func() { s.by(bySession).send(to, pick([]proto.Message{s.entry(), read()})) })
		}
	}
}

// flood sends more writes at once than a server will take, on sessions of their own.
func (s scribe) flood(servers []*server) {
	const sessions, messages, writes = 12, 10, 1000
	var open sync.WaitGroup
	defer open.Wait()
	for i := range sessions {
		flooder := s.caller
		flooder.links = newLinks(s.tls)
		for range messages {
			open.Go(func() {
				var requests []proto.Message
				for range writes {
					requests = append(requests, s.entry())
				}
				note(s.recorder, &s.calls, flooder.exchange(servers[i%len(servers)], requests...)...)
			})
		}
	}
}

func (s scribe) readBack() {
	for _, shard := range ledgers {
		for after, more := "", true; more; more = after != "" {
			after = ask[*pb.ListMetaResponse](s.caller, &pb.ListMetaRequest{Shard: shard, After: after}).GetNext()
		}
	}
	for _, shard := range allShards {
		for _, key := range keys {
			s.persist(&pb.GetMetaRequest{Shard: shard, Key: key})
		}
	}
}
