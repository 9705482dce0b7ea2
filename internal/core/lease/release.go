package lease

import (
	"slices"

	pb "tenure/api/tenure/v1"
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
		t.revision++
		if t.release(now, one) != nil {
			response.Stale = append(response.Stale, one.Token)
		}
	}
	return &pb.Answer{Response: &pb.Answer_ReleaseMany{ReleaseMany: response}}
}

// NarrowRelease returns the release as it should be proposed: with a blank, which releases nothing, for each shard that the
// node does not hold under that token. A proposal holds up the renewals of the leases that it would end, so they must be the caller's own.
func (o *Office) NarrowRelease(r *pb.ReleaseManyRequest) *pb.ReleaseManyRequest {
	narrowed := &pb.ReleaseManyRequest{Node: r.Node, Incarnation: r.Incarnation, Shards: slices.Clone(r.Shards), Tokens: r.Tokens, Why: r.Why}
	n, _ := o.Current(r.Node, r.Incarnation)
	for i, id := range o.ShardsNamed(r.Shards) {
		if s := o.Shard(id); n == nil || s.Token != Token(r.Tokens[i]) || !s.heldBy(n) {
			narrowed.Shards[i] = ""
		}
	}
	return narrowed
}

// endedBy yields the tokens that a narrowed release may end.
func endedBy(r *pb.ReleaseManyRequest) func(yield func(Token) bool) {
	return func(yield func(Token) bool) {
		for one := range r.Each {
			if one.Shard != "" && !yield(Token(one.Token)) {
				return
			}
		}
	}
}
