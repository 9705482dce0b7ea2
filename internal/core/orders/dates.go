package orders

import (
	"hash/fnv"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// An operator's call is dated by a revision that its sender read first. It is compared with the date of everything that
// the call would undo, and each call that is carried out renews its subject's date, even if it changes nothing else.

// maxDone is how many calls are remembered, so that their copies can be confirmed. A copy follows within seconds, and one that
// comes after this many others is TOO_OLD. They are stored with every update, in about 300 bytes.
const maxDone = 16

// overtaken is the rule that an operator's call which comes late undoes nothing that came after it, nor its own first copy's effect.
func overtaken(ifNoneSince *uint64, last uint64) bool {
	return ifNoneSince != nil && last > *ifNoneSince
}

// tooLate answers a call that is overtaken. It succeeds only if all that it asks for is so.
func tooLate(of string, alreadySo bool) *pb.Refusal {
	if alreadySo {
		return nil
	}
	return pb.Refuse(pb.Reason_TOO_OLD, "%s has changed since the revision given; ask again with a later one", of)
}

// Judge is overtaken and tooLate together, for a call whose subject is not in the table.
func (t *Table) Judge(c *pb.Call, of string, last uint64, alreadySo bool) (late bool, refusal *pb.Refusal) {
	if !overtaken(c.Date(), last) {
		return false, nil
	}
	return true, tooLate(of, alreadySo)
}

// mayBeCopy reports whether an equal request has been carried out. That the request's subject is absent does not show this: its name may be mistyped.
func (t *Table) mayBeCopy(request proto.Message) bool {
	return t.DoneAt(pb.CallOf(request)) != 0
}

// DoneAt returns the revision at which a copy of a dated call was carried out, or zero if none is remembered.
func (t *Table) DoneAt(c *pb.Call) uint64 {
	hash := hashOfCall(c)
	for _, done := range slices.Backward(t.orders.GetDone()) {
		if done.Hash == hash {
			return done.Revision
		}
	}
	return 0
}

// NoteDone remembers a call that has just been carried out, so that a copy of it can be confirmed.
func (t *Table) NoteDone(c *pb.Call) {
	if t.FormerOrders().remembersNoCalls() {
		return
	}
	orders := t.EditOrders()
	if c.GetSetSpares() != nil {
		orders.SparesSetAt = t.Revision()
	}
	if c.Date() != nil {
		orders.Done = append(orders.Done[max(0, len(orders.Done)+1-maxDone):], &wire.Orders_Done{Hash: hashOfCall(c), Revision: t.Revision()})
	}
}

// NoteVotersKept dates a reshape or a cancel that had nothing to change.
func (t *Table) NoteVotersKept() { t.EditOrders().VotersKeptAt = t.Revision() }

// Orders returns the stored dates of operators' calls, or nil if there are none.
func (t *Table) Orders() *wire.Orders { return t.orders }

// EditOrders returns the record of Orders for changing. It is a fresh copy, since the last one may be on its way to the store.
func (t *Table) EditOrders() *wire.Orders {
	edited := &wire.Orders{}
	proto.Merge(edited, t.orders)
	t.orders = edited
	return edited
}

// Upgraded reports whether the cluster has been at a version that logged no marks.
func (t *Table) Upgraded() bool { return t.orders.GetUpgraded() }

func hashOfCall(c *pb.Call) uint64 {
	hash := fnv.New64a()
	hash.Write(wire.Encode(&pb.Call{Request: c.Request}))
	return hash.Sum64()
}

// dateForMove returns the date of the latest thing that a move would override: another move, the end of the lease that it was meant for, or a pause.
func (t *Table) dateForMove(s *lease.Shard) uint64 {
	return max(s.MovedAt, t.pausedAt(s))
}

// noteMoveTo makes late any older call that would undo a move: a drain of the node that it is for, or a rebalancing.
func (t *Table) noteMoveTo(n *lease.Node) {
	t.EditOrders().MovedAt = t.Revision()
	if !n.Drained {
		t.EditNode(n).DrainedAt = t.Revision()
	}
}

// OutdateMoves is called when a shard's lease has ended or been revoked. It makes older moves late,
// since a move that was meant for that holder must not pass for the acceptance of a loss.
func (t *Table) OutdateMoves(s *lease.Shard) {
	s.MovedAt = t.Revision()
}

// outdatePauses is called when a resume has found no pause. The pause that it was meant for may still be on its way, and must then be late.
func (t *Table) outdatePauses() {
	t.pauses.revision = t.Revision()
	t.toStore.Pauses = t.pauses.record()
}

// dateForErasing returns the date of the last sign that a shard is still wanted, and may have newer metadata. It is zero for a retired shard.
func (t *Table) dateForErasing(name string) uint64 {
	if t.Retired(name) {
		return 0
	}
	if s := t.Shard(t.ShardNamed(name)); !s.Unused() {
		return t.dateForMove(s)
	}
	return t.pausedAt(&lease.Shard{Name: name})
}

func (t *Table) pausedAt(s *lease.Shard) (last uint64) {
	for _, p := range t.pauses.all {
		if strings.HasPrefix(s.Name, p.prefix) {
			last = max(last, p.revision)
		}
	}
	return last
}

// dateForForget returns the date of the latest thing that would go with the node: its registration,
// its drain, a move to it, or a pause that keeps a shard for it.
func (t *Table) dateForForget(n *lease.Node) uint64 {
	last := max(n.Incarnation, n.DrainedAt)
	for _, id := range n.Stands {
		if s := t.Shard(id); s.Successor == n.ID {
			last = max(last, s.MovedAt)
		}
	}
	for id := range n.PinnedShards {
		last = max(last, t.pausedAt(t.Shard(id)))
	}
	return last
}
