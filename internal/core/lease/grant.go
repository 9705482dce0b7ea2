package lease

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// This file has the only ways by which a shard gets a holder or loses one.

// GrantAnswer is the answer to an acquire.
func GrantAnswer(token Token) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Acquire{Acquire: &pb.AcquireResponse{Token: uint64(token)}}}
}

// Terms are what an acquire or an accept asks for.
type Terms struct {
	TTL     time.Duration
	Request uint64
}

// TermsOf returns what an acquire or an accept asks for.
func TermsOf(r interface {
	GetTtl() *durationpb.Duration
	GetRequestId() uint64
}) Terms {
	return Terms{r.GetTtl().AsDuration(), r.GetRequestId()}
}

// RefuseLease gives the reasons for which a node can neither be granted a shard nor renew it.
func (t *Table) RefuseLease(n *Node, s *Shard, shard string, r Terms) *pb.Refusal {
	switch {
	case s.HeldBy(n) && s.ttl != r.TTL:
		return pb.Refuse(pb.Reason_INVALID, "the lease was granted with a ttl of %v; release it to change that", s.ttl)
	case s.HeldBy(n):
		return nil
	case s.revoked:
		return pb.Refuse(pb.Reason_RESERVED, "the lease of shard %s has been revoked, and is being waited out", shard)
	case s.Token != 0:
		return pb.Refuse(pb.Reason_HELD, "shard %s is held by node %s", shard, t.NameOf(s.Holder))
	case r.Request != 0 && r.Request <= n.SpentAcquire:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d may be a copy of one whose lease has ended; ask with a new id", r.Request)
	}
	return nil
}

// NoteRequest records that a shard's lease has been renewed under a later request id.
func (t *Table) NoteRequest(id ShardID, request uint64) {
	s := t.EditShard(id)
	s.request = request
	n := t.nodes[s.Holder]
	n.request = max(n.request, request)
}

// MayHaveHad reports whether one of the node's leases may have been granted or renewed under a request id, or a later one.
func (n *Node) MayHaveHad(request uint64) bool { return request <= n.request }

// BeginLease gives a vacant shard to a node that is not suspected, under the present revision.
func (t *Table) BeginLease(now mono.Instant, id ShardID, n *Node, r Terms) Token {
	if n.Suspected() {
		panic(fmt.Sprintf("node %s is granted a shard while it is suspected", n.Name))
	}
	t.hold(id, n, Token(t.revision))
	s := t.EditShard(id)
	s.incarnation = n.newest()
	s.ttl = r.TTL
	s.request = r.Request
	s.extend(now)
	n.GrantedAt = now
	before := n.horizon
	if t.enrol(n, s); n.horizon != before {
		t.reschedule(n)
	}
	t.announce(s, n)
	return s.Token
}

// WonBy reports whether a copy of the accept has been granted the shard.
func (s *Shard) WonBy(n *Node, r *pb.AcceptRequest) bool {
	return s.HeldBy(n) && s.request == r.RequestId && s.ttl == r.Ttl.AsDuration()
}

// ReleaseLease ends a lease at its holder's word.
func (t *Table) ReleaseLease(now mono.Instant, r *pb.ReleaseRequest, how Ending) *pb.Refusal {
	if refusal := t.Fence(r); refusal != nil {
		return refusal
	}
	id := t.ShardNamed(r.Shard)
	holder := t.nodes[t.Shard(id).Holder]
	t.vacate(now, id, how)
	holder.NoteParting(now)
	return nil
}

func (t *Table) vacate(now mono.Instant, id ShardID, how Ending) {
	s := t.EditShard(id)
	n := t.nodes[s.Holder]
	t.TouchOf(s).Ended = s.Token
	if s.GrantedTo(n) && s.request > n.SpentAcquire {
		// Otherwise a late copy of the acquire would be granted again, to a node that no longer wants it.
		t.EditNode(n).SpentAcquire = s.request
	}
	t.observer.LeaseEnding(id, n, how)
	t.drop(id)
	s.ownDeadline = now
	t.announce(s, nil)
	t.observer.LeaseEnded(id, n)
}

// hold is the only way in which a shard gets a holder, and drop the only way in which it loses one.
func (t *Table) hold(id ShardID, n *Node, token Token) {
	s := t.Shard(id)
	if was := t.tokens.Add(uint64(token), id); was != 0 || s.Token != 0 {
		panic(fmt.Sprintf("shard %s has token %d, and is given token %d, which is that of %q", s.Name, s.Token, token, t.Shard(was).Name))
	}
	s.Token = token
	s.Holder = n.ID
	s.slot = int32(len(n.Held))
	n.Held = append(n.Held, id)
	t.glances[n.ID].Held++
}

func (t *Table) drop(id ShardID) {
	s := t.Shard(id)
	n := t.nodes[s.Holder]
	if s.Token == 0 || t.tokens.Remove(uint64(s.Token)) != id || n.Held[s.slot] != id {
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
	s.grant = grant{incarnation: Incarnation(s.Token)}
	if len(t.addresses) > 0 {
		delete(t.addresses, id)
	}
}

// enrol adds a lease that has just been granted or loaded to its node's totals, which let one heartbeat keep all of the node's leases.
func (t *Table) enrol(n *Node, s *Shard) {
	if s.HeldBy(n) {
		n.tokenSum += uint64(s.Token)
		n.usable++
	}
	n.request = max(n.request, s.request)
	t.include(n, s)
}

// disown removes from the node's totals a lease that is about to end or be revoked.
func (n *Node) disown(s *Shard) {
	if s.HeldBy(n) {
		n.tokenSum -= uint64(s.Token)
		n.usable--
	}
}

// Refused is the answer for a refusal, and nil for none.
func Refused(r *pb.Refusal) *pb.Answer {
	if r == nil {
		return nil
	}
	return r.Answer()
}
