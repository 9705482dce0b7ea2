package lease

import (
	"container/heap"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Nodes are forgotten and shards are retired, so that nothing piles up. Neither ends a lease: a node that has one is not
// forgotten, and a shard that has one is not retired. So neither can shorten a wait, whatever the node is really doing.
//
// Nor need anything be kept of them. Tokens and incarnations are revisions, which only rise, so a name that returns gets
// higher ones than it has ever had, and an old one matches nothing.

// dead reports whether the log has given the node up, and every lease of it has ended. It may only be cut off.
func (n *Node) dead() bool { return !n.expected() && len(n.Held) == 0 }

func refuseForgotten(node string, incarnation uint64) *pb.Refusal {
	refusal := pb.Refuse(pb.Reason_STALE_INCARNATION, "node %s has no incarnation %d, or it has been forgotten; register again", node, incarnation)
	refusal.Forgotten = true
	return refusal
}

// forget is the only way in which a node leaves the table.
func (t *Table) forget(name string) *pb.Refusal {
	n := t.NodeNamed(name)
	switch {
	case n == nil:
		return pb.Refuse(pb.Reason_NOT_FOUND, "there is no node %s", name)
	case n.expected():
		return pb.Refuse(pb.Reason_RESERVED, "node %s is being heard from, and would only register again; stop it first", name)
	case !n.dead():
		return pb.Refuse(pb.Reason_HELD, "node %s has %d leases, which must run out first", name, len(n.Held))
	}
	t.withdrawAll(n)
	t.removeNode(n)
	if o := t.office; o != nil {
		heap.Remove(&o.agenda, n.visit.index)
		delete(o.lateness.nodes, n.ID)
	}
	t.changes.Erased = append(t.changes.Erased, Erasure{Revision: t.Revision(), Node: name})
	return nil
}

// displaceDead makes room for a node among the candidates of each shard that is full. The dead one is forgotten whole. If it
// lost only this candidacy, and was merely cut off, nothing would tell it to stand again.
func (t *Table) displaceDead(n *Node, ids []ShardID) {
	for _, id := range ids {
		s := t.Shard(id)
		if len(s.Candidates) < t.limits.candidates || s.Candidate(n.ID) != nil {
			continue
		}
		if dead := t.oldestDead(s); dead != nil {
			_ = t.forget(dead.Name)
		}
	}
}

// oldestDead goes by incarnation, because Candidates is in another order on a server that has restarted.
func (x *roster) oldestDead(s *Shard) (oldest *Node) {
	for _, c := range s.Candidates {
		if n := x.Node(c.Node); n.dead() && (oldest == nil || n.Incarnation < oldest.Incarnation) {
			oldest = n
		}
	}
	return oldest
}

func (t *Table) retire(r *pb.RetireRequest) *pb.Answer {
	ids := t.ShardsNamed(r.Shards)
	for _, id := range ids {
		if refusal := t.refuseInUse(t.Shard(id)); refusal != nil && !r.Force {
			return refusal.Answer()
		}
	}
	response := &pb.RetireResponse{}
	for i, id := range ids {
		t.withdrawAllFrom(id)
		if s := t.Shard(id); s.Token != 0 { // Its holder may be relying on the metadata.
			response.Leases = append(response.Leases, Describe(t.record(s)))
		} else {
			t.changes.Erased = append(t.changes.Erased, Erasure{Revision: t.Revision(), Shard: r.Shards[i]})
		}
	}
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: response}}
}

func (x *roster) refuseInUse(s *Shard) *pb.Refusal {
	if s.Token != 0 {
		return pb.Refuse(pb.Reason_HELD, "shard %s is held by node %s", s.Name, x.name(s.Holder))
	}
	for _, c := range s.Candidates {
		if x.Node(c.Node).expected() {
			return pb.Refuse(pb.Reason_RESERVED, "shard %s has a candidate that is being heard from", s.Name)
		}
	}
	return nil
}

// The rest of this file decides only when to forget, and does not bear on safety.

const (
	// ForgetAfter is how long a dead node is kept by default: for long enough that a drain outlasts a day's repairs.
	ForgetAfter = 24 * time.Hour

	// A tick looks at this many nodes, so the fullest table is gone through in a few seconds.
	reapedPerTick = 512
	// A command forgets nodes until it has this much work, counted in candidacies, which is a few milliseconds'.
	maxReaped = 4096
	nodeCost  = 16
)

// A reaper goes round the nodes, looking for those to forget. It has one command in the log at a time.
type reaper struct {
	next     string // The name from which it goes on.
	proposed int
}

// ForgetDead proposes to forget some of the nodes that have been dead for so long, or in a crowded table for any time.
// Every server counts from when it saw the node given up, or from its own start, so elections do not put that off.
func (o *Office) ForgetDead(now mono.Instant, after time.Duration) {
	if o.reaper.proposed > 0 {
		return
	}
	if o.crowded() {
		after = 0
	}
	if names := o.reaper.take(&o.roster, now.Add(-after)); names != nil {
		o.Propose(&wire.Command{Kind: &wire.Command_Forget{Forget: &wire.Forget{Nodes: names}}})
	}
}

func (r *reaper) take(from *roster, lostBy mono.Instant) (names []string) {
	work := 0
	for i, n := range from.NodesFrom(r.next) {
		if i == reapedPerTick || work >= maxReaped {
			r.next = n.Name
			return names
		}
		if n.dead() && n.lostAt <= lostBy {
			names = append(names, n.Name)
			work += nodeCost + len(n.Stands)
		}
	}
	r.next = ""
	return names
}
