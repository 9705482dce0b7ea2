package orders

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
)

// Former is the Table as former rules changed it. Package former lists the differences. Each method stands in for today's of the same
// name, and calls that where the command's rules agree with it.
type Former struct{ *Table }

// FormerOrders is how the parts above this one reach it.
func (t *Table) FormerOrders() Former { return Former{t} }

func (t Former) remembersNoCalls() bool { return t.Had(former.NarrowDates) }

// Move applies the call.
func (t Former) Move(r *pb.MoveRequest) *pb.Refusal {
	if !t.Had(former.EveryMoveForces) {
		return t.Table.Move(r)
	}
	id, n := t.ShardNamed(r.Shard), t.NodeNamed(r.Node)
	s := t.Shard(id)
	if moved, refusal := t.nameSuccessor(r, id, n, s.MovedAt); !moved {
		return refusal
	}
	if s.Successor != 0 {
		s.HandedOver = false
	}
	s.MovedAt = t.Revision()
	if t.Had(former.NoDates) {
		s.MovedAt = 0
	}
	return nil
}

// Drain applies the call. Format 5 had no drain of a zone.
func (t Former) Drain(r *pb.DrainRequest) *pb.Refusal {
	refusal := t.Table.Drain(r)
	if n := t.NodeNamed(r.Node); n != nil && t.Had(former.NoDates) {
		n.DrainedAt = 0
	}
	return refusal
}

// Pause applies the call.
func (t Former) Pause(now mono.Instant, r *pb.PauseRequest) *pb.Refusal {
	if i, found := t.pauses.find(r.Prefix); t.remembersNoCalls() && overtaken(r.IfNoneSince, t.pauses.revision) {
		return tooLate("the list of pauses", found && t.pauses.all[i].revision > *r.IfNoneSince)
	}
	return t.Table.Pause(now, r)
}

// Resume applies the call.
func (t Former) Resume(r *pb.ResumeRequest) *pb.Refusal {
	switch _, found := t.pauses.find(r.Prefix); {
	case !t.Had(former.NarrowDates):
	case overtaken(r.IfNoneSince, t.pauses.revision):
		return tooLate("the list of pauses", !found)
	case !found:
		return refuseNotPaused(r.Prefix)
	}
	return t.Table.Resume(r)
}

// Retire applies the call.
func (t Former) Retire(r *pb.RetireRequest) *pb.Refusal {
	switch {
	case !t.Had(former.RetirementForgets):
		return t.Table.Retire(r)
	case r.Undo && overtaken(r.IfNoneSince, t.retired.undoneAt) && !slices.ContainsFunc(r.Shards, t.Retired):
		return nil // It passed for a copy.
	case r.Undo:
		return t.unretire(r)
	}
	if refusal := t.refuseRetire(r); refusal != nil {
		return refusal
	}
	t.retired.tidy()
	for _, name := range slices.Sorted(slices.Values(r.Shards)) {
		if !t.Retired(name) {
			t.retired.order = append(t.retired.order, Retirement{Shard: name, Revision: t.Revision()})
			t.setRetired(name, t.Revision())
		}
		t.noteBegun(name, r)
		if id := t.ShardNamed(name); id != 0 {
			t.dropClaims(id)
			t.DropKnown(id)
			t.Pin(id, nil)
		}
	}
	for len(t.retired.at) > MaxRetired {
		if oldest := queue.Shift(&t.retired.order); t.retired.at[oldest.Shard] == oldest.Revision {
			t.setRetired(oldest.Shard, 0)
		}
	}
	return nil
}

// RefuseForget compares the request's date with the node's registration alone, under the rules that did so.
func (t Former) RefuseForget(r *pb.ForgetRequest) *pb.Refusal {
	if n := t.NodeNamed(r.Node); n != nil && t.Had(former.NarrowDates) && !overtaken(r.IfNoneSince, n.Incarnation) {
		r = &pb.ForgetRequest{Node: r.Node}
	}
	return t.Table.RefuseForget(r)
}

// PinVacated is for a shard whose lease has just ended.
func (t Former) PinVacated(id lease.ShardID, holder *lease.Node, how lease.Ending) {
	switch s := t.Shard(id); {
	case !t.Had(former.PinsAnyHolder):
		t.Table.PinVacated(id, holder, how)
	case !t.Paused(s), s.Retired:
		t.Pin(id, nil)
	default:
		t.Pin(id, holder)
	}
}

// OutdateMoves is for a shard whose lease has ended or been revoked. Where the rules did not store that date, this server still notes it.
func (t Former) OutdateMoves(s *lease.Shard) {
	if t.Had(former.NarrowDates) {
		t.departed.note(s.Name, t.Revision())
	} else {
		t.Table.OutdateMoves(s)
	}
}
