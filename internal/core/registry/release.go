package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// releaseMany judges each lease as a release of its own. Each takes a revision, since a watcher may resume between any two changes.
func (t *Table) releaseMany(now mono.Instant, r *pb.ReleaseManyRequest) *pb.Answer {
	if _, refusal := t.Current(r.Node, r.Incarnation); refusal != nil {
		return refusal.Answer()
	}
	t.ShardsNamed(r.Shards) // So that the cache misses overlap.
	response := &pb.ReleaseManyResponse{}
	for one := range r.Each {
		t.Advance(t.Revision() + 1)
		if t.release(now, one) != nil {
			response.Stale = append(response.Stale, one.Token)
		}
	}
	return &pb.Answer{Response: &pb.Answer_ReleaseMany{ReleaseMany: response}}
}

// NarrowRelease returns the release as it should be proposed: with a blank, which releases nothing, for each shard that the
// node does not hold under that token. A proposal holds up the renewals of the leases that it would end, so they must be the caller's own.
func (o *LeaderState) NarrowRelease(r *pb.ReleaseManyRequest) *pb.ReleaseManyRequest {
	narrowed := &pb.ReleaseManyRequest{Node: r.Node, Incarnation: r.Incarnation, Shards: slices.Clone(r.Shards), Tokens: r.Tokens, Why: r.Why}
	n, _ := o.Current(r.Node, r.Incarnation)
	for i, id := range o.ShardsNamed(r.Shards) {
		if s := o.Shard(id); n == nil || s.Token != lease.Token(r.Tokens[i]) || !s.HeldBy(n) {
			narrowed.Shards[i] = ""
		}
	}
	return narrowed
}

func (t *Table) release(now mono.Instant, r *pb.ReleaseRequest) *pb.Refusal {
	id := t.ShardNamed(r.Shard)
	s := t.Shard(id)
	holder := t.Node(s.Holder)
	leaves := holder != nil && t.Leaves(s)
	refusal := t.ReleaseLease(now, r, endingOf(s, r))
	if refusal == nil && leaves {
		t.MarkLeft(id, holder)
	}
	return refusal
}

func endingOf(s *lease.Shard, r *pb.ReleaseRequest) lease.Ending {
	switch {
	case r.Why == pb.ReleaseRequest_REPLICA_DOWN:
		return lease.ReplicaDown
	case r.Why == pb.ReleaseRequest_NEVER_LED:
		return lease.NeverLed
	case r.Why == pb.ReleaseRequest_PLANNED, s.Successor != 0:
		return lease.HandedOver
	case s.Entry(s.Holder) >= len(s.Candidates): // The holder has withdrawn from everything, as one does that stops in good order.
		return lease.HandedOver
	}
	return lease.Released
}
