package lease

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A suspected node's candidacies are of no use to anybody, so its registration need not end them, and goes through none of its shards. The
// node is then Unconfirmed: it is as if it were still silent, to the choice of a holder (Glance.Live) and to a move. If its first
// stand is a digest of them all, it is as if it had been heard again. Otherwise they end, and are kept (kept.go): at that stand, when
// it asks for a lease, or when the leader has waited long enough.
//
// A fleet that returns would otherwise leave every shard with no candidate for a moment, and each would be stored and reviewed twice more.

const (
	// confirmWithin is how long shards go on counting as unled for a node that does not mean to stand.
	confirmWithin = 30 * time.Second
	// A tick looks at so many nodes for those, so each of 20,000 is looked at within a few seconds.
	overdueInTick = 64
)

// leaveUnconfirmed takes a node whose incarnation is being superseded, and reports whether it has left its candidacies in place.
func (t *Table) leaveUnconfirmed(n *Node) bool {
	if t.rules < rulesOfUnconfirmed || !n.suspected() || len(n.Stands) == 0 {
		t.keepAll(n)
		return false
	}
	t.unmarkAllLeft(n)
	t.dropKept(n)
	t.changes.Unconfirmed = append(t.changes.Unconfirmed, n.ID)
	return true
}

// Candidacies counts those of the node's present incarnation, and then those that it could confirm.
func (n *Node) Candidacies() (standing, kept int) {
	if n.Unconfirmed {
		return 0, len(n.Stands)
	}
	return len(n.Stands), n.keptStands
}

// confirmAll reports whether the digest has made all of an Unconfirmed node's candidacies its own.
func (t *Table) confirmAll(n *Node, digest *pb.CandidacyDigest, within pb.Prefixes) bool {
	if !n.Unconfirmed || digest == nil || !t.matches(n, n.Stands, digest, within) {
		return false
	}
	for _, id := range n.Stands {
		t.endPrivileges(id, n)
		n.reach.extend(t.Shard(id))
	}
	t.editNode(n).Unconfirmed = false
	return true
}

// endUnconfirmed ends the candidacies that a node has not confirmed, if there are any.
func (t *Table) endUnconfirmed(n *Node) {
	if n != nil && n.Unconfirmed {
		t.keepAll(n)
	}
}

// EndOverdue proposes that for a node which has been Unconfirmed for too long.
func (o *Office) EndOverdue(now mono.Instant) {
	all := o.Nodes()
	from := min(o.overdueFrom, len(all))
	some := all[from:min(from+overdueInTick, len(all))]
	o.overdueFrom = (from + len(some)) % max(1, len(all))
	overdue := func(n *Node) bool { return n.Unconfirmed && now.Sub(n.Restart.At) >= confirmWithin }
	if o.endingOverdue > 0 || !slices.ContainsFunc(some, overdue) {
		return
	}
	m, stands := &wire.EndUnconfirmed{}, 0
	for _, n := range some {
		if overdue(n) && stands < maxEvictedStands {
			m.Nodes = append(m.Nodes, n.Name)
			stands += len(n.Stands)
		}
	}
	o.Propose(&wire.Command{Kind: &wire.Command_EndUnconfirmed{EndUnconfirmed: m}})
}
