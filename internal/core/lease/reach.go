package lease

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A reach is what is known of where a node's shards lie, so that a renewal need not go through them. It is not replicated.
type reach struct {
	within pb.Prefixes // They cover all that the present incarnation holds or stands for.
	stray  ShardID     // The last that was found outside a certificate's prefixes.
}

// extend takes a shard that the node has come to hold, or to stand for.
func (r *reach) extend(s *Shard) {
	if !r.within.Cover(s.Name) {
		r.within = nil
	}
}

// Strays reports whether the node's present incarnation holds or stands for a shard outside the prefixes.
func (t *Table) Strays(n *Node, within pb.Prefixes) bool {
	if within.Include(n.reach.within) {
		return false
	}
	strays := func(id ShardID) bool {
		s := t.Shard(id)
		return !within.Cover(s.Name) && (s.grantedTo(n) || !n.Unconfirmed && s.Candidate(n.ID) != nil)
	}
	for _, shards := range [][]ShardID{{n.reach.stray}, n.Held, n.Stands} {
		if i := slices.IndexFunc(shards, strays); i >= 0 {
			n.reach.stray = shards[i]
			return true
		}
	}
	n.reach = reach{}
	for _, prefix := range within { // They may point into a message.
		n.reach.within = append(n.reach.within, strings.Clone(prefix))
	}
	return false
}
