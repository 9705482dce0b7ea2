package main

import (
	"context"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

const (
	outcastName = "outcast" // And its shard's.
	outcastTTL  = 3 * time.Second

	loneFlood = "one certificate floods every server"
)

// An outcast holds a lease, and goes on calling every server in every way after its certificate has been banned.
type outcast struct {
	caller
	lease claim
}

func newOutcast(c *cluster) outcast {
	n, lease := newHolder(c, outcastName, outcastName, outcastTTL)
	return outcast{n, lease}
}

func (o outcast) work(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	for ; ctx.Err() == nil; time.Sleep(2 * briefly) {
		for _, to := range o.running() {
			request := pick([]proto.Message{o.lease.heartbeat(), &pb.GetLeaseRequest{Shard: ledger}})
			open.Go(func() { note(o.recorder, &o.trespasses, o.by(pick([]way{byGRPC, byJSON, bySession})).try(to, request)) })
		}
	}
}

func (s *upkeep) ban() {
	s.operator.persist(&pb.BanRequest{Role: "node", Name: outcastName})
	time.Sleep(500 * time.Millisecond) // Until every server has applied it, a fault could keep the news from one.
}

func (s *upkeep) unban() {
	s.operator.persist(&pb.BanRequest{Role: "node", Name: outcastName, Undo: true})
	time.Sleep(calmTime)
}

// banned is from the ban's answer until the request to lift it.
func (e *evidence) banned() span {
	bans := where(e.calls, is[*pb.BanRequest])
	return span{first(bans, call.final).end, first(bans, func(c call) bool { return c.request.(*pb.BanRequest).Undo }).start}
}

// banHolds: a banned certificate is told nothing by any server, new or restarted, and its lease runs out. The audit allows half a
// second for the servers to apply the ban. It is served again once that is lifted.
func banHolds(e *evidence, t *tally) {
	ban, lifted := e.banned(), false
	for _, c := range e.trespasses {
		if c.within(ban) && e.charged(span{ban.start, c.start}) > 500*time.Millisecond {
			t.expect(!c.final() || c.refused(pb.Reason_UNAUTHENTICATED), c)
		}
		lifted = lifted || c.start > ban.end && c.reply != nil
	}
	g := e.shards[outcastName][0]
	t.expect(ban.start < g.lastLive && e.charged(span{ban.start, g.lastLive}) <= outcastTTL+timeLimit, g, "was live until", g.lastLive)
	t.expect(lifted, "it was never served again")
}

// floodAlone has one node make costly calls as fast as it can, on many connections. They are left out of the record.
// That excuses nothing, so the others' calls are held to the time limit as ever.
func (s *upkeep) floodAlone() {
	flooder, lease := newHolder(s.cluster, "flooder", "flooded", time.Minute)
	put := lease.put("k", 0, nil)
	put.Value = make([]byte, 16<<10)
	requests := []proto.Message{put, &pb.ListLeasesRequest{}, &pb.ListMetaRequest{Shard: ledger}, &pb.GetMetaRequest{Shard: lease.shard, Key: put.Key}}
	ctx, stop := context.WithCancel(context.Background())
	var flood sync.WaitGroup
	var made, overloaded atomic.Int64
	s.during(fault{name: loneFlood}, faultTime, func() {
		for i := range 24 {
			c, to := flooder.by([]way{byGRPC, bySession}[i%2]), s.voters[i%len(s.voters)]
			c.links = newLinks(flooder.tls)
			for range 16 {
				flood.Go(func() {
					for ; ctx.Err() == nil; made.Add(1) {
						if c.try(to, pick(requests)).refused(pb.Reason_OVERLOADED) {
							overloaded.Add(1)
						}
					}
				})
			}
		}
	}, func() { stop(); flood.Wait() })
	log.Printf("%10s%d calls, of which %d were refused as overloaded", "", made.Load(), overloaded.Load())
}

func forgeBannedAnswer(e *evidence) {
	at := e.banned().end - 2
	e.trespasses = append(e.trespasses, call{span: span{at, at + 1}, request: &pb.GetLeaseRequest{}, reply: &pb.Lease{}})
}

func forgeBannedLease(e *evidence) {
	e.forgeShown(e.banned().end, e.shards[outcastName][0].claim, false)
}

func forgeEndlessBan(e *evidence) {
	e.trespasses = slices.DeleteFunc(e.trespasses, func(c call) bool { return c.reply != nil })
}
