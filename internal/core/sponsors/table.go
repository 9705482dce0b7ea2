// Package sponsors is the servers' part in the failsafe, by which a holder leads on through their outage. The numbered lines are those
// of journal/leases/failsafe.md, and package holder/failsafe is the nodes' part.
//
// A Table has each lease's sponsors, which only its holder's call changes. A LeaderState has them retract when the log has made a lease
// unrenewable (rounds.go), and tells holders when to ask for others (survey.go). Package lease waits for what the LeaderState says.
//
// The lists are kept by holder, and not by shard. So a shard without them pays nothing, and a lease that ends leaves its list
// where it is: no token is given twice, and the holder's next call sweeps it out.
package sponsors

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/orders"
	"tenure/internal/core/wire"
)

// A Table adds the sponsors to the parts below it.
type Table struct {
	orders.Table
	lists     []*lists // Indexed by the holder's NodeID, up to the last holder that has had any.
	directory directory

	builder builder
	toStore []*wire.Sponsored
}

// New returns a Table in which no lease has sponsors.
func New(below orders.Table) Table { return Table{Table: below} }

// listsOf returns the sponsors of a node's leases, or nil if it has none.
func (t *Table) listsOf(n *lease.Node) *lists {
	if int(n.ID) >= len(t.lists) {
		return nil
	}
	return t.lists[n.ID]
}

// setLists replaces the sponsors of all of a node's leases. next is nil if there are to be none.
func (t *Table) setLists(n *lease.Node, next *lists) {
	for len(t.lists) <= int(n.ID) {
		t.lists = append(t.lists, nil)
	}
	if next != nil {
		t.directory.use(+1, next.sponsors...)
	}
	if old := t.lists[n.ID]; old != nil {
		t.directory.use(-1, old.sponsors...)
	}
	t.lists[n.ID] = next
}

// LoadSponsored reports false if the record is malformed, or the table lacks its node.
func (t *Table) LoadSponsored(record *wire.Sponsored) bool {
	n, stored := t.NodeNamed(record.Node), record.Lists
	if n == nil || stored == nil || !stored.Whole() || !slices.IsSorted(stored.Tokens) {
		return false
	}
	ids, b := make([]sponsorID, len(stored.Sponsors)), &t.builder
	for i, s := range stored.Sponsors {
		ids[i] = t.directory.idOf(s.Node, s.Berth)
	}
	for i, places := range stored.Each() {
		e := entry{token: stored.Tokens[i], listedAt: stored.ListedAt[i]}
		for _, place := range places {
			e.sponsors = append(e.sponsors, ids[place])
		}
		b.add(e)
	}
	t.setLists(n, b.done())
	return true
}

// TakeSponsored returns the records that have changed since the last call, in order. One with no lists is to be deleted.
func (t *Table) TakeSponsored() (changed []*wire.Sponsored) {
	changed, t.toStore = t.toStore, nil
	return changed
}

// replace changes the lists of some of a node's leases, and drops those of the leases that have ended.
func (t *Table) replace(n *lease.Node, entries []entry) {
	for old := range t.listsOf(n).all {
		if t.ShardOf(lease.Token(old.token)).Token != 0 {
			entries = append(entries, old)
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.token, b.token) })
	b := &t.builder
	for _, e := range slices.CompactFunc(entries, func(a, b entry) bool { return a.token == b.token }) {
		b.add(e)
	}
	next := b.done()
	t.setLists(n, next)
	t.toStore = append(t.toStore, &wire.Sponsored{Node: n.Name, Lists: next.encode(t.directory.stored)})
}

// SweepOut is called when a node has lost a lease. The node's lists are deleted with its last lease, so a node that can be forgotten has none.
func (t *Table) SweepOut(n *lease.Node) {
	if len(n.Held) == 0 && t.listsOf(n) != nil {
		t.setLists(n, nil)
		t.toStore = append(t.toStore, &wire.Sponsored{Node: n.Name})
	}
}

// Sponsor applies a holder's call for new lists of sponsors (line 3). A list is replaced only if the holder names the revision of the present one.
func (t *Table) Sponsor(r *pb.SponsorRequest) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	if n.Berth == 0 {
		return pb.Refuse(pb.Reason_INVALID, "node %s has registered no berth, and so can have no sponsors", n.Name).Answer()
	}
	var changed []entry
	told, shards := &t.builder, t.ShardsOf(r.Tokens)
	t.NoteEdited()
	t.Prefetch(shards)
	for i, token := range r.Tokens {
		s := t.Shard(shards[i])
		if s.Token == 0 || !s.GrantedTo(n) {
			continue
		}
		e := t.listsOf(n).find(token)
		if e.listedAt == r.ListedAt[i] && t.Renewable(s) {
			e = entry{token, t.Revision(), t.choose(n, s)}
			changed = append(changed, e)
		}
		told.add(e)
	}
	response := &pb.SponsorResponse{Lists: told.done().encode(t.directory.told)}
	if changed != nil {
		t.replace(n, changed)
	}
	return &pb.Answer{Response: &pb.Answer_Sponsor{Sponsor: response}}
}

// choose returns a new list. It is in order of incarnation, since the candidates are in another order on a server that has restarted.
func (t *Table) choose(holder *lease.Node, s *lease.Shard) []sponsorID {
	seats := append(make([]seat, 0, 4), t.directory.seatOf(holder.ID))
	for _, c := range s.Candidates {
		if standby := t.directory.seatOf(c.Node); c.Node != holder.ID && standby.expected {
			seats = append(seats, standby)
		}
	}
	if len(seats) == 1 {
		return nil
	}
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.incarnation, b.incarnation) })
	list := make([]sponsorID, len(seats))
	for i := range seats {
		list[i] = seats[i].sponsor
	}
	return list
}

// HolderStopped applies an operator's word that the holder of some revoked leases is stopped (line
// 12). They lose their sponsors, and wait one more ttl.
func (t *Table) HolderStopped(now mono.Instant, m *wire.Revoke) {
	for _, token := range m.Tokens {
		s := t.ShardOf(lease.Token(token))
		if n := t.Node(s.Holder); s.Token != 0 && t.sponsored(n, s) {
			t.RestartTTL(now, s)
			t.replace(n, []entry{{token: token, listedAt: t.Revision()}})
		}
	}
}

func (t *Table) sponsored(n *lease.Node, s *lease.Shard) bool {
	return len(t.listsOf(n).placesFor(s.Token)) > 0
}
