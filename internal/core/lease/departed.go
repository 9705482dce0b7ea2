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

// lastUsed is no earlier than the start or the end of any lease of the shard.
func (t *Table) lastUsed(name string) uint64 {
	s := t.Shard(t.ShardNamed(name))
	return max(uint64(s.Token), s.movedAt, t.departed.date(name))
}

// A begun retirement is judged as it was when it ended the grants, since --force goes on to end the lease that it found.
// Like departed, it differs between servers.
type begun struct {
	date uint64 // That of all its calls.
	last uint64 // What a deletion of that date, or an earlier one, is compared with.
}

// noteBegun takes a retirement that is being carried out. One that keeps the metadata outdates every earlier one that would not.
func (t *Table) noteBegun(name string, r *pb.RetireRequest) {
	b := begun{date: t.Revision() - 1, last: t.Revision()}
	if r.IfNoneSince != nil && *r.IfNoneSince <= b.date { // A date that is yet to come would outdate every deletion.
		b = begun{date: *r.IfNoneSince, last: max(*r.IfNoneSince, t.lastUsed(name))}
	}
	if !r.KeepMetadata {
		b.last = 0
	}
	if was, ok := t.retired.begun[name]; !ok || b.date > was.date {
		t.retired.begun[name] = b
	}
}

// RefuseLateRetire keeps out of the log a retirement that might delete what has been written or restored since its date.
// It refuses a shard that is held too: a write and a release may be ahead of it in the log, and leave no trace in the table.
// A grant that is ahead of it needs no such care, since nobody has been told the token with which to write.
func (t *Table) RefuseLateRetire(r *pb.RetireRequest) *pb.Refusal {
	if r.Undo || r.KeepMetadata || r.IfNoneSince == nil {
		return nil
	}
	if t.Reissuing() || overtaken(r.IfNoneSince, t.FirstRevision()) {
		return pb.Refuse(pb.Reason_TOO_OLD, "the cluster has been restored, or a loss accepted, since the revision given")
	}
	for _, name := range r.Shards {
		b, ok := t.retired.begun[name]
		if !ok || *r.IfNoneSince > b.date {
			if s := t.Shard(t.ShardNamed(name)); s.Token != 0 {
				return RefuseRetiringHeld(name, t.name(s.Holder))
			}
			b.last = t.lastUsed(name)
		}
		if overtaken(r.IfNoneSince, b.last) {
			return pb.Refuse(pb.Reason_TOO_OLD, "shard %s may have been used, or its metadata kept on purpose, since the revision given", name)
		}
	}
	return nil
}
