package candidacy

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// A suspected node's candidacies are of no use to anybody, so its registration need not end them, and goes through none of its shards. The
// node is then Unconfirmed: it is as if it were still silent, to the choice of a holder (Glance.Live) and to a move. If its first
// stand is a digest of them all, it is as if it had been heard again. Otherwise they end, and are kept (kept.go): at that stand, when
// it asks for a lease, or when the leader has waited long enough.
//
// A fleet that returns would otherwise leave every shard with no candidate for a moment, and each would be stored and reviewed twice more.

// LeaveUnconfirmed is called when a node's incarnation is superseded. It leaves a suspected node's candidacies in place, and reports whether it did.
func (t *Table) LeaveUnconfirmed(n *lease.Node) bool {
	if !n.Suspected() || len(n.Stands) == 0 {
		t.KeepAll(n)
		return false
	}
	t.unmarkAllLeft(n)
	t.DropKept(n)
	t.unconfirmed = append(t.unconfirmed, n.ID)
	return true
}

// confirmAll reports whether the digest has made all of an Unconfirmed node's candidacies its own.
func (t *Table) confirmAll(n *lease.Node, digest *pb.CandidacyDigest, within pb.Prefixes) bool {
	if !n.Unconfirmed || digest == nil || !t.matches(n, n.Stands, digest, within) {
		return false
	}
	for _, id := range n.Stands {
		t.endPrivileges(id, n)
		n.Reach.Extend(t.Shard(id).Name)
	}
	t.EditNode(n).Unconfirmed = false
	return true
}

// EndUnconfirmed ends the candidacies that a node has not confirmed, if there are any.
func (t *Table) EndUnconfirmed(n *lease.Node) {
	if n != nil && n.Unconfirmed {
		t.KeepAll(n)
	}
}

// TakeUnconfirmed returns the nodes that have become Unconfirmed since the last call.
func (t *Table) TakeUnconfirmed() (nodes []lease.NodeID) {
	nodes, t.unconfirmed = t.unconfirmed, nil
	return nodes
}
