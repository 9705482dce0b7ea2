package orders

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// While a prefix is paused, each of its shards is pinned to its last holder. That only refuses grants, so it cannot make two holders,
// and leases end just as they would otherwise.
//
// The last holder of a shard that falls vacant during a pause is replicated, and keeps the shard in the table, since a node that restarts
// stands for nothing for a moment. That lasts until another has led the shard, or the node is evicted. Other shards pay nothing for it.
// A pause is in force until the log ends it, and every server counts its time down (pauser.go).

// MaxPauses bounds the search for a shard's pause, and the record, which is stored whole.
const MaxPauses = 64

type pauses struct {
	all      []pause // By prefix.
	revision uint64  // Of the last call that changed them.
	pins     map[lease.ShardID]lease.NodeID
}

// A pause is what the log says, with this server's own count.
type pause struct {
	loggedPause
	until mono.Instant
}

type loggedPause struct {
	prefix    string
	revision  uint64
	remaining time.Duration // As the log has last said.
}

// Paused reports whether a pause covers the shard. With none in force it does not even read the shard.
func (t *Table) Paused(s *lease.Shard) bool {
	return len(t.pauses.all) > 0 && t.pauses.covering(s.Name) != nil
}

// covering returns the pause of the shard that ends last, or nil.
func (ps *pauses) covering(shard string) (last *pause) {
	for i := range ps.all {
		if p := &ps.all[i]; strings.HasPrefix(shard, p.prefix) && (last == nil || p.until > last.until) {
			last = p
		}
	}
	return last
}

// PinnedTo returns the node to which a pause pins the shard, or zero. Of a shard that was vacant before it was paused, only this
// server's memory may know.
func (t *Table) PinnedTo(s *lease.Shard) lease.NodeID {
	switch {
	case !t.Paused(s):
		return 0
	case s.Token != 0:
		return s.Holder
	case !s.Pinned && s.Ending == lease.NeverLed:
		return 0
	}
	return t.LastHolder(s)
}

// LastHolder returns the node that last held a vacant shard, or zero if that is not known or the node has been forgotten.
func (t *Table) LastHolder(s *lease.Shard) lease.NodeID {
	if s.Pinned {
		return t.pauses.pins[t.ShardNamed(s.Name)]
	}
	// The id may have been given to another node, whose name the failover would not have.
	if s.LastHolder != 0 && t.NameOf(s.LastHolder) != "" && t.failovers.LostBy(s.Failover, t.NameOf(s.LastHolder)) {
		return s.LastHolder
	}
	return 0
}

// PinnedElsewhere reports whether a pause rules the node out as the shard's next holder. An operator's move overrides it.
func (t *Table) PinnedElsewhere(s *lease.Shard, n lease.NodeID) bool {
	if len(t.pauses.all) == 0 {
		return false
	}
	owner := t.PinnedTo(s)
	return owner != 0 && owner != n && s.Successor != n
}

// RefusePaused refuses a node if the shard is PinnedElsewhere. It goes only by pins that are in the log, so every server decides alike.
func (t *Table) RefusePaused(n *lease.Node, s *lease.Shard) *pb.Refusal {
	if s.Pinned && t.PinnedElsewhere(s, n.ID) {
		return t.RefusalForPause(s)
	}
	return nil
}

// RefusalForPause is for a node that the shard is PinnedElsewhere.
func (t *Table) RefusalForPause(s *lease.Shard) *pb.Refusal {
	return pb.Refuse(pb.Reason_RESERVED, "shard %s is paused, and is kept for node %s", s.Name, t.NameOf(t.PinnedTo(s)))
}

// PinVacated pins a paused shard to the holder whose lease has just ended. If that holder never led, the shard keeps the pin that it had.
func (t *Table) PinVacated(id lease.ShardID, holder *lease.Node, how lease.Ending) {
	switch s := t.Shard(id); {
	case !t.Paused(s):
		t.Pin(id, nil)
	case how != lease.NeverLed:
		t.Pin(id, holder)
	}
}

// Pin pins a shard to a node, or to nobody if n is nil.
func (t *Table) Pin(id lease.ShardID, n *lease.Node) {
	s := t.Shard(id)
	if s.Pinned {
		delete(t.Node(t.pauses.pins[id]).PinnedShards, id)
		delete(t.pauses.pins, id)
	}
	s.Pinned = n != nil
	if n != nil {
		if n.PinnedShards == nil {
			n.PinnedShards = map[lease.ShardID]bool{}
		}
		n.PinnedShards[id] = true
		t.pauses.pins[id] = n.ID
	}
}

// UnpinAll removes the pins to a node that is being evicted.
func (t *Table) UnpinAll(n *lease.Node) {
	for _, id := range slices.Sorted(maps.Keys(n.PinnedShards)) {
		t.EditShard(id)
		t.Pin(id, nil)
	}
}

// PinnedName returns the name of the node to which the log has pinned the shard, if there is one.
func (t *Table) PinnedName(id lease.ShardID) string {
	if !t.Shard(id).Pinned {
		return ""
	}
	return t.NameOf(t.pauses.pins[id])
}

// PinLate applies the command. While the pauses are as they were, a shard that has had another holder since is pinned already.
func (t *Table) PinLate(m *wire.Pin) {
	for _, k := range m.Shards {
		id, n := t.ShardNamed(k.Name), t.NodeNamed(k.Node)
		if s := t.Shard(id); m.AsOf == t.pauses.revision && n != nil && !s.Unused() && s.Token == 0 && !s.Pinned && !s.Retired && t.Paused(s) {
			t.EditShard(id)
			t.Pin(id, n)
		}
	}
}

func (ps *pauses) find(prefix string) (int, bool) {
	return slices.BinarySearchFunc(ps.all, prefix, func(p pause, prefix string) int { return strings.Compare(p.prefix, prefix) })
}

// Pause applies the call.
func (t *Table) Pause(now mono.Instant, r *pb.PauseRequest) *pb.Refusal {
	i, found := t.pauses.find(r.Prefix)
	switch {
	case overtaken(r.IfNoneSince, t.pauses.revision):
		return tooLate("the list of pauses", found && t.began(r, t.pauses.all[i]))
	case !found && len(t.pauses.all) >= MaxPauses:
		return pb.Refuse(pb.Reason_INVALID, "%d prefixes are paused already; resume some, or pause a shorter prefix", MaxPauses)
	case !found:
		t.pauses.all = slices.Insert(t.pauses.all, i, pause{})
	}
	length := r.Duration.AsDuration()
	t.pauses.all[i] = pause{loggedPause{r.Prefix, t.Revision(), length}, now.Add(length)}
	t.pauses.revision = t.Revision()
	t.NoteDone(pb.CallOf(r))
	t.toStore.Pauses = t.pauses.record()
	return nil
}

// began reports whether an earlier copy of the request began this pause. A pause that another request began may be of another length.
func (t *Table) began(r *pb.PauseRequest, p pause) bool {
	return p.revision > *r.IfNoneSince && t.DoneAt(pb.CallOf(r)) == p.revision
}

// Resume applies the call.
func (t *Table) Resume(r *pb.ResumeRequest) *pb.Refusal {
	i, found := t.pauses.find(r.Prefix)
	switch {
	case overtaken(r.IfNoneSince, t.pauses.revision):
		return tooLate("the list of pauses", !found && t.mayBeCopy(r))
	case !found:
		t.outdatePauses()
		return refuseNotPaused(r.Prefix)
	}
	t.pauses.all = slices.Delete(t.pauses.all, i, i+1)
	t.pauses.revision = t.Revision()
	t.NoteDone(pb.CallOf(r))
	t.toStore.Pauses = t.pauses.record()
	return nil
}

func refuseNotPaused(prefix string) *pb.Refusal {
	return pb.Refuse(pb.Reason_NOT_FOUND, "there is no pause of the prefix %q; `tenure cluster status` lists those that are in force", prefix)
}

// CountPauses applies the command. It says nothing of a pause that has been given a new time since.
func (t *Table) CountPauses(now mono.Instant, m *wire.Pauses) {
	for _, counted := range m.Pauses {
		if i, found := t.pauses.find(counted.Prefix); found && t.pauses.all[i].revision == counted.Revision {
			p := &t.pauses.all[i]
			p.remaining = time.Duration(counted.RemainingNs)
			p.until = min(p.until, now.Add(p.remaining))
		}
	}
	t.pauses.all = slices.DeleteFunc(t.pauses.all, func(p pause) bool { return p.remaining == 0 })
	t.toStore.Pauses = t.pauses.record()
}

func (ps *pauses) record() *wire.Pauses {
	record := &wire.Pauses{Revision: ps.revision}
	for _, p := range ps.all {
		record.Pauses = append(record.Pauses, &wire.Pauses_Pause{Prefix: p.prefix, Revision: p.revision, RemainingNs: int64(p.remaining)})
	}
	return record
}

// LoadPauses counts on from what was stored. How long we were down is unknown, so none of that counts.
func (t *Table) LoadPauses(record *wire.Pauses) {
	t.pauses.revision = record.GetRevision()
	for _, p := range record.GetPauses() {
		remaining := time.Duration(p.RemainingNs)
		t.pauses.all = append(t.pauses.all, pause{loggedPause{p.Prefix, p.Revision, remaining}, mono.Instant(remaining)})
	}
}

func (p *pause) left(now mono.Instant) time.Duration {
	return max(0, p.until.Sub(now))
}

func (p *pause) describe(now mono.Instant) *pb.Pause {
	return &pb.Pause{Prefix: p.prefix, Left: durationpb.New(p.left(now).Round(time.Millisecond))}
}

// Pauses describes those that are in force.
func (t *Table) Pauses(now mono.Instant) (all []*pb.Pause) {
	for _, p := range t.pauses.all {
		all = append(all, p.describe(now))
	}
	return all
}

// PauseOf describes the last to end of those that cover a shard which is Paused.
func (t *Table) PauseOf(now mono.Instant, s *lease.Shard) *pb.Pause {
	return t.pauses.covering(s.Name).describe(now)
}
