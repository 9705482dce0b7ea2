package embargo

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A holder that has sponsors leads for as long as they promise, and nothing in this history can have them retract what another has
// granted. So where nodes have had the failsafe, an embargo's time runs only from an operator's word that the old nodes are stopped.
// That is line 13 of journal/leases/failsafe.md.

// NoteBerth is given the berth of each registration, or zero if it has none. It records that the cluster may have had sponsors.
func (t *Table) NoteBerth(berth uint64) {
	t.restored.hadSponsors = t.restored.hadSponsors || berth != 0
}

// HadSponsors reports whether any node has had the failsafe, in this history or in one that it outlives.
func (t *Table) HadSponsors() bool { return t.restored.hadSponsors }

// AwaitsOldNodes reports whether there is an embargo whose time has yet to begin.
func (t *Table) AwaitsOldNodes() bool { return t.restored.awaitsOldNodes }

// OldNodesStopped applies the call. The word speaks only for the embargo that the operator saw.
func (t *Table) OldNodesStopped(now mono.Instant, r *pb.OldNodesStoppedRequest) *pb.Refusal {
	switch date := r.GetIfNoneSince(); {
	case date >= t.Revision():
		return pb.Refuse(pb.Reason_INVALID, "if_none_since is %d, which the cluster had not reached; give the revision of its status", date)
	case date < t.restored.firstRevision, t.restored.reissuing():
		return pb.Refuse(pb.Reason_TOO_OLD, "the cluster has been restored or has given up history since revision %d; look at its status again", date)
	case t.restored.awaitsOldNodes:
		t.restored.awaitsOldNodes, t.embargoAt = false, now
	}
	return nil
}
