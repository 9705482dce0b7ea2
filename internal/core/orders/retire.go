package orders

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/queue"
)

// An operator forgets nodes and retires shards. Neither ends a lease: a node that has one is not forgotten, and the metadata of a
// shard that has one is not deleted. Tokens are revisions, so a name that returns gets higher ones than it has ever had.
//
// A retired name is remembered, so that a node with an old map is not granted a shard that has been split. That node's candidacy is left
// alone. To refuse its stand would cost it its other shards, and if the candidacy were dropped, nothing would tell it to stand again after an undo.

// MaxRetired is about 100 MB of names. Beyond it the oldest are dropped.
const MaxRetired = claims.MaxShards / 4

type retirements struct {
	at map[string]uint64 // The revision of each.
	// The oldest first, and then by name. One that is not as in the map has been undone or made again.
	order    []Retirement
	undoneAt uint64
	erased   map[string]bool // As in Retirement.
}

// A Retirement is a name to store. With no revision, its record is deleted.
type Retirement struct {
	Shard    string
	Revision uint64
	Erased   bool // Some of its metadata has been deleted.
}

// Retired reports whether a name is retired, whether or not the table has a shard of that name.
func (t *Table) Retired(shard string) bool {
	return len(t.retired.at) > 0 && t.retired.at[shard] != 0
}

// LoadRetirements loads the stored retirements, which may come in any order.
func (t *Table) LoadRetirements(all []Retirement) {
	slices.SortFunc(all, func(a, b Retirement) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Shard, b.Shard))
	})
	t.retired.order = all
	for _, r := range all {
		t.retired.at[r.Shard] = r.Revision
		if r.Erased {
			t.retired.erased[r.Shard] = true
		}
	}
}

// RefuseRetired refuses a shard that is retired. It needs the name too, for a shard that is not in the table.
func (t *Table) RefuseRetired(s *lease.Shard, name string) *pb.Refusal {
	if s.Retired || s.Name == "" && t.Retired(name) {
		return pb.Refuse(pb.Reason_INVALID, "shard %s has been retired; `tenure lease retire --undo` lets its name be used again", cmp.Or(name, s.Name))
	}
	return nil
}

// Retire returns nil if the metadata may be deleted, or if the request deletes none and has been carried out.
func (t *Table) Retire(r *pb.RetireRequest) *pb.Refusal {
	if r.Undo {
		return t.unretire(r)
	}
	if refusal := t.refuseRetire(r); refusal != nil {
		return refusal
	}
	for _, name := range r.Shards {
		if !r.KeepMetadata && overtaken(r.IfNoneSince, t.dateForErasing(name)) {
			return tooLate("shard "+name, false)
		}
	}
	for i, of := range r.Erase[:min(len(r.Erase), len(r.Shards))] {
		if len(of.GetKeys()) > 0 {
			t.retired.erased[r.Shards[i]] = true
		}
	}
	t.retired.tidy()
	for _, name := range slices.Sorted(slices.Values(r.Shards)) {
		// A name that is retired already takes the new date too, which overtakes an undo that is on its way.
		t.retired.order = append(t.retired.order, Retirement{Shard: name, Revision: t.Revision()})
		t.setRetired(name, t.Revision())
		t.noteBegun(name, r)
		t.dropClaims(t.ShardNamed(name))
	}
	for len(t.retired.at) > MaxRetired {
		if oldest := queue.Shift(&t.retired.order); t.retired.at[oldest.Shard] == oldest.Revision {
			t.setRetired(oldest.Shard, 0)
			t.dropKnownOfRetired(t.ShardNamed(oldest.Shard))
		}
	}
	return nil
}

// refuseRetire refuses a retirement that is older than an undo, or that would delete the metadata of a shard which has a holder.
func (t *Table) refuseRetire(r *pb.RetireRequest) *pb.Refusal {
	if overtaken(r.IfNoneSince, t.retired.undoneAt) { // A late copy would delete what a name that has returned has written.
		return pb.Refuse(pb.Reason_TOO_OLD, "a retirement has been undone since the revision given; ask again with a later one")
	}
	for _, id := range t.ShardsNamed(r.Shards) {
		if s := t.Shard(id); s.Token != 0 && !r.KeepMetadata {
			return RefuseRetiringHeld(s.Name, t.NameOf(s.Holder))
		}
	}
	return nil
}

// tidy keeps the order from growing with each repetition.
func (r *retirements) tidy() {
	if len(r.order) > 2*len(r.at) {
		r.order = slices.DeleteFunc(r.order, func(old Retirement) bool { return r.at[old.Shard] != old.Revision })
	}
}

// RefuseRetiringHeld is the refusal for a shard whose holder may be relying on its metadata.
func RefuseRetiringHeld(shard, holder string) *pb.Refusal {
	return pb.Refuse(pb.Reason_HELD, "shard %s is held by node %s; have that give it up, or revoke its lease with `tenure lease retire --force`", shard, holder)
}

func (t *Table) unretire(r *pb.RetireRequest) *pb.Refusal {
	if overtaken(r.IfNoneSince, t.retired.undoneAt) && !slices.ContainsFunc(r.Shards, t.Retired) && t.mayBeCopy(r) {
		return nil
	}
	for _, name := range r.Shards {
		switch {
		case !t.Retired(name):
			return RefuseNotRetired(name)
		case overtaken(r.IfNoneSince, t.retired.at[name]):
			return tooLate("shard "+name, false)
		}
	}
	for _, name := range r.Shards {
		t.setRetired(name, 0)
	}
	t.retired.undoneAt = t.Revision()
	t.NoteDone(pb.CallOf(r))
	return nil
}

// RefuseNotRetired is the refusal of an undo.
func RefuseNotRetired(shard string) *pb.Refusal {
	return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s is not retired", shard)
}

// setRetired stores the revision of a name's retirement. Zero means that the name may be used again.
func (t *Table) setRetired(name string, revision uint64) {
	if revision == 0 {
		delete(t.retired.at, name)
		delete(t.retired.erased, name)
		delete(t.begun, name)
	} else {
		t.retired.at[name] = revision
	}
	t.toStore.Retirements = append(t.toStore.Retirements, Retirement{name, revision, t.retired.erased[name]})
	if id := t.ShardNamed(name); id != 0 {
		t.EditShard(id).Retired = revision != 0
	}
}

// dropClaims forgets whom a retired shard was meant for. How far it had got is kept, and so is its pin, since the retirement may be undone.
func (t *Table) dropClaims(id lease.ShardID) {
	if id == 0 {
		return
	}
	t.EditShard(id).Successor = 0
	t.UnmarkLeft(id)
}

// dropKnownOfRetired drops the known position of a shard that was retired so long ago that even its name is being forgotten.
func (t *Table) dropKnownOfRetired(id lease.ShardID) {
	if t.Shard(id).Lasting {
		t.DropLasting(id)
	}
}

// RefuseForget gives the reasons for which a node cannot be forgotten. To forget a node that is being
// heard from is a mistake: it would register again, and without its drain.
func (t *Table) RefuseForget(r *pb.ForgetRequest) *pb.Refusal {
	switch n := t.NodeNamed(r.Node); {
	case n == nil:
		return t.NoSuchNode(r.Node, nil)
	case overtaken(r.IfNoneSince, t.dateForForget(n)):
		return tooLate("node "+r.Node, false)
	case n.Expected():
		return pb.Refuse(pb.Reason_RESERVED, "node %s is being heard from; stop it first", r.Node)
	case !n.Dead():
		return pb.Refuse(pb.Reason_HELD, "node %s has leases, which must run out first", r.Node)
	}
	return nil
}
