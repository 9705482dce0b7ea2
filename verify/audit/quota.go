package main

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

const (
	quota    = 16 << 20
	hogName  = "hog" // And its shard's.
	hogValue = 32 << 10

	full = "fill the state to its quota"
)

// A hog writes large values, each to a key of its own.
type hog struct {
	caller
	lease  claim
	lastID atomic.Uint64
}

func (h *hog) put() call {
	put := h.lease.put(string(newValue()), h.lastID.Add(1), nil)
	put.Value = append(make([]byte, hogValue), put.Value...)
	return h.persist(put)
}

// gorge writes several at a time, until each writer is refused or twice the quota has gone by.
func (h *hog) gorge() {
	var writers sync.WaitGroup
	defer writers.Wait()
	for range 32 {
		writers.Go(func() {
			for h.put().reply != nil && h.lastID.Load() < 2*quota/hogValue {
			}
		})
	}
}

// fill reaches the quota, and has the next leader find that out for itself. Puts from before and after are sent again, both
// while the state is full and once room has been made.
func (s *upkeep) fill() {
	h := &hog{}
	h.caller, h.lease = newHolder(s.cluster, hogName, hogName, time.Minute)
	var sent []call
	repeat := func() {
		for _, k := range sent {
			h.persist(k.request)
		}
	}
	s.during(fault{name: full}, 0, func() {
		sent = append(sent, h.put())
		h.gorge()
		sent = append(sent, h.put())
		leader, _ := s.roles()
		s.crash(fault{name: "kill -9 the leader"}, 0, leader)
		h.gorge()
		s.isolateLeader()
		sent = append(sent, h.put())
		repeat()
	}, func() {
		s.operator.persist(&pb.PurgeRequest{Shard: hogName, Prefix: true})
		s.await("puts to be taken again", func() bool { return h.put().reply != nil })
	})
	repeat()
	for _, k := range sent[1:] {
		h.persist(&pb.GetMetaRequest{Shard: hogName, Key: keyOf(k)}) // For metadataLinearizable, which knows that it was refused.
	}
}

func overQuota(c call) bool { return c.refused(pb.Reason_QUOTA_EXCEEDED) }

// quotaHolds: no more is taken than the quota and the one put that passes it. Only puts are refused for room, and only
// until there is some.
func quotaHolds(e *evidence, t *tally) {
	f, purge, taken := e.faultNamed(full), first(e.calls, is[*pb.PurgeRequest]), 0
	for w := range replies[*pb.WriteResponse](e.writes) {
		if w.who == hogName && w.end < purge.start {
			taken += len(w.request.(*pb.PutRequest).Value)
		}
	}
	t.expect(quota/2 < taken && taken <= quota+hogValue, taken, "bytes were taken")
	for _, all := range copies(where(e.calls, overQuota)) {
		t.expect(is[*pb.PutRequest](all[0]) && all[0].overlap(f.span) > 0, all[0])
	}
	t.remark = fmt.Sprintf("%d%% of it was the hog's; room %v after the purge", 100*taken/quota, (f.end - purge.start).Round(time.Millisecond))
}

// quotaRefusalsFinal: if one copy of a put is refused for room, no copy of it takes effect, before or after.
func quotaRefusalsFinal(e *evidence, t *tally) {
	for _, all := range copies(where(e.calls, func(c call) bool { return c.who == hogName && isWrite(c) && c.final() })) {
		for _, c := range all[1:] {
			t.expect(overQuota(c) == overQuota(all[0]) && proto.Equal(c.reply, all[0].reply), all[0], c)
		}
	}
}

func forgeOverQuota(e *evidence) {
	for _, c := range where(e.calls, func(c call) bool { return c.who == hogName && c.reply != nil && isWrite(c) }) {
		e.add(c.start, c.server, proto.Clone(c.request), c.reply)
	}
}

func (e *evidence) forgeNoRoom(at instant, request proto.Message) {
	e.add(at, "s1", request, nil).refusal = &pb.Refusal{Reason: pb.Reason_QUOTA_EXCEEDED}
}

func forgeNeedlessQuota(e *evidence) { e.forgeNoRoom(e.afterwards(), forger.put("k", 0, nil)) }

func forgeRationedRenewal(e *evidence) { e.forgeNoRoom(e.faultNamed(full).start, forger.heartbeat()) }

func forgeLateAdmission(e *evidence) {
	c := first(e.calls, func(c call) bool { return c.who == hogName && overQuota(c) })
	e.add(e.afterwards(), "s1", c.request, &pb.WriteResponse{Revision: 1})
}

func forgeRefusedRepeat(e *evidence) {
	i := slices.IndexFunc(e.writes, func(w call) bool { return w.who == hogName && w.reply != nil })
	e.forgeNoRoom(e.afterwards(), e.writes[i].request)
}
