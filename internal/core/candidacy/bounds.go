package candidacy

import (
	"slices"

	"tenure/internal/core/lease"
)

// A candidate may ask that its shard goes to no replica more than a max_lag behind the known position. Other shards pay nothing for this.

type pair struct {
	shard lease.ShardID
	node  lease.NodeID
}

// MaxLag returns the least bound that the shard's candidacies ask for, or else the one under which it was last measured, or nil.
// A bound must not end with the death that it is for. So kept candidacies count, and so does the last holder's while the shard is vacant.
func (t *Table) MaxLag(id lease.ShardID) *uint64 {
	asked := t.askedLag(id)
	if asked != nil && t.InUse(t.Shard(id)) {
		return asked
	}
	if r := t.Gist(id); r.Bounded && (asked == nil || r.MaxLag < *asked) {
		return new(r.MaxLag)
	}
	return asked
}

// askedLag spares a fleet that has no bounds the cache miss of looking at the candidates.
func (t *Table) askedLag(id lease.ShardID) (least *uint64) {
	if len(t.maxLags) == 0 {
		return nil
	}
	for _, c := range t.Shard(id).Entries() {
		if lag := t.maxLags[pair{id, c.Node}]; c.Bounded && (least == nil || lag < *least) {
			least = &lag
		}
	}
	return least
}

// LagToLog returns the bound to log with the holder's position, or nil if the shard is to have none. Only a holder that stands for it
// ends a bound. That nobody asks for one may otherwise mean no more than that those who do are stopping or restarting.
func (t *Table) LagToLog(id lease.ShardID) *uint64 {
	s := t.Shard(id)
	if t.InUse(s) && s.Candidate(s.Holder) != nil && !slices.ContainsFunc(s.Entries(), func(c lease.Candidate) bool { return c.Bounded }) {
		return nil
	}
	return t.MaxLag(id)
}
