package registry

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Dead nodes must not use up the table's limits for good. So when a call finds no room, the leader evicts some, and the
// call is tried again. Until then they stay, since a node that seems dead may only be cut off.
//
// Kept candidacies go first, whoever has them, since that costs their node nothing but a longer call.
//
// To free other candidacies, a node's incarnation is ended. It must be, or nothing would tell a node that came back that it stands
// no more. To free its name, it is forgotten altogether. Neither is done to a node that has a lease, so neither shortens
// a wait. And tokens and incarnations are revisions, so a name that returns gets higher ones than it has ever had. What
// keeps its late registrations from acting is in forgotten.go.

// A Forgetting is the end of all that is stored of a node.
type Forgetting struct {
	Revision uint64
	Node     string
}

// evict frees what the nodes of the command take up in the table. It ends the incarnation only of a node that is still dead.
func (t *Table) evict(now mono.Instant, m *wire.Evict) {
	record := &wire.Forgotten{Revision: t.Revision()}
	for _, name := range m.Nodes {
		n := t.NodeNamed(name)
		if n != nil && m.OnlyKept {
			t.EndUnconfirmed(n)
			t.DropKept(n)
			continue
		}
		if n == nil || !n.Dead() {
			continue
		}
		t.EndIncarnation(now, n)
		t.DropKept(n)
		t.UnpinAll(n)
		if m.Forget {
			t.forget(n, record)
		}
	}
	t.changes.Remains = append(t.changes.Remains, t.forgotten.keep(record, 2*t.Limits.Nodes)...)
}

func (t *Table) forget(n *lease.Node, record *wire.Forgotten) {
	t.DropKept(n)
	t.Discharge(n)
	// Its pages go by its name, which it is about to lose, and which may return before the changes are taken.
	t.changes.Pages = append(t.changes.Pages, t.TakePages()...)
	t.changes.Forgotten = append(t.changes.Forgotten, Forgetting{t.Revision(), n.Name})
	t.forgotten.note(n, record)
	t.history.Forgotten(int32(n.ID))
	t.CountSpellings(n.Name, n.Zone, -1)
	t.ForgetCompany(n)
	t.RemoveNode(n)
	t.NoteSeat(n)
}

func (t *Table) forgetNode(now mono.Instant, r *pb.ForgetRequest) *pb.Refusal {
	if t.NodeNamed(r.Node) == nil && t.DoneAt(pb.CallOf(r)) != 0 {
		return nil
	}
	refusal := t.RefuseForget(r)
	if refusal == nil {
		t.NoteDone(pb.CallOf(r))
		t.evict(now, &wire.Evict{Nodes: []string{r.Node}, Forget: true})
	}
	return refusal
}

// The rest of this file decides only whom to evict, and does not bear on safety.

const (
	// One command evicts at most so many nodes, and after the first at most so many candidacies: a few milliseconds' work.
	maxEvicted, maxEvictedStands = 64, pb.MaxShards
	// A search of the fullest table takes milliseconds. After one that has found nobody, there is none for this long.
	searchRest = 100 * time.Millisecond
)

// evictions has one command in the log at a time.
type evictions struct {
	proposed                    int
	noNamesUntil, noStandsUntil mono.Instant
}

// MakeRoom is given a call and its refusal, and reports whether to try the call again: it was refused for a limit of the table, and there is
// room by now, or there may be after an eviction that is ahead of it in the log.
func (o *LeaderState) MakeRoom(now mono.Instant, c *pb.Call, refusal *pb.Refusal) bool {
	if !candidacy.CrowdedOut(refusal) {
		return false
	}
	switch r := c.GetStand(); {
	case o.evictions.proposed > 0:
		return true
	case c.GetRegister() != nil:
		return o.RoomForNode(c.GetRegister().Node) == nil || o.EvictOldest(now, true)
	case r == nil:
		return o.RoomForShards(1) == nil || o.EvictOldest(now, false)
	default:
		n := o.NodeNamed(r.Node)
		return n == nil || !candidacy.CrowdedOut(o.RoomForCandidacies(n, o.ShardsNamed(candidacy.ShardsOf(r.Candidacies)))) || o.evictForStand(now, n, r)
	}
}

// evictForStand evicts one candidate of each shard that has no room for another, or else whoever stands for anything.
func (o *LeaderState) evictForStand(now mono.Instant, n *lease.Node, r *pb.StandRequest) bool {
	var all, keepers victims
	for _, id := range o.ShardsNamed(candidacy.ShardsOf(r.Candidacies)) {
		s := o.Shard(id)
		if len(s.Entries()) < claims.MaxCandidates || s.Entry(n.ID) >= 0 {
			continue
		}
		if i := slices.IndexFunc(s.Entries(), func(c lease.Candidate) bool { return o.Node(c.Node).Unconfirmed || s.Candidate(c.Node) == nil }); i >= 0 {
			keepers.consider(o.Node(s.Entries()[i].Node))
			continue
		}
		var first *lease.Node
		for _, c := range s.Candidates {
			if other := o.Node(c.Node); o.evictable(other) && (first == nil || evictionOrder(other, first) < 0) {
				first = other
			}
		}
		if first == nil {
			return false // The call is refused whole, so it would be no use to evict the others.
		}
		all.consider(first)
	}
	return o.proposeEvict(keepers, &wire.Evict{OnlyKept: true}) || o.proposeEvict(all, &wire.Evict{}) || o.EvictOldest(now, false)
}

// EvictOldest proposes to forget some dead nodes, or else to withdraw their candidacies. It reports whether that is on its way.
func (o *LeaderState) EvictOldest(now mono.Instant, forget bool) bool {
	noneUntil := &o.evictions.noStandsUntil
	if forget {
		noneUntil = &o.evictions.noNamesUntil
	}
	if o.evictions.proposed > 0 || now < *noneUntil {
		return o.evictions.proposed > 0
	}
	var all, keepers victims
	for _, n := range o.NodesFrom("") {
		if _, kept := n.Candidacies(); !forget && kept > 0 {
			keepers.consider(n)
		}
		if (forget || n.ClaimCount() > 0) && o.evictable(n) {
			all.consider(n)
		}
	}
	if len(all)+len(keepers) == 0 {
		*noneUntil = now.Add(searchRest)
	}
	return o.proposeEvict(keepers, &wire.Evict{OnlyKept: true}) || o.proposeEvict(all, &wire.Evict{Forget: forget})
}

// evictable leaves out a node that has just been heard again, or is registering.
func (o *LeaderState) evictable(n *lease.Node) bool {
	return n.Dead() && o.Settled(n)
}

func (o *LeaderState) proposeEvict(all victims, m *wire.Evict) bool {
	if len(all) == 0 {
		return false
	}
	stands := 0
	for i, n := range all {
		stands += n.ClaimCount()
		if i > 0 && (stands > maxEvictedStands || n.Drained != all[0].Drained) {
			break
		}
		m.Nodes = append(m.Nodes, n.Name)
	}
	o.Propose(&wire.Command{Kind: &wire.Command_Evict{Evict: m}})
	return true
}

// victims are the first few nodes in evictionOrder, of those that were considered.
type victims []*lease.Node

func (v *victims) consider(n *lease.Node) {
	if i, found := slices.BinarySearchFunc(*v, n, evictionOrder); !found && i < maxEvicted {
		*v = slices.Insert((*v)[:min(len(*v), maxEvicted-1)], i, n)
	}
}

// evictionOrder puts first those that have been silent for longest. Drained nodes come last: they are more likely to be
// under repair, and one that is forgotten comes back undrained.
func evictionOrder(a, b *lease.Node) int {
	switch {
	case a.Drained && !b.Drained:
		return +1
	case b.Drained && !a.Drained:
		return -1
	}
	return cmp.Or(cmp.Compare(a.HeardAt(), b.HeardAt()), cmp.Compare(a.Incarnation, b.Incarnation))
}
