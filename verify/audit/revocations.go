package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// lateFor is how long a node must have been late before the leader revokes its leases unasked.
const lateFor = 3 * time.Second

// revoke takes leases from nodes of every kind, sends late copies of that, and moves the pollers' shards.
func revoke(ctx context.Context, operator caller) {
	var sent []*pb.RevokeRequest
	for ; ctx.Err() == nil; time.Sleep(rand.N(600 * time.Millisecond)) {
		shard := pick(pick([][]string{allShards, postedShards}))
		if token := ask[*pb.Lease](operator, &pb.GetLeaseRequest{Shard: shard}).GetToken(); token != 0 {
			request := &pb.RevokeRequest{Shard: shard, Token: token}
			sent = append(sent[max(0, len(sent)-20):], request)
			go operator.by(pick([]way{byGRPC, byJSON, bySession})).once(request)
			go operator.once(pick(sent))
		}
		go operator.once(&pb.MoveRequest{Shard: pick(postedShards), Node: pick(numbered("poller", pollers))})
	}
}

// findRevocations notes from when each lease may have been revoked, and by when it is known to have been.
func (e *evidence) findRevocations() {
	for _, c := range where(e.calls, is[*pb.RevokeRequest]) {
		if g := e.grants[claimOf(c.request).token]; g != nil && (c.reply != nil || c.unknown()) {
			g.revocable = min(g.revocable, c.start)
			if c.reply != nil {
				g.revoked.lower(moment{c.end, c})
				g.surelyRevoked = true
			}
		}
	}
	for _, f := range where(e.faults, func(f fault) bool { return f.name == answersLate }) {
		for _, g := range e.shards[tardyName] {
			g.revocable = min(g.revocable, f.start+lateFor)
		}
	}
}

// staleByRevocation reports whether a token that was found stale at some moment is known to have been revoked. A revocation that was
// only sent is not enough, unless the holder's time had yet to run out, so that nothing else can have been the cause.
func (g *grant) staleByRevocation(at instant) bool {
	return g.revocable < at && (g.surelyRevoked || at < g.entitled().end)
}

func (e *evidence) revoked() (all []*grant) {
	for _, g := range e.grants {
		if g.revoked.at != never {
			all = append(all, g)
		}
	}
	return all
}

// revokedIsStale: once a revocation has been answered or seen, no call succeeds with the token, and no read hides it.
// The client package's reads say only who holds a shard.
func revokedIsStale(e *evidence, t *tally) {
	for _, f := range e.facts {
		if g := e.grants[f.token]; g != nil && f.final() && g.revoked.at < f.start && (f.kind != read || f.server != "") {
			t.expect(!f.live, f.call, g.revoked)
		}
	}
}

// revokedForCause: a lease is revoked only by a request with its token, or for being late. A request that comes after
// the lease has ended is refused, and no read shows the lease after that.
func revokedForCause(e *evidence, t *tally) {
	for _, f := range e.facts {
		if g := e.grants[f.token]; f.kind == readRevoked {
			t.expect(g != nil && g.revocable < f.end && f.start <= g.dead.at, f.call, g)
		}
	}
	for _, c := range where(e.calls, func(c call) bool { return is[*pb.RevokeRequest](c) && c.final() }) {
		if g := e.grants[claimOf(c.request).token]; g.dead.at < c.start {
			t.expect(c.refused(pb.Reason_STALE_TOKEN), c, g.dead)
		}
	}
}

// revokedIsWaitedOut: the shard is not vacant while its holder may still act, and is within a ttl of the revocation,
// whoever leads. A server that restarts counts again, so the audit allows that once, and the time limit.
func revokedIsWaitedOut(e *evidence, t *tally) {
	var longest time.Duration
	for _, g := range e.revoked() {
		waited := e.charged(span{g.revoked.at, max(g.revoked.at, g.lastShownRevoked)})
		t.expect(g.entitled().end <= g.dead.at && waited <= 2*shortTTL+timeLimit, g, g.revoked, g.dead, waited)
		longest = max(longest, waited)
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}

// forgeRevocation grants the forger a lease after the rest of the record, and revokes it at once.
func (e *evidence) forgeRevocation() (claim, instant) {
	c, at := forger, e.afterwards()
	c.token = forgedToken
	e.add(at, "s1", c.acquire(1), &pb.AcquireResponse{Token: c.token})
	e.add(at+2, "s1", &pb.RevokeRequest{Shard: c.shard, Token: c.token}, &pb.RevokeResponse{})
	return c, at + 4
}

func (e *evidence) forgeShown(at instant, c claim, revoked bool) {
	e.add(at, "s1", &pb.GetLeaseRequest{Shard: c.shard}, &pb.Lease{Holder: c.node, Token: c.token, Revoked: revoked})
}

func forgeRevokedRenewal(e *evidence) {
	c, at := e.forgeRevocation()
	e.add(at, "s1", c.heartbeat(), &pb.HeartbeatResponse{Interim: true})
}

func forgeHiddenRevocation(e *evidence) {
	c, at := e.forgeRevocation()
	e.forgeShown(at, c, false)
}

func forgeNeedlessRevocation(e *evidence) {
	e.forgeShown(e.loaded.start, e.shards[ledger][0].claim, true)
}

func forgeLateRevocation(e *evidence) {
	g, _ := e.expired()
	e.add(e.afterwards(), "s1", &pb.RevokeRequest{Shard: g.shard, Token: g.token}, &pb.RevokeResponse{})
}

func forgeHastyRevocation(e *evidence) {
	c, at := e.forgeRevocation()
	e.add(at+shortTTL/2, "s1", &pb.GetLeaseRequest{Shard: c.shard}, &pb.Lease{})
}

func forgeEndlessRevocation(e *evidence) {
	c, at := e.forgeRevocation()
	e.forgeShown(at+4*shortTTL, c, true)
}

// forgeIdleRevocation has a write given up as its lease runs out, under a revocation that nobody saw take effect.
func forgeIdleRevocation(e *evidence) {
	c, at := forger, e.afterwards()
	c.token = forgedToken
	e.add(at, "s1", c.acquire(1), &pb.AcquireResponse{Token: c.token})
	e.add(at+2, "s1", &pb.RevokeRequest{Shard: c.shard, Token: c.token}, nil)
	e.add(at+shortTTL, "", c.put("k", 0, nil), nil).err = client.ErrStaleToken
}
