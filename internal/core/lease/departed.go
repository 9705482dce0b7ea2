package lease

import pb "tenure/api/tenure/v1"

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

// RefuseLateRetire keeps out of the log a retirement that might delete what has been written since its date.
// It refuses a shard that is held too: a write and a release may be ahead of it in the log, and leave no trace in the table.
// A grant that is ahead of it needs no such care, since nobody has been told the token with which to write.
func (t *Table) RefuseLateRetire(r *pb.RetireRequest) *pb.Refusal {
	if r.Undo || r.KeepMetadata || r.IfNoneSince == nil {
		return nil
	}
	for _, name := range r.Shards {
		switch s := t.Shard(t.ShardNamed(name)); {
		case t.Retired(name):
		case s.Token != 0:
			return RefuseRetiringHeld(name, t.name(s.Holder))
		case overtaken(r.IfNoneSince, max(s.movedAt, t.departed.date(name))):
			return pb.Refuse(pb.Reason_TOO_OLD, "shard %s may have been used since the revision given; ask again with a later one", name)
		}
	}
	return nil
}
