package registry

import (
	"cmp"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// This file says which of the grants that package lease would allow are made, and what each grant and each end does to the claims.

// refuseAcquire gives all the reasons for which a node can neither be granted a shard nor renew it.
func (t *Table) refuseAcquire(n *lease.Node, s *lease.Shard, shard string, r lease.Terms) *pb.Refusal {
	switch refusal := t.RefuseLease(n, s, shard, r); {
	case refusal != nil, s.HeldBy(n):
		return refusal
	case t.Embargoed():
		return pb.Refuse(pb.Reason_RESERVED, "%s", t.WhyEmbargoed()).After(time.Second)
	case n.Drained && !s.FallsBackOn(n.ID): // Only the leader can tell whether a drained candidate is the last resort.
		return refuseDrained(n)
	}
	return cmp.Or(t.RefuseRetired(s, shard), t.RefusePaused(n, s), t.RoomForLease(n, s))
}

func refuseDrained(n *lease.Node) *pb.Refusal {
	return pb.Refuse(pb.Reason_RESERVED, "node %s is drained", n.Name)
}

// Unrecorded reports whether the acquire renews a lease under a request id that the log has not seen. Such an acquire must go through
// the log before it is answered, or a late copy could win the shard again after a release. An acquire with another ttl renews nothing.
func (t *Table) Unrecorded(r *pb.AcquireRequest) bool {
	n, _ := t.Current(r.Node, r.Incarnation)
	s := t.Shard(t.ShardNamed(r.Shard))
	return n != nil && s.HeldBy(n) && r.RequestId > s.Terms().Request && s.Terms().TTL == r.Ttl.AsDuration()
}

// MayRecord reports whether such an acquire may be proposed now. Behind a release or an expiry it would find the shard vacant, and
// win it past the candidates.
func (o *LeaderState) MayRecord(r *pb.AcquireRequest) bool {
	return o.Unrecorded(r) && !o.Ends(o.Shard(o.ShardNamed(r.Shard)).Token)
}

func (t *Table) acquire(now mono.Instant, r *pb.AcquireRequest, chosen records.Choices) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	t.EndUnconfirmed(n)
	s := t.Shard(t.ShardNamed(r.Shard))
	if t.Unrecorded(r) {
		t.NoteRequest(t.ShardNamed(r.Shard), r.RequestId)
	}
	if refusal := t.refuseAcquire(n, s, r.Shard, lease.TermsOf(r)); refusal != nil {
		return refusal.Answer()
	}
	if s.HeldBy(n) || n.Suspected() {
		return nil // The LeaderState renews the lease, or clears the node and proposes this again.
	}
	return lease.GrantAnswer(t.grant(now, t.UseShard(r.Shard), n, lease.TermsOf(r), chosen.Take(r.Shard)))
}

// grant gives a vacant shard to a node, under the present revision.
func (t *Table) grant(now mono.Instant, id lease.ShardID, n *lease.Node, r lease.Terms, choice *wire.Choice) lease.Token {
	s := t.Shard(id)
	if t.UnderFormerRules() {
		formerRules{t}.beforeGrant(id, n)
	}
	var declared succession.Quorum
	if choice.GetDeclared() {
		declared = t.DeclaredBy(id, n.ID)
	}
	t.RecordGrant(id, n, s.Successor == n.ID && !s.HandedOver, choice, declared)
	t.UnmarkLeft(id)
	if !t.Paused(s) { // Otherwise the pin is needed again if the promotion fails.
		t.Pin(id, nil)
	}
	t.BeginLease(now, id, n, r)
	s.Successor = 0
	n.Reach.Extend(s.Name)
	t.noteGrant(s)
	return s.Token
}

// accept grants those of the shards that an acquire would win, if they have candidates. It renews
// nothing: a holder counts from the first copy that it sent, which was before any copy was granted.
func (t *Table) accept(now mono.Instant, r *pb.AcceptRequest, chosen records.Choices) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	t.EndUnconfirmed(n)
	tokens := make([]uint64, len(r.Shards))
	terms := lease.TermsOf(r)
	ids := t.ShardsAccepted(n, r.Shards)
	t.prefetchFailovers(ids)
	t.PrefetchTokens(len(ids))
	if len(chosen) > 0 {
		t.PrefetchHistories(ids)
	}
	for i, id := range ids {
		switch s, choice := t.Shard(id), chosen.Take(r.Shards[i]); {
		case s.WonBy(n, r):
			tokens[i] = uint64(s.Token)
		case s.Token == 0 && len(s.Candidates) > 0 && !n.Suspected() && t.refuseAcquire(n, s, "", terms) == nil:
			t.Advance(t.Revision() + 1)
			tokens[i] = uint64(t.grant(now, id, n, terms, choice))
		}
	}
	return &pb.Answer{Response: &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: tokens}}}
}

// An observer is the Table as package lease sees it.
type observer struct{ *Table }

func (t observer) LeaseEnding(id lease.ShardID, n *lease.Node, how lease.Ending) {
	s := t.Shard(id)
	died := how == lease.Lost && !s.Revoked()
	failed := how == lease.ReplicaDown || how == lease.NeverLed
	if died || failed {
		s.Successor = 0 // The holder has handed nothing over to that node, so another replica may be further ahead.
	}
	t.noteVacancy(id, n, how)
	t.RecordEnd(id, n, s.Ending)
}

// noteVacancy notes who held a shard whose lease is ending, and how the lease ended.
func (t *Table) noteVacancy(id lease.ShardID, n *lease.Node, how lease.Ending) {
	s := t.Shard(id)
	switch {
	case s.RevokedLate():
		how = lease.TooLate
	case s.Revoked():
		how = lease.Ousted
	}
	continuous := s.GrantedTo(n) && s.Candidate(n.ID) != nil && t.Intact(id, n) // Otherwise no end of a candidacy would clear it.
	s.Vacancy = lease.Vacancy{LastHolder: n.ID, Failover: t.noteEnd(n, s, how), Ending: how, Continuous: continuous}
}

func (t observer) LeaseEnded(id lease.ShardID, n *lease.Node) {
	s := t.Shard(id)
	s.Deserted = false
	if s.Entry(n.ID) < 0 {
		t.Remember(id, n)
	}
	t.PinVacated(id, n, s.Ending)
	t.OutdateMoves(s)
	t.SweepOut(n)
}

func (t observer) LeaseRevoked(id lease.ShardID) {
	s := t.Shard(id)
	t.OutdateMoves(s)
	if s.RevokedLate() {
		s.Successor = 0 // The move is dropped, as it is when the holder dies.
	}
}

func (t observer) IncarnationEnding(n *lease.Node) { t.KeepAll(n) }
