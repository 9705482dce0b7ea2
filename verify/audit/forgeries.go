package main

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/verify/rig"
)

// forged returns the evidence of a copy of the record that has been tampered with. A forgery changes only the
// record, and must copy a message before it alters it.
func (e *evidence) forged(forge func(*evidence)) *evidence {
	scratch := *e
	scratch.record = e.clone()
	forge(&scratch)
	scratch.sort()
	return weigh(scratch.record)
}

// add forges a call that takes no time.
func (e *evidence) add(at instant, server string, request, reply proto.Message) *call {
	e.calls = append(e.calls, call{span: span{at, at + 1}, who: claimOf(request).node, server: server, request: request, reply: reply})
	return &e.calls[len(e.calls)-1]
}

// afterwards is long after the record's last call.
func (e *evidence) afterwards() instant { return e.calls[len(e.calls)-1].start + time.Minute }

// expired is a plain node's grant that was not released, and had a successor that led.
func (e *evidence) expired() (g, next *grant) {
	for _, shard := range openShards {
		grants := e.shards[shard]
		for i := 1; i < len(grants); i++ {
			if g, next = grants[i-1], grants[i]; g.ttl != 0 && min(g.releasedAt, g.revocable) == never && g.entitled().end > 0 && next.entitled().end > 0 {
				return g, next
			}
		}
	}
	panic("no lease ran out")
}

func forgeLongHold(e *evidence) {
	g, next := e.expired()
	e.holds = append(e.holds, hold{span{g.seen.at, next.entitled().start + 1}, g.node, g.shard, g.token})
}

func forgeEarlyVacancy(e *evidence) {
	g, _ := e.expired()
	e.add(g.entitled().end-2, "s1", &pb.GetLeaseRequest{Shard: g.shard}, &pb.Lease{})
}

func forgeUndyingLease(e *evidence) {
	c := claim{"forged", "forged", 1 << 60, 1}
	at := e.afterwards()
	e.add(at, "s1", c.acquire(0), &pb.AcquireResponse{Token: c.token})
	e.add(at+4*shortTTL, "s1", c.check(), &pb.CheckResponse{})
}

func forgeNewToken(e *evidence) {
	first(e.holds, func(h hold) bool { return h.node == steadyName(0) }).token--
}

func forgeOldGrant(e *evidence) {
	g, next := e.expired()
	e.add(next.seen.at+1, "s1", g.acquire(0), &pb.AcquireResponse{Token: g.token})
}

func forgeSharedToken(e *evidence) {
	g, _ := e.expired()
	e.add(g.seen.at, "s1", claim{shard: g.shard, node: "forged"}.acquire(0), &pb.AcquireResponse{Token: g.token})
}

func forgeStaleSuccess(e *evidence) {
	g, _ := e.expired()
	e.add(g.dead.at+1, "s1", g.renew(), &pb.RenewResponse{})
}

func forgeLifeAfterDeath(e *evidence) {
	c := claimOf(first(e.calls, func(c call) bool { return isProofOfDeath(c) && c.reply != nil }).request)
	c.shard = "forged"
	e.add(e.afterwards(), "s1", c.acquire(0), &pb.AcquireResponse{Token: 1 << 60})
}

func forgeBorrowedSuccess(e *evidence) {
	g, _ := e.expired()
	e.add(g.seen.at, "s1", claim{g.shard, "forged", g.token, 1}.release(), &pb.ReleaseResponse{})
}

func forgeZombie(e *evidence) {
	c := first(e.calls, func(c call) bool { return c.refused(pb.Reason_STALE_INCARNATION) && claimOf(c.request).token != 0 })
	e.add(e.afterwards(), "s1", claimOf(c.request).renew(), &pb.RenewResponse{})
}

func forgeStaleLeaseRead(e *evidence) {
	g, _ := e.expired()
	e.add(g.dead.at+1, "s1", &pb.GetLeaseRequest{Shard: g.shard}, &pb.Lease{Holder: g.node, Token: g.token})
}

func forgeHeld(e *evidence) {
	e.add(0, "s1", claim{shard: "never held"}.acquire(0), nil).refusal = &pb.Refusal{Reason: pb.Reason_HELD}
}

// forgeStaleRead repeats the first read that found a value, after the last.
func forgeStaleRead(e *evidence) {
	c := first(e.calls, func(c call) bool { return isRead(c) && c.reply != nil })
	e.add(e.afterwards(), c.server, c.request, c.reply)
}

func forgeLateWrite(e *evidence) {
	g, _ := e.expired()
	e.add(g.seen.at, "s1", g.put("k", 0, nil), &pb.WriteResponse{Revision: g.to + 1})
}

func forgeSecondEffect(e *evidence) {
	c := first(e.calls, func(c call) bool { return isWrite(c) && c.reply != nil })
	e.add(c.end, c.server, c.request, &pb.WriteResponse{Revision: revisionOf(*c) + 1})
}

func forgeSecondWin(e *evidence) {
	request := claim{shard: "forged", node: "forged", incarnation: 1}.acquire(1)
	e.add(0, "s1", request, &pb.AcquireResponse{Token: 1 << 60})
	e.add(time.Minute, "s1", request, &pb.AcquireResponse{Token: 1 << 61})
}

// forgeRenewalWins has a copy of a renewing acquire win, after an earlier acquire went unanswered.
func forgeRenewalWins(e *evidence) {
	c := claim{shard: "forged", node: "forged", incarnation: 1}
	renewal := c.acquire(3)
	e.add(0, "s1", c.acquire(1), nil)
	e.add(time.Second, "s1", c.acquire(2), &pb.AcquireResponse{Token: 1 << 60})
	e.add(2*time.Second, "s1", renewal, &pb.AcquireResponse{Token: 1 << 60})
	e.add(time.Minute, "s1", renewal, &pb.AcquireResponse{Token: 1 << 61})
}

func forgeLostWrite(e *evidence) {
	e.add(0, "s1", e.shards[ledger][0].put("forged", 0, nil), &pb.WriteResponse{Revision: 1})
}

func forgeFalseRefusal(e *evidence) {
	c := first(e.calls, func(c call) bool { return isWrite(c) && c.reply != nil && c.who == "scribe" })
	c.reply, c.refusal = nil, &pb.Refusal{Reason: pb.Reason_NO_QUORUM}
}

func forgeGap(e *evidence) {
	e.sightings = slices.Delete(e.sightings, len(e.sightings)/2, len(e.sightings)/2+1)
}

func forgeNeedlessRelist(e *evidence) { e.relists = append(e.relists, span{0, 1}) }

// rewriteHistory adds a last history that differs from the true one.
func (e *evidence) rewriteHistory(edit func(*pb.HistoryResponse)) {
	history := proto.CloneOf(e.lastHistory())
	edit(history)
	e.add(e.afterwards(), "s1", &pb.HistoryRequest{}, history)
}

func forgeFork(e *evidence) {
	e.rewriteHistory(func(h *pb.HistoryResponse) { h.Configurations[1].Servers[0].Id++ })
}

func forgeLeap(e *evidence) {
	e.rewriteHistory(func(h *pb.HistoryResponse) {
		h.Configurations = slices.DeleteFunc(h.Configurations, (*pb.Configuration).GetJoint)
	})
}

func forgeOverlap(e *evidence) {
	e.rewriteHistory(func(h *pb.HistoryResponse) { h.Changes[0].EndedAt = h.Changes[1].Id + 1 })
}

func forgeLostChange(e *evidence) {
	e.rewriteHistory(func(h *pb.HistoryResponse) { h.Changes = h.Changes[:len(h.Changes)-len(e.healings())-1] }) // Healings come last.
}

func forgeHastyReshape(e *evidence) {
	e.add(e.faultNamed(firewalled).end-2, "s1", &pb.StatusRequest{}, &pb.StatusResponse{})
}

func forgeSecondLeader(e *evidence) {
	c := e.statuses[0]
	e.add(c.end, "forged", c.request, &pb.StatusResponse{Leader: "forged", Term: c.reply.(*pb.StatusResponse).Term})
}

func forgeStaleStatus(e *evidence) {
	c := e.statuses[0]
	e.add(e.afterwards(), c.server, c.request, c.reply)
}

func forgeSilenced(e *evidence) {
	f := first(e.faults, func(f fault) bool { return f.silent != nil })
	e.add(f.start, f.silent[0], &pb.GetLeaseRequest{}, &pb.Lease{})
}

// relay forges a final answer on a session.
func (e *evidence) relay(at instant, server string) {
	e.add(at, server, &pb.GetLeaseRequest{}, &pb.Lease{}).session = true
}

// silence forges a fault that silences a server from a moment long after the rest of the record, which it returns.
func (e *evidence) silence(length time.Duration) instant {
	at := e.afterwards()
	e.faults = append(e.faults, fault{span: span{at, at + min(length, never-at)}, silent: []string{"forged"}})
	return at
}

func forgeCutOffRelay(e *evidence) { e.relay(e.silence(faultTime), "forged") }

func forgeLateRelay(e *evidence) { e.relay(e.silence(never)+2*gossipRound, "forged") }

func forgeRetiredRelay(e *evidence) {
	at := e.silence(never)
	e.add(at, "forged", &pb.DescribeRequest{}, &pb.Description{Stage: pb.Description_RETIRED})
	e.relay(at+2, "forged")
}

func forgeRemovedAnswer(e *evidence) {
	e.add(e.silence(never), "forged", &pb.GetLeaseRequest{}, &pb.Lease{})
}

func forgeStaleRelay(e *evidence) {
	e.add(e.afterwards(), "s1", &pb.GetLeaseRequest{}, &pb.Lease{}).revision = 1
}

func forgeSplitBrain(e *evidence) {
	f := first(e.faults, func(f fault) bool { return f.side != nil })
	e.add(f.start, f.side[0], &pb.GetLeaseRequest{}, &pb.Lease{})
	e.add(f.start, "forged", &pb.GetLeaseRequest{}, &pb.Lease{})
}

func forgeDisturbance(e *evidence) {
	f := e.faultNamed(unawareReturns)
	e.add(f.start, f.silent[0], &pb.DescribeRequest{}, &pb.Description{Term: 1 << 60})
}

func forgeOldID(e *evidence) {
	f := first(e.faults, func(f fault) bool { return f.deadID != 0 })
	e.add(f.start, f.wiped, &pb.DescribeRequest{}, &pb.Description{Server: &pb.Server{Id: f.deadID}, Stage: pb.Description_MEMBER})
}

func forgeSlow(server string) func(*evidence) {
	return func(e *evidence) { e.add(e.afterwards(), server, &pb.GetLeaseRequest{}, &pb.Lease{}).end += timeLimit }
}

func forgeNoHint(e *evidence) {
	e.add(0, "s1", &pb.GetLeaseRequest{}, nil).refusal = &pb.Refusal{Reason: pb.Reason_NO_QUORUM}
}

func forgeLostNode(e *evidence) { e.add(e.afterwards(), "", &pb.RegisterRequest{}, nil) }

func forgeStaleStateFile(e *evidence) {
	last := &e.listings[len(e.listings)-1]
	last.servers = each(numbered(serverSubnet, 4)[1:], func(host string) string { return rig.Server{Host: host}.Address() })
}

// forger is a node that only forgeries know, and forgedToken a token that no real grant reaches.
var forger = claim{shard: "forged", node: "forged", incarnation: 1}

const forgedToken = 1 << 60

func (e *evidence) accepted(at instant, request *pb.AcceptRequest, tokens ...uint64) {
	e.add(at, "s1", request, &pb.AcceptResponse{Tokens: tokens})
}

func forgeAcceptOfHeld(e *evidence) {
	e.accepted(0, forger.accept(1, "forged"), forgedToken)
	e.accepted(time.Second, claim{node: "rival", incarnation: 1}.accept(1, "forged"), forgedToken+1)
}

func forgeUndyingAccept(e *evidence) {
	at, request := e.afterwards(), forger.accept(1, "forged")
	for after := time.Duration(0); after <= 4*shortTTL; after += time.Second {
		e.accepted(at+after, request, forgedToken)
	}
}

func forgeUndyingWithHeartbeats(e *evidence) {
	at, request := e.afterwards(), forger.accept(1, "forged")
	e.accepted(at, request, forgedToken)
	e.add(at+time.Second, "s1", &pb.HeartbeatRequest{Node: forger.node, Incarnation: forger.incarnation}, &pb.HeartbeatResponse{})
	e.accepted(at+shortTTL+timeLimit+time.Millisecond, request, forgedToken)
}

// forgeUndyingByElections has a node fall silent after one heartbeat, and a new leader count its lease again much later.
func forgeUndyingByElections(e *evidence) {
	at, request, last := e.afterwards(), forger.accept(1, "forged"), e.statuses[len(e.statuses)-1]
	e.accepted(at, request, forgedToken)
	e.add(at+time.Second, "s1", &pb.HeartbeatRequest{Node: forger.node, Incarnation: forger.incarnation}, &pb.HeartbeatResponse{})
	e.add(at+4*shortTTL, last.server, last.request, &pb.StatusResponse{Term: last.reply.(*pb.StatusResponse).Term + 1})
	e.accepted(at+4*shortTTL+time.Millisecond, request, forgedToken)
}

// forgeRenewingRepeat has a lease last as if one repeat, halfway through, had renewed it.
func forgeRenewingRepeat(e *evidence) {
	at, request, status := e.afterwards(), forger.accept(1, "forged"), e.statuses[len(e.statuses)-1]
	e.accepted(at, request, forgedToken)
	e.accepted(at+shortTTL*3/2, request, forgedToken)
	e.add(at+2*shortTTL, status.server, status.request, status.reply)
}

func forgeOneTokenForTwo(e *evidence) {
	e.accepted(0, forger.accept(1, "a", "b"), forgedToken, forgedToken)
}

func forgeOneRevisionForTwo(e *evidence) {
	s := first(e.sightings, func(s sighting) bool { return s.watcher == 0 && s.Lease.Shard == wideShards[1] })
	s.WatchResponse_Change = &pb.WatchResponse_Change{Revision: s.Revision - 1, Lease: s.Lease}
}

func forgeZombieAccept(e *evidence) {
	e.add(0, "s1", &pb.RegisterRequest{Node: forger.node}, &pb.RegisterResponse{Incarnation: forger.incarnation + 1})
	e.accepted(time.Second, forger.accept(1, "forged"), forgedToken)
}

func forgeUnwatchedAccept(e *evidence) { e.accepted(0, forger.accept(1, "forged"), forgedToken) }

func forgeLateAcceptWins(e *evidence) {
	request := forger.accept(1, "forged")
	e.accepted(0, request, forgedToken)
	e.accepted(time.Minute, request, forgedToken+1)
}

func forgeShortAnswer(e *evidence) { e.accepted(0, forger.accept(1, "a", "b"), forgedToken) }

func forgeForgottenAccept(e *evidence) {
	request := forger.accept(1, "forged")
	e.accepted(0, request, forgedToken)
	e.accepted(time.Second, request, 0)
}

func forgeOthersToken(e *evidence) {
	e.add(0, "s1", forger.acquire(1), &pb.AcquireResponse{Token: forgedToken})
	e.accepted(time.Second, forger.accept(2, "forged"), forgedToken)
}

func forgeIntrusion(e *evidence) {
	e.accepted(0, claim{node: intruder + "stranger", incarnation: 1}.accept(1, offeredShards[0]), forgedToken)
}

func forgeUninvitedAccept(e *evidence) { e.accepted(0, forger.accept(1, openShards[0]), forgedToken) }

func forgeNoBids(e *evidence) { e.calls = slices.DeleteFunc(e.calls, is[*pb.BidRequest]) }

// forgeBetterBids turns every position upside down.
func forgeBetterBids(e *evidence) {
	for i, c := range e.calls {
		if request, ok := c.request.(*pb.BidRequest); ok {
			request = proto.CloneOf(request)
			for _, bid := range request.Bids {
				bid.Position = ^bid.Position
			}
			e.calls[i].request = request
		}
	}
}

func forgeLongVacancy(e *evidence) { e.loaded.end = e.afterwards() }

func forgeLostCandidacy(e *evidence) {
	e.add(e.afterwards(), "s1", &pb.ListNodesRequest{}, &pb.ListNodesResponse{Nodes: []*pb.ListNodesResponse_Node{{}}}).who = sleeper
}

func forgeNoInvitations(e *evidence) { e.notices = nil }

func forgeImpostor(e *evidence) {
	c := first(e.trespasses, func(c call) bool { return is[*pb.AcceptRequest](c) && c.refusal != nil })
	c.reply, c.refusal = &pb.AcceptResponse{Tokens: []uint64{0}}, nil
}

func forgeImpostorsGrant(e *evidence) {
	e.add(0, "s1", &pb.GetLeaseRequest{Shard: forbiddenShard}, &pb.Lease{Holder: "scribe", Token: forgedToken})
}
