package orders

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// A shard with no holder and no candidate leaves the table, and its date goes with it. So the log cannot tell that a retirement
// is older than such a shard's last lease. The leader can, from what it has applied, and keeps that retirement out of the log.

// maxDeparted names are remembered at least, and twice as many at most.
const maxDeparted = 1 << 16

// departed has the dates that the table does not. It differs between servers, so no command's outcome may depend on it.
type departed struct {
	newer, older map[string]uint64
	floor        uint64 // No name that is in neither has a later date.
}

func (d *departed) note(name string, date uint64) {
	if len(d.newer) >= maxDeparted {
		for _, forgotten := range d.older {
			d.floor = max(d.floor, forgotten)
		}
		d.older, d.newer = d.newer, nil
	}
	if d.newer == nil {
		d.newer = map[string]uint64{}
	}
	d.newer[name] = max(d.newer[name], date)
}

func (d *departed) date(name string) uint64 { return max(d.newer[name], d.older[name], d.floor) }

// lastUsed is no earlier than the start or the end of any lease of the shard.
func (t *Table) lastUsed(name string) uint64 {
	s := t.Shard(t.ShardNamed(name))
	return max(uint64(s.Token), s.MovedAt, t.departed.date(name))
}

// A begun deletion is judged as things stood when it ended the grants, since --force goes on to end the lease that it found.
// Like departed, it differs between servers. A retired shard that has none may have had its metadata kept on purpose.
type begun struct {
	date uint64 // That of all its calls.
	last uint64 // What a deletion of that date, or an earlier one, is compared with.
}

// Keeps reports whether a retirement is a decision to keep the metadata.
func Keeps(r *pb.RetireRequest) bool { return r.GetKeepMetadata() && !r.BeforeDeleting }

// noteBegun records the date of a retirement that is being carried out, against which later steps of the same deletion are judged.
func (t *Table) noteBegun(name string, r *pb.RetireRequest) {
	b := begun{date: r.GetIfNoneSince()}
	if r.BeforeDeleting {
		b.last = max(b.date, t.lastUsed(name))
	}
	if was, ok := t.begun[name]; Keeps(r) {
		delete(t.begun, name)
	} else if !ok || b.date > was.date {
		t.begun[name] = b
	}
}

// RefuseUndated is the rule that a deletion has a date of this history. Without one, with one that is yet to come, or with one
// that another history has issued, a copy that was delayed would delete what has been written since.
func (t *Table) RefuseUndated(date *uint64) *pb.Refusal {
	switch {
	case t.Reissuing() || overtaken(date, t.FirstRevision()):
		return pb.Refuse(pb.Reason_TOO_OLD, "the cluster has been restored, or a loss accepted, since the revision given")
	case date == nil || *date > t.Revision():
		return pb.Refuse(pb.Reason_INVALID, "a deletion needs if_none_since, and that must be a revision which the cluster has reached; "+
			"send the revision that cluster/status gave when you decided on it, which is now %d", t.Revision())
	}
	return nil
}

// Keeping reports whether a retirement that leads to a deletion must wait, because one that keeps the same metadata is on its way to the log.
func (o *Pending) Keeping(r *pb.RetireRequest) bool {
	return !r.Undo && !Keeps(r) && slices.ContainsFunc(r.Shards, func(name string) bool { return o.keeping[name] > 0 })
}

// RefuseLateRetire keeps out of the log a retirement that might delete what has been written, kept or restored since its date.
// It refuses a shard that is held too: a write and a release may be ahead of it in the log, and leave no trace in the table.
// A grant that is ahead of it needs no such care, since nobody has been told the token with which to write.
func (t *Table) RefuseLateRetire(r *pb.RetireRequest) *pb.Refusal {
	if r.Undo || Keeps(r) || r.DryRun && r.IfNoneSince == nil {
		return nil
	}
	if refusal := t.RefuseUndated(r.IfNoneSince); refusal != nil {
		return refusal
	}
	for _, name := range r.Shards {
		b, ok := t.begun[name]
		if !ok && overtaken(r.IfNoneSince, t.retired.at[name]) {
			return pb.Refuse(pb.Reason_TOO_OLD, "the metadata of shard %s may have been kept on purpose since the revision given", name)
		}
		if r.BeforeDeleting {
			continue
		}
		if !ok || *r.IfNoneSince > b.date {
			if s := t.Shard(t.ShardNamed(name)); s.Token != 0 {
				return RefuseRetiringHeld(name, t.NameOf(s.Holder))
			}
			b.last = t.lastUsed(name)
		}
		if overtaken(r.IfNoneSince, b.last) {
			return pb.Refuse(pb.Reason_TOO_OLD, "shard %s may have been used since the revision given", name)
		}
	}
	return nil
}

// NoteDeparture remembers the date of a shard that is leaving the table.
func (t *Table) NoteDeparture(s *lease.Shard) { t.departed.note(s.Name, s.MovedAt) }
