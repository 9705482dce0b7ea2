package lease

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// This file has the only ways by which a shard gets a holder or loses one.

func granted(token Token) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Acquire{Acquire: &pb.AcquireResponse{Token: uint64(token)}}}
}

// terms are what an acquire or an accept asks for.
type terms struct {
	ttl     time.Duration
	request uint64
}

func termsOf(r interface {
	GetTtl() *durationpb.Duration
	GetRequestId() uint64
}) terms {
	return terms{r.GetTtl().AsDuration(), r.GetRequestId()}
}

// refuseAcquire gives the reasons for which a node can neither be granted a shard nor renew it.
func (t *Table) refuseAcquire(n *Node, s *Shard, shard string, r terms) *pb.Refusal {
	switch {
	case s.heldBy(n) && s.ttl != r.ttl:
		return pb.Refuse(pb.Reason_INVALID, "the lease was granted with a ttl of %v; release it to change that", s.ttl)
	case s.heldBy(n):
		return nil
	case s.revoked:
		return pb.Refuse(pb.Reason_RESERVED, "the lease of shard %s has been revoked, and is being waited out", shard)
	case s.Token != 0:
		return pb.Refuse(pb.Reason_HELD, "shard %s is held by node %s", shard, t.name(s.Holder))
	case r.request != 0 && r.request <= n.SpentAcquire:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d may be a copy of one whose lease has ended; ask with a new id", r.request)
	case t.Embargoed():
		return pb.Refuse(pb.Reason_RESERVED, embargoed).After(time.Second)
	case n.Drained && (!s.FallsBackOn(n.ID) || t.former() && t.hasUndrained(s)): // Whether it is the last resort, only the leader can tell.
		return pb.Refuse(pb.Reason_RESERVED, "node %s is drained", n.Name)
	}
	return cmp.Or(t.refuseRetired(s, shard), t.refusePaused(n, s), t.roomForLease(n, s))
}

// Unrecorded reports whether the acquire renews a lease under a request id that the log has not seen. It
// must go through the log before it is answered, or a late copy could win the shard again after a release. One with another ttl renews nothing.
func (t *Table) Unrecorded(r *pb.AcquireRequest) bool {
	n, _ := t.Current(r.Node, r.Incarnation)
	s := t.Shard(t.ShardNamed(r.Shard))
	return n != nil && s.heldBy(n) && r.RequestId > s.request && (s.ttl == r.Ttl.AsDuration() || t.rules < rulesOf7)
}

// MayRecord reports whether such an acquire may be proposed now. Behind a release or an expiry it would find the shard vacant, and
// win it past the candidates.
func (o *Office) MayRecord(r *pb.AcquireRequest) bool {
	return o.Unrecorded(r) && !o.ends(o.Shard(o.ShardNamed(r.Shard)).Token)
}

func (t *Table) acquire(now mono.Instant, r *pb.AcquireRequest, chosen choices) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	t.endUnconfirmed(n)
	s := t.Shard(t.ShardNamed(r.Shard))
	if t.Unrecorded(r) {
		t.editShard(t.ShardNamed(r.Shard)).request = r.RequestId
		n.request = max(n.request, r.RequestId)
	}
	if refusal := t.refuseAcquire(n, s, r.Shard, termsOf(r)); refusal != nil {
		return refusal.Answer()
	}
	if s.heldBy(n) || n.suspected() {
		return nil // The Office renews the lease, or clears the node and proposes this again.
	}
	return granted(t.grant(now, t.useShard(r.Shard), n, termsOf(r), chosen.take(r.Shard)))
}

// grant gives a vacant shard to a node, under the present revision.
func (t *Table) grant(now mono.Instant, id ShardID, n *Node, r terms, choice *wire.Choice) Token {
	t.recordGrant(id, n, t.Shard(id).Successor == n.ID && !t.Shard(id).handedOver, choice)
	t.unmarkLeft(id)
	if !t.Paused(t.Shard(id)) || t.rules < wire.RulesOf9 { // Otherwise the pin is needed again if the promotion fails.
		t.pin(id, nil)
	}
	t.hold(id, n, Token(t.revision))
	s := t.editShard(id)
	s.incarnation = n.newest()
	s.ttl = r.ttl
	s.request = r.request
	s.Successor = 0
	s.extend(now)
	n.GrantedAt = now
	t.enrol(n, s)
	t.noteGrant(s)
	t.reschedule(n)
	t.announce(s, n)
	return s.Token
}

// accept grants those of the shards that an acquire would win, if they have candidates. It renews
// nothing: a holder counts from the first copy that it sent, which was before any copy was granted.
func (t *Table) accept(now mono.Instant, r *pb.AcceptRequest, chosen choices) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	t.endUnconfirmed(n)
	tokens := make([]uint64, len(r.Shards))
	terms := termsOf(r)
	ids := t.ShardsNamed(r.Shards)
	t.prefetchFailovers(ids)
	if len(chosen) > 0 {
		t.PrefetchHistories(ids)
	}
	for i, id := range ids {
		switch s, choice := t.Shard(id), chosen.take(r.Shards[i]); {
		case s.wonBy(n, r):
			tokens[i] = uint64(s.Token)
		case s.Token == 0 && len(s.Candidates) > 0 && !n.suspected() && t.refuseAcquire(n, s, "", terms) == nil:
			t.revision++
			tokens[i] = uint64(t.grant(now, id, n, terms, choice))
		}
	}
	return &pb.Answer{Response: &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: tokens}}}
}

// wonBy reports whether a copy of the accept has been granted the shard.
func (s *Shard) wonBy(n *Node, r *pb.AcceptRequest) bool {
	return s.heldBy(n) && s.request == r.RequestId && s.ttl == r.Ttl.AsDuration()
}

func (t *Table) release(now mono.Instant, r *pb.ReleaseRequest) *pb.Refusal {
	if refusal := t.Fence(r); refusal != nil {
		return refusal
	}
	id := t.ShardNamed(r.Shard)
	holder, leaves := t.nodes[t.Shard(id).Holder], t.leaves(t.Shard(id))
	t.vacate(now, id, t.Shard(id).endingOf(r))
	if leaves {
		t.markLeft(id, holder)
	}
	holder.noteParting(now)
	return nil
}

func (t *Table) vacate(now mono.Instant, id ShardID, how Ending) {
	s := t.editShard(id)
	n := t.nodes[s.Holder]
	died := how == Lost && !s.revoked && !t.former()
	failed := (how == ReplicaDown || how == NeverLed) && t.rules >= wire.RulesOf9
	if died || failed {
		s.Successor = 0 // The holder has finished nothing for that node. Another may be further ahead.
	}
	switch {
	case s.late:
		how = TooLate
	case s.revoked:
		how = Ousted
	}
	t.touched[s.touched-1].Ended = s.Token
	continuous := s.grantedTo(n) && s.Candidate(n.ID) != nil // Otherwise no end of a candidacy would clear it.
	if s.form == whole && !t.Record(id).Intact(n.Name, uint64(s.Token)) {
		continuous = false
	}
	if s.grantedTo(n) && s.request > n.SpentAcquire {
		// Otherwise a late copy of the acquire would be granted again, to a node that no longer wants it.
		t.editNode(n).SpentAcquire = s.request
	}
	failover := t.noteEnd(n, s, how)
	t.recordEnd(id, how)
	t.drop(id)
	if s.entry(n.ID) < 0 {
		t.remember(id, n)
	}
	t.pinVacated(id, n, how)
	s.vacancy = vacancy{n.ID, failover, how, continuous}
	s.ownDeadline = now
	t.outdateMoves(s)
	t.announce(s, nil)
}

// hold is the only way in which a shard gets a holder, and drop the only way in which it loses one.
func (t *Table) hold(id ShardID, n *Node, token Token) {
	s := t.Shard(id)
	if s.Token != 0 || t.tokens.shard(token) != 0 {
		panic(fmt.Sprintf("shard %s has token %d, and is given token %d, which is that of %q", s.Name, s.Token, token, t.Shard(t.tokens.shard(token)).Name))
	}
	s.Token = token
	s.Holder = n.ID
	s.slot = int32(len(n.Held))
	n.Held = append(n.Held, id)
	n.reach.extend(s)
	t.glances[n.ID].Held++
	t.tokens.add(token, id)
}

func (t *Table) drop(id ShardID) {
	s := t.Shard(id)
	n := t.nodes[s.Holder]
	if s.Token == 0 || t.tokens.shard(s.Token) != id || n.Held[s.slot] != id {
		panic(fmt.Sprintf("shard %s loses token %d, which node %d does not have", s.Name, s.Token, s.Holder))
	}
	n.disown(s)
	if s.revoked {
		delete(n.revoked, s.Token)
		t.revoked--
	}
	last := n.Held[len(n.Held)-1]
	t.Shard(last).slot = s.slot
	n.Held[s.slot] = last
	n.Held = n.Held[:len(n.Held)-1]
	t.glances[n.ID].Held--
	t.tokens.remove(s.Token)
	lastToken := s.Token
	s.grant, s.ownDeadline, s.deserted = grant{}, 0, false
	if len(t.addresses) > 0 {
		delete(t.addresses, id)
	}
	if t.rules >= wire.RulesOf10 {
		s.incarnation = Incarnation(lastToken)
	}
}

// enrol adds a lease that has just been granted or loaded to what its node knows of all its leases.
func (t *Table) enrol(n *Node, s *Shard) {
	if s.heldBy(n) {
		n.tokenSum += uint64(s.Token)
		n.usable++
	}
	n.request = max(n.request, s.request)
	t.include(n, s)
}

// disown takes from the node's sum a lease that is about to end or be revoked.
func (n *Node) disown(s *Shard) {
	if s.heldBy(n) {
		n.tokenSum -= uint64(s.Token)
		n.usable--
	}
}
