package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// Evidence is a record and what follows from it.
//
// A shard's lease passes through one sequence of states: vacant, a token, vacant, a higher token. Every answer
// places itself in that sequence, so linearizability needs no search: no answer may show a token live after
// another has shown it dead.
type evidence struct {
	*record
	writes         []call            // One for each request, with the outcome of all its copies together.
	acquires       []call            // With the parts of Accepts.
	stewarded      []call            // The acquires of the steward's nodes.
	renewals       map[string][]call // By node: each call that may have renewed a lease.
	statuses       []call
	facts          []fact
	grants         map[uint64]*grant   // By token.
	shards         map[string][]*grant // In order of token.
	configurations map[uint64]*pb.Configuration
}

// A fact is what one call says of one token, at some moment within the call.
type fact struct {
	*call
	claim
	kind factKind
	live bool // The cluster accepted or showed the token.
}

type factKind int

const (
	acquired factKind = iota
	read              // With no token, the shard was vacant.
	readRevoked
	checked
	renewed
	released
	written
)

// A grant is the life of one token.
type grant struct {
	claim      // The incarnation is zero unless a plain node saw the grant.
	ttl        time.Duration
	seen, dead moment  // The earliest by which it is known to have been granted, and to have ended.
	releasedAt instant // When its holder first sent a release that may have worked.
	holds      []hold
	acquires   []call  // Those that were answered with it.
	from, to   uint64  // The revisions at which the watch says that it began and ended.
	lastLive   instant // The start of the last call that found it live.
	notBefore  instant // The start of the last call that found an earlier token live.

	// A revoked token is stale before its lease has ended.
	revocable        instant // When it may first have been revoked.
	revoked          moment  // By when it is known to have been.
	lastShownRevoked instant
	surelyRevoked    bool // A revocation was answered, or a read showed it. That its token was stale may have another cause.
}

type moment struct {
	at         instant
	syncMarker any
}

func (m moment) String() string { return fmt.Sprintf("by %.4f: %v", m.at.Seconds(), m.syncMarker) }

func (m *moment) lower(to moment) {
	if to.at < m.at {
		*m = to
	}
}

func (g *grant) ownedBy(c claim) bool {
	return c.node == g.node && (c.incarnation == g.incarnation || g.incarnation == 0)
}

func weigh(r *record) *evidence {
	e := &evidence{record: r, grants: map[uint64]*grant{}, shards: map[string][]*grant{}, configurations: map[uint64]*pb.Configuration{}}
	e.mergeWrites()
	parts := splitAccepts(r.calls)
	e.acquires = append(where(r.calls, is[*pb.AcquireRequest]), parts...)
	e.stewarded = where(e.acquires, isStewarded)
	e.renewals = groupBy(where(r.calls, mayRenew), func(c call) string { return c.who })
	e.statuses = where(r.calls, func(c call) bool { _, ok := c.reply.(*pb.StatusResponse); return ok })
	e.facts = make([]fact, 0, len(r.calls)+len(parts)+len(e.writes))
	for _, calls := range [][]call{r.calls, parts} {
		for i := range calls {
			e.facts = append(e.facts, factsOf(&calls[i])...)
		}
	}
	for i, w := range e.writes {
		e.facts = append(e.facts, fact{&e.writes[i], claimOf(w.request), written, w.reply != nil})
	}
	e.findGrants()
	e.followWatch()
	e.findEnds()
	e.countKeeping()
	for _, list := range e.histories() {
		for _, c := range list {
			e.configurations[c.Number] = c
		}
	}
	return e
}

// claimOf returns whichever parts of a claim the request has.
func claimOf(request proto.Message) (c claim) {
	if r, ok := request.(interface{ GetShard() string }); ok {
		c.shard = r.GetShard()
	}
	if r, ok := request.(interface{ GetNode() string }); ok {
		c.node = r.GetNode()
	}
	if r, ok := request.(interface{ GetToken() uint64 }); ok {
		c.token = r.GetToken()
	}
	if r, ok := request.(interface{ GetIncarnation() uint64 }); ok {
		c.incarnation = r.GetIncarnation()
	}
	return c
}

func isWrite(c call) bool { return is[*pb.PutRequest](c) || is[*pb.DeleteRequest](c) }

func mayRenew(c call) bool {
	return (is[*pb.AcquireRequest](c) || is[*pb.RenewRequest](c) || is[*pb.HeartbeatRequest](c)) && (c.reply != nil || c.unknown())
}

// copies groups the calls that sent the very same message.
func copies(calls []call) map[proto.Message][]call {
	return groupBy(calls, func(c call) proto.Message { return c.request })
}

// outcome reports whether a copy of a write was told how the request ended. TOO_OLD and STALE_INCARNATION say
// only that this copy did nothing.
func outcome(c call) bool {
	return c.reply != nil || c.refused(pb.Reason_CONFLICT, pb.Reason_STALE_TOKEN)
}

func (e *evidence) mergeWrites() {
	requests := copies(where(e.calls, isWrite))
	e.writes = make([]call, 0, len(requests))
	for _, all := range requests {
		if len(all) == 1 {
			e.writes = append(e.writes, all[0])
			continue
		}
		w := all[0]
		if mattered := where(all, func(c call) bool { return outcome(c) || c.unknown() }); mattered != nil {
			w = mattered[0]
			if told := where(all, outcome); told != nil {
				w = slices.MinFunc(told, func(a, b call) int { return cmp.Compare(a.end, b.end) })
				w.start = mattered[0].start
			}
		}
		e.writes = append(e.writes, w)
	}
	slices.SortFunc(e.writes, func(a, b call) int { return cmp.Compare(a.start, b.start) })
}

func factsOf(k *call) (facts []fact) {
	c, ok := claimOf(k.request), k.reply != nil
	shown := func(l *pb.Lease) fact {
		holder := claim{shard: cmp.Or(c.shard, l.Shard), node: l.Holder, token: l.Token}
		if l.Revoked {
			return fact{k, holder, readRevoked, false}
		}
		return fact{k, holder, read, l.Token != 0}
	}
	switch request := k.request.(type) {
	case *pb.CheckRequest:
		return []fact{{k, c, checked, ok}}
	case *pb.ReleaseRequest:
		return []fact{{k, c, released, ok}}
	case *pb.RenewRequest:
		c.shard, c.token = request.Leases[0].Shard, request.Leases[0].Token
		return []fact{{k, c, renewed, ok && len(k.reply.(*pb.RenewResponse).Stale) == 0}}
	case *pb.HeartbeatRequest:
		return each(request.Tokens, func(token uint64) fact {
			c.token = token
			return fact{k, c, renewed, ok && !slices.Contains(k.reply.(*pb.HeartbeatResponse).Stale, token)}
		})
	}
	switch reply := k.reply.(type) {
	case *pb.AcquireResponse:
		c.token = reply.Token
		return []fact{{k, c, acquired, true}}
	case *pb.Lease:
		return []fact{shown(reply)}
	case *pb.ListLeasesResponse:
		return each(reply.Leases, shown)
	}
	return nil
}

// stale reports whether the cluster called the token stale.
func (f fact) stale() bool {
	return f.refused(pb.Reason_STALE_TOKEN) || f.kind == renewed && f.reply != nil && !f.live
}

func (e *evidence) see(c claim, at moment) *grant {
	g := e.grants[c.token]
	if g == nil {
		g = &grant{claim: c, seen: at, dead: moment{at: never}, releasedAt: never, revocable: never, revoked: moment{at: never}}
		e.grants[c.token] = g
	}
	g.incarnation = cmp.Or(g.incarnation, c.incarnation)
	g.seen.lower(at)
	return g
}

func (e *evidence) findGrants() {
	for _, f := range e.facts {
		if f.live && (f.kind == acquired || f.kind == read) || f.kind == readRevoked {
			g := e.see(f.claim, moment{f.end, f.call})
			if request, ok := f.request.(*pb.AcquireRequest); ok {
				g.ttl, g.acquires = request.Ttl.AsDuration(), append(g.acquires, *f.call)
			}
		}
	}
	for _, h := range e.holds {
		g := e.see(claim{shard: h.shard, node: h.node, token: h.token}, moment{h.start, h})
		g.holds = append(g.holds, h)
	}
}

func (e *evidence) followWatch() {
	last := map[string]*grant{}
	for _, s := range where(e.sightings, func(s sighting) bool { return s.watcher == 0 }) {
		l := s.Lease
		if g := last[l.Shard]; g != nil && g.token != l.Token {
			g.to = s.Revision
			g.dead.lower(moment{s.at, s.WatchResponse_Change})
		}
		if delete(last, l.Shard); l.Token != 0 {
			g := e.see(claim{shard: l.Shard, node: l.Holder, token: l.Token}, moment{s.at, s.WatchResponse_Change})
			g.from, last[l.Shard] = cmp.Or(g.from, s.Revision), g
		}
	}
}

func (e *evidence) findEnds() {
	for _, token := range slices.Sorted(maps.Keys(e.grants)) {
		g := e.grants[token]
		e.shards[g.shard] = append(e.shards[g.shard], g)
	}
	e.findRevocations()
	for _, f := range e.facts {
		if g := e.grants[f.token]; g != nil {
			g.learn(f)
			continue
		}
		for _, g := range e.shards[f.shard] {
			if f.kind == read && g.seen.at < f.start {
				g.dead.lower(moment{f.end, f.call})
			}
		}
	}
	e.findDeaths()
	for _, grants := range e.shards {
		for i := len(grants) - 1; i > 0; i-- {
			grants[i].notBefore = grants[i-1].lastLive
			grants[i-1].dead.lower(grants[i].seen)
			grants[i-1].dead.lower(grants[i].dead)
		}
	}
}

func isProofOfDeath(c call) bool {
	r, _ := c.request.(*pb.DeregisterRequest)
	return r.GetReleaseAll()
}

// findDeaths takes a proof as a release of every lease of that incarnation, and of no other.
func (e *evidence) findDeaths() {
	proofs := groupBy(where(e.calls, isProofOfDeath), func(c call) claim { return claimOf(c.request) })
	for _, g := range e.grants {
		for _, c := range proofs[claim{node: g.node, incarnation: g.incarnation}] {
			if c.reply != nil && g.revocable > c.end { // A revoked lease may be waited out all the same.
				g.dead.lower(moment{c.end, c})
			}
			if c.reply != nil || c.unknown() {
				g.releasedAt = min(g.releasedAt, c.start)
			}
		}
	}
}

func (g *grant) learn(f fact) {
	own := g.ownedBy(f.claim)
	switch stale := f.stale() && (own || f.kind == checked); {
	case f.kind == readRevoked:
		g.revoked.lower(moment{f.end, f.call})
		g.lastShownRevoked = max(g.lastShownRevoked, f.start)
		g.surelyRevoked = true
	case stale && g.revocable < f.end:
		g.revoked.lower(moment{f.end, f.call})
	case stale, f.kind == released && f.live:
		g.dead.lower(moment{f.end, f.call})
	}
	if f.kind == released && own && (f.live || f.unknown()) {
		g.releasedAt = min(g.releasedAt, f.start)
	}
	if f.live {
		g.lastLive = max(g.lastLive, f.start)
	}
	if f.live && (f.kind == acquired || f.kind == renewed) {
		sent := cmp.Or(f.firstCopy, f.call).start // An Accept is counted from its first copy.
		g.holds = append(g.holds, hold{span{f.end, sent + g.ttl*99/100}, g.node, g.shard, g.token})
	}
}

// entitled is from the holder's first moment of leading to its last. It is empty if there was none.
func (g *grant) entitled() span {
	s := span{never, 0}
	for _, h := range g.holds {
		if end := min(h.end, g.releasedAt); h.start < end {
			s = span{min(s.start, h.start), max(s.end, end)}
		}
	}
	return s
}

func (g *grant) String() string {
	return fmt.Sprintf("token %d of %s on %s, entitled %v", g.token, g.node, g.shard, g.entitled())
}
