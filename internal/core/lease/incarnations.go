package lease

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// BeginIncarnation gives a node the record of its next process. The leases of the one before run out.
func (t *Table) BeginIncarnation(now mono.Instant, n *Node, record *wire.Node) {
	for i := 0; i < len(n.Held) && record.Address != n.Address; i++ {
		t.addresses[n.Held[i]] = t.address(n.Held[i], n)
	}
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	record.Incarnation = t.Revision()
	t.EditNode(n).Node = record
	n.tokenSum = 0
	n.usable = 0
	n.heard = now
	n.tenancy = newTenancy(n)
	t.survey(n)
}

// Deregister ends an incarnation, and releases the leases that the caller vouches for.
//
// A proof of death races with the dead process's last calls, and with its successor's first. The
// incarnation is ended, so that an acquire that is still on its way wins nothing. And it need not be the
// newest, so that a quick restart does not cost the shards a ttl.
func (t *Table) Deregister(now mono.Instant, r *pb.DeregisterRequest) *pb.Refusal {
	n := t.NodeNamed(r.Node)
	if n == nil || r.Incarnation > n.Incarnation {
		return pb.Refuse(pb.Reason_NOT_FOUND, "node %s has had no incarnation %d", r.Node, r.Incarnation)
	}
	if r.Incarnation == n.Incarnation && !n.Deregistered {
		t.EndIncarnation(now, n)
	}
	released := slices.DeleteFunc(slices.Clone(n.Held), func(id ShardID) bool { return !t.Shard(id).releasedBy(r) })
	// Every server must number the changes alike, and Held is in another order on one that has restarted.
	slices.SortFunc(released, func(a, b ShardID) int { return cmp.Compare(t.Shard(a).Name, t.Shard(b).Name) })
	for _, id := range released {
		t.revision++ // A watcher may resume between any two changes.
		t.vacate(now, id, Lost)
	}
	return nil
}

// EndIncarnation ends the node's present process. Its leases are not released: they can no longer be renewed, and they run out.
func (t *Table) EndIncarnation(now mono.Instant, n *Node) {
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	t.observer.IncarnationEnding(n)
	t.noteMissed(now, n)
	t.EditNode(n).Deregistered = true
	n.usable = 0
	t.survey(n)
}

// releasedBy is the rule that a proof speaks only for the incarnation that it names, however late it comes.
func (s *Shard) releasedBy(r *pb.DeregisterRequest) bool {
	return s.incarnation == Incarnation(r.Incarnation) && (r.GetReleaseAll() || s.Token == Token(r.GetReleaseToken()))
}

// Dead reports whether the log has suspected the node or ended its incarnation, and every lease of the node has ended.
func (n *Node) Dead() bool { return !n.Expected() && len(n.Held) == 0 }
