package candidacy

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
)

// Strays reports whether the node's present incarnation holds or stands for a shard outside the prefixes.
func (t *Table) Strays(n *lease.Node, within pb.Prefixes) bool {
	if within.Include(n.Reach.Within) {
		return false
	}
	strays := func(id lease.ShardID) bool {
		s := t.Shard(id)
		return !within.Cover(s.Name) && (s.GrantedTo(n) || !n.Unconfirmed && s.Candidate(n.ID) != nil)
	}
	for _, shards := range [][]lease.ShardID{{n.Reach.Stray}, n.Held, n.Stands} {
		if i := slices.IndexFunc(shards, strays); i >= 0 {
			n.Reach.Stray = shards[i]
			return true
		}
	}
	n.Reach = claims.Reach{}
	for _, prefix := range within { // They may point into a message.
		n.Reach.Within = append(n.Reach.Within, strings.Clone(prefix))
	}
	return false
}
